package interisland.base.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IndexedLogTest {
  private static final LogKeys KEYS = new LogKeys(Keyspace.TICKET.key(18).toBytes());

  /** So small that 8,192 records fill a run of the last tier. */
  private static final LogShape SMALL = new LogShape(2, 3, 4);

  static List<LogShape> shapes() {
    return List.of(SMALL, new LogShape(3, 5, 7), LogShape.STORED);
  }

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
  @MethodSource("shapes")
  void itAgreesWithAMapAndItsRowsDoNotDependOnReloads(LogShape shape) {
    SplittableRandom random = new SplittableRandom(shape.segmentBits());
    Store steadyStore = new MemoryStore();
    Store store = new MemoryStore();
    IndexedLog steady = new IndexedLog(steadyStore, KEYS, shape);
    IndexedLog log = new IndexedLog(store, KEYS, shape);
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
        log = new IndexedLog(store, KEYS, shape);
      }
      if (place % 20 == 0) {
        long any = random.nextLong(1L << random.nextInt(6, 20));
        assertThat(log.find(hash(any), 0, 99))
            .as("whatever is cached")
            .isEqualTo(steady.find(hash(any), 0, 99));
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
    IndexedLog log = new IndexedLog(new MemoryStore(), KEYS, SMALL);
    for (int i = 0; i < 1000; i++) {
      log.add(record(1), hash(1), hash(1));
    }
    for (long from = 0; from < 1000; from += 50) {
      assertThat(log.find(hash(1), from, 50))
          .isEqualTo(LongStream.range(from, from + 50).toArray());
    }
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void aTagLeadsToThePagesOfItsRecordsAndToFewOthers(LogShape shape) {
    SplittableRandom random = new SplittableRandom(5);
    Store store = new MemoryStore();
    IndexedLog log = new IndexedLog(store, KEYS, shape);
    Set<Long> everTagged = new HashSet<>();
    Set<Long> stillTagged = new HashSet<>();
    for (long place = 0; place < 70_000; place++) {
      boolean rare = place / 50 % 20 == 0 && random.nextBoolean();
      log.addTagged(record(place), new long[] {hash(place)}, new long[] {hash(rare ? -1 : -2)});
      boolean kept = random.nextBoolean();
      if (!kept) {
        log.remove(place);
      }
      if (rare) {
        everTagged.add(place - shape.slot(place));
      }
      if (rare && kept) {
        stillTagged.add(place - shape.slot(place));
      }
      if (random.nextInt(700) == 0) {
        log.flush();
        log = new IndexedLog(store, KEYS, shape);
      }
    }
    List<Long> found = new ArrayList<>();
    long[] tags = {hash(-1), hash(-3)};
    for (long[] pages = log.findPages(tags, 0, 3); pages.length > 0; ) {
      LongStream.of(pages).forEach(found::add);
      pages = log.findPages(tags, found.getLast() + log.pageSize(), 3);
    }
    assertThat(found).isSorted().containsAll(stillTagged).isSubsetOf(everTagged);
  }

  @Test
  void anotherThreadFindsEveryRecordWhileRunsAreWrittenAndMerged() {
    IndexedLog log = new IndexedLog(new MemoryStore(), KEYS, SMALL);
    int count = 100_000;
    log.add(record(0), hash(0));
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () -> LongStream.range(1, count).forEach(key -> log.add(record(key), hash(key))));
    SplittableRandom random = new SplittableRandom(6);
    while (!writer.isDone()) {
      long key = Math.max(0, log.end() - 1 - random.nextLong(1L << random.nextInt(12)));
      assertThat(log.findNewest(hash(key), found -> Arrays.equals(found, record(key)))).isNotNull();
    }
    writer.join();
  }

  @Test
  void aSearchForAnAbsentHashDoesNotWaitForTheWriter() {
    IndexedLog log = new IndexedLog(new MemoryStore(), KEYS, SMALL);
    LongStream.range(0, 1000).forEach(key -> log.add(record(key), hash(key)));
    assertThat(log.findNewest(hash(-1), _ -> true)).isNull();
    synchronized (log) {
      assertThat(CompletableFuture.supplyAsync(() -> log.findNewest(hash(-1), _ -> true) == null))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(true);
    }
  }

  @Test
  void aRecordThatWasReadAndRemovedHidesNoLaterOneOfItsHash() {
    IndexedLog log = new IndexedLog(new MemoryStore(), KEYS, SMALL);
    int segment = 1 << SMALL.segmentBits();
    LongStream.range(0, segment).forEach(key -> log.add(record(key), hash(key)));
    LongStream.range(0, segment).forEach(log::remove);
    LongStream.range(0, 16L * segment).forEach(key -> log.add(record(key), hash(key)));

    assertThat(found(log, 3)).containsExactly(segment + 3L);
  }

  @Test
  void recordsShareRowsWhichGoWithTheLastOfThem() {
    Store store = new MemoryStore();
    IndexedLog log = new IndexedLog(store, KEYS.prefix());
    int count = 10 << 15;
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
