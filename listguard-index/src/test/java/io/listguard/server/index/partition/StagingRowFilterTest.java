package io.listguard.server.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.MemoryRows;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagingRowFilterTest {
  private final MemoryRows rows = new MemoryRows();
  private final StagingRowFilter filter = new StagingRowFilter(rows);

  private static ByteString createKey(int number) {
    return Table.OWNED_OBJECT.newKey().add(".listguard/staging/\0" + number).build();
  }

  private static RowBatch createBatch(int firstNumber, int rowCount) {
    var batch = new RowBatch();
    IntStream.range(0, rowCount)
        .forEach(i -> batch.put(createKey(firstNumber + i), ByteString.EMPTY));
    return batch;
  }

  /** The larger counts exceed the limits of a load, and of the additions after one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8000, 9000, 40_000})
  void findsTheRowsOfAnEarlierLeader(int rowCount) {
    rows.apply(createBatch(0, rowCount));

    assertFindsOnlyRowsBelow(rowCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40_000})
  void findsTheRowsThatWereAppendedAfterItsLoad(int rowCount) {
    assertFindsOnlyRowsBelow(0);
    RowBatch batch = createBatch(0, rowCount);

    filter.addRows(batch);
    rows.apply(batch);

    assertFindsOnlyRowsBelow(rowCount);
  }

  private void assertFindsOnlyRowsBelow(int rowCount) {
    assertThat(IntStream.rangeClosed(0, rowCount).filter(i -> filter.get(createKey(i)) == null))
        .containsExactly(rowCount);
  }
}
