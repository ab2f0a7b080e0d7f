package io.listguard.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.RequestException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;

class TokenSignerTest {
  private final TokenSigner signer = new TokenSigner("secret");
  private final String token = signer.createToken(TokenSigner.INITIAL_ADMIN);

  @Property(seed = "1")
  void acceptsOnlyTheUnchangedToken(
      @ForAll int offset, @ForAll @CharRange(from = '!', to = 'z') char replacement) {
    // The last character has bits that encode nothing.
    int index = Math.floorMod(offset, token.length() - 1);
    String changed = token.substring(0, index) + replacement + token.substring(index + 1);

    if (changed.equals(token)) {
      assertThat(signer.verifyToken(changed)).isEqualTo(TokenSigner.INITIAL_ADMIN);
    } else {
      assertThatThrownBy(() -> signer.verifyToken(changed)).isInstanceOf(RequestException.class);
    }
    assertThatThrownBy(() -> signer.verifyToken(token.substring(0, index)))
        .isInstanceOf(RequestException.class);
  }
}
