package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the places of an {@link IndexedLog}'s records by their hashes. Each full segment of the log
 * gets an {@link IndexRun}. Eight runs are merged into one of the next tier, a small step for every
 * few records added, so an entry is written five times at most. No entry is deleted by itself: a
 * run goes with the last of its records. The log's lock guards it.
 */
final class LogIndex {
  /** Merging steps for each segment that is added. All tiers together need 16 at most. */
  private static final int STEPS_A_SEGMENT = 64;

  private record RunId(int tier, long number) {}

  private final Store store;
  private final LogKeys keys;
  private final int segmentBits;
  private final LiveSegments live;
  private final NewestEntries newest;
  private final Neighbours neighbours;

  // For each tier, how many runs were ever finished, and how many groups of the next are written.
  private final long[] finished = new long[IndexRun.TIERS];
  private final int[] groupsDone = new int[IndexRun.TIERS];

  /** The finished runs that are not merged and still have records, oldest first. */
  private Map<RunId, IndexRun> runs = Map.of();

  LogIndex(Store store, LogKeys keys, int segmentBits, Neighbours neighbours) {
    this.neighbours = neighbours;
    this.store = store;
    this.keys = keys;
    this.segmentBits = segmentBits;
    live = new LiveSegments(store, keys, segmentBits);
    newest = new NewestEntries(store, keys);
    byte[] row = store.get(keys.merges());
    if (row != null) {
      ByteReader in = new ByteReader(row);
      for (int tier = 0; tier < IndexRun.TIERS; tier++) {
        finished[tier] = in.varint();
        groupsDone[tier] = in.count(Integer.MAX_VALUE);
      }
    }
    listRuns();
  }

  /** Places must come in order, with none left out. */
  void add(long place, long[] hashes) {
    live.add(place);
    long segmentSize = 1L << segmentBits;
    for (long hash : hashes) {
      newest.add((hash & ~IndexRun.PLACE_MASK) | (place & (segmentSize - 1)));
    }
    if ((place + 1) % segmentSize == 0) {
      endSegment();
    }
    if (place % Math.ceilDiv(segmentSize, STEPS_A_SEGMENT) == 0) {
      mergeSome();
    }
  }

  void removed(long place) {
    if (live.remove(place)) {
      runs.values().stream().filter(run -> !isLive(run)).forEach(IndexRun::delete);
      listRuns();
    }
  }

  /**
   * In order, the first places from a given one on that may hold a record with this hash. The
   * result depends on the stored rows alone.
   */
  long[] find(long hash, long from, int limit) {
    Longs places = new Longs();
    long known = neighbours.find(hash);
    for (IndexRun run : runs.values()) {
      if (known >= run.first && known < run.end && !run.mayRepeat(hash)) {
        offer(places, known, from, limit);
      } else if (run.end > from && places.size() < limit && run.mayHave(hash)) {
        for (long entry : run.bucket(run.bucketOf(hash))) {
          if (IndexRun.matches(entry, hash)) {
            offer(places, run.first + (entry & IndexRun.PLACE_MASK), from, limit);
          }
        }
      }
    }
    Longs entries = newest.find(hash);
    for (int i = entries.size() - 1; i >= 0; i--) {
      offer(
          places,
          (finished[0] << segmentBits) + (entries.get(i) & IndexRun.PLACE_MASK),
          from,
          limit);
    }
    return places.toArray();
  }

  private void offer(Longs places, long place, long from, int limit) {
    // Two hashes of one record may be alike.
    long least = places.size() == 0 ? from : places.get(places.size() - 1) + 1;
    if (place >= least && places.size() < limit && live.anyIn(place, place + 1)) {
      places.add(place);
    }
  }

  /** The first place, from this one on, in a segment that has records. */
  long skipEmpty(long place) {
    return live.skipEmpty(place);
  }

  void flush() {
    live.flush();
    newest.flush();
  }

  private void endSegment() {
    IndexRun run = run(0, finished[0]++);
    Longs[] groups = new Longs[run.groups()];
    Arrays.setAll(groups, _ -> new Longs());
    for (int i = 0; i < newest.entries.size(); i++) {
      long entry = newest.entries.get(i);
      groups[run.bucketOf(entry) / IndexRun.FAN].add(entry);
    }
    for (int group = 0; group < groups.length; group++) {
      run.write(group, groups[group]);
    }
    newest.clear();
    saveProgress();
    listRuns();
  }

  private void mergeSome() {
    for (int tier = 1; tier < IndexRun.TIERS; tier++) {
      if (finished[tier - 1] >= (finished[tier] + 1) * IndexRun.FAN) {
        mergeGroup(tier);
        saveProgress();
        return;
      }
    }
  }

  /** One bucket of each of eight runs holds just the entries of one group of their successor. */
  private void mergeGroup(int tier) {
    IndexRun target = run(tier, finished[tier]);
    long firstSource = finished[tier] * IndexRun.FAN;
    int group = groupsDone[tier]++;
    Longs entries = new Longs();
    for (int i = 0; i < IndexRun.FAN; i++) {
      IndexRun source = runs.get(new RunId(tier - 1, firstSource + i));
      if (source != null) {
        for (long entry : source.bucket(group)) {
          entries.add(entry + (source.first - target.first));
        }
      }
    }
    target.write(group, entries);
    if (groupsDone[tier] == target.groups() || !isLive(target)) {
      groupsDone[tier] = 0;
      finished[tier]++;
      store.deleteRange(
          keys.run(tier - 1, firstSource).toBytes(),
          keys.run(tier - 1, firstSource + IndexRun.FAN).toBytes());
      if (!isLive(target)) {
        target.delete();
      }
      listRuns();
    }
  }

  private void saveProgress() {
    ByteWriter out = new ByteWriter();
    for (int tier = 0; tier < IndexRun.TIERS; tier++) {
      out.varint(finished[tier]).varint(groupsDone[tier]);
    }
    store.put(keys.merges(), out.toBytes());
  }

  /** A run that was listed before keeps the filters that it has read. */
  private void listRuns() {
    Map<RunId, IndexRun> listed = new LinkedHashMap<>();
    long merged = 0;
    for (int tier = IndexRun.TIERS - 1; tier >= 0; tier--) {
      for (long number = merged; number < finished[tier]; number++) {
        RunId id = new RunId(tier, number);
        IndexRun run = runs.getOrDefault(id, run(tier, number));
        if (isLive(run)) {
          listed.put(id, run);
        }
      }
      merged = finished[tier] * IndexRun.FAN;
    }
    runs = listed;
  }

  private boolean isLive(IndexRun run) {
    return live.anyIn(run.first, run.end);
  }

  private IndexRun run(int tier, long number) {
    return new IndexRun(store, keys, segmentBits, tier, number);
  }
}
