package io.listguard.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.RequestException;
import io.listguard.server.replication.proto.Seal;
import org.junit.jupiter.api.Test;

class SealStoreTest {
  private static final Seal SEAL =
      Seal.newBuilder().setNodeId(1).setRunId(7).setPosition(100).build();
  private static final Seal EMPTY_DISK = Seal.newBuilder().setNodeId(1).build();

  private final SealStore store = new SealStore();

  private Seal reserveSeal() {
    return SEAL.toBuilder().setReservationId(store.reserveSeal(SEAL.getNodeId())).build();
  }

  @Test
  void sealMatchesOnce() {
    store.depositSeal(reserveSeal());

    assertThat(store.consumeSeal(SEAL.toBuilder().setNodeId(2).build())).isFalse();
    assertThat(store.consumeSeal(SEAL)).isTrue();
    assertThat(store.consumeSeal(SEAL)).isFalse();
  }

  @Test
  void startWithAnotherDiskEndsTheSeal() {
    store.depositSeal(reserveSeal());

    assertThat(store.consumeSeal(EMPTY_DISK)).isFalse();
    assertThat(store.consumeSeal(SEAL)).isFalse();
  }

  @Test
  void depositThatArrivesAfterTheNextStartIsRefused() {
    Seal deposit = reserveSeal();
    assertThat(store.consumeSeal(SEAL)).isFalse();

    assertThatThrownBy(() -> store.depositSeal(deposit)).isInstanceOf(RequestException.class);
    assertThat(store.consumeSeal(SEAL)).isFalse();
  }
}
