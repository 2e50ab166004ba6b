package interisland.base.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexedLogTest {
  private static final LogKeys KEYS = new LogKeys(Keyspace.TICKET.key(18).toBytes());

  /** So small that 65,536 records fill a run of the last tier. */
  private static final int SEGMENT_BITS = 4;

  private static long hash(long key) {
    return new SplittableRandom(key).nextLong();
  }

  private static byte[] record(long key) {
    return new ByteWriter().varint(key).toBytes();
  }

  static List<String> rows(Store store) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    store.scan(
        new byte[0],
        new byte[] {-1},
        (key, value) -> rows.add(hex.formatHex(key) + " " + hex.formatHex(value)));
    return rows;
  }

  private static List<Long> found(IndexedLog log, long key) {
    return LongStream.of(log.find(hash(key), 0, Integer.MAX_VALUE))
        .filter(place -> Arrays.equals(log.get(place), record(key)))
        .boxed()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BITS, 12})
  void itAgreesWithAMapAndItsRowsDoNotDependOnReloads(int segmentBits) {
    SplittableRandom random = new SplittableRandom(segmentBits);
    Store steadyStore = new MemoryStore();
    Store store = new MemoryStore();
    IndexedLog steady = new IndexedLog(steadyStore, KEYS, segmentBits);
    IndexedLog log = new IndexedLog(store, KEYS, segmentBits);
    NavigableMap<Long, Long> keys = new TreeMap<>();
    Map<Long, List<Long>> places = new HashMap<>();
    for (long place = 0; place < 90_000; place++) {
      long key = random.nextLong(1L << random.nextInt(6, 20));
      for (IndexedLog each : List.of(steady, log)) {
        each.add(record(key), hash(key), hash(-1 - place));
      }
      keys.put(place, key);
      places.computeIfAbsent(key, _ -> new ArrayList<>()).add(place);
      // Single records go at random, and now and then a stretch that empties whole runs.
      long from = random.nextLong(place + 1);
      int length = random.nextInt(5000) == 0 ? random.nextInt(9000) : random.nextInt(2);
      for (Long gone : List.copyOf(keys.subMap(from, from + length).keySet())) {
        steady.remove(gone);
        log.remove(gone);
        requireNonNull(places.get(keys.remove(gone))).remove(gone);
      }
      if (random.nextInt(700) == 0) {
        log.flush();
        log = new IndexedLog(store, KEYS, segmentBits);
      }
      if (place % 20 == 0) {
        assertThat(found(log, key)).isEqualTo(places.get(key));
      }
    }
    for (var expected : places.entrySet()) {
      assertThat(found(log, expected.getKey())).isEqualTo(expected.getValue());
    }
    assertThat(
            log.read(0, Long.MAX_VALUE, Integer.MAX_VALUE).stream()
                .map(IndexedLog.Entry::place)
                .toList())
        .isEqualTo(List.copyOf(keys.keySet()));
    steady.flush();
    log.flush();
    assertThat(rows(store).equals(rows(steadyStore))).isTrue();
  }

  @Test
  void aHashWithManyRecordsIsReadInPartsWithEachPlaceOnce() {
    IndexedLog log = new IndexedLog(new MemoryStore(), KEYS, SEGMENT_BITS);
    for (int i = 0; i < 1000; i++) {
      log.add(record(1), hash(1), hash(1));
    }
    for (long from = 0; from < 1000; from += 50) {
      assertThat(log.find(hash(1), from, 50))
          .isEqualTo(LongStream.range(from, from + 50).toArray());
    }
  }

  @Test
  void recordsShareRowsWhichGoWithTheLastOfThem() {
    Store store = new MemoryStore();
    IndexedLog log = new IndexedLog(store, KEYS.prefix());
    int count = 10 << 12;
    for (int i = 0; i < count; i++) {
      log.add(record(i), hash(i));
    }
    log.flush();
    assertThat(rows(store).size()).isLessThan(count / 30);
    for (int i = 0; i < count; i++) {
      log.remove(i * 7L % count);
    }
    log.flush();
    assertThat(rows(store)).as("the log's end, and the count of its runs").hasSize(2);
    assertThatThrownBy(() -> log.remove(5)).hasMessageContaining("already removed");
  }
}
