package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the places of an {@link IndexedLog}'s records by their hashes. Each full segment of the log
 * gets an {@link IndexRun}. Eight runs are merged into one of the next tier, a small step for every
 * few records added, so an entry is written four times at most. No entry is deleted by itself: a
 * run goes with the last of its records. A call needs the log's lock unless it says otherwise.
 */
final class LogIndex {
  /** Merging steps for each segment that is added. All tiers together need 96 at most. */
  private static final int STEPS_A_SEGMENT = 256;

  /** So few newest entries are not worth reading again. */
  private static final int RESTLESS_ENTRIES = 1024;

  /**
   * All that a search needs. It is replaced under the lock, and a run's rows outlast its listing.
   *
   * @param runs the finished runs that are not merged and still have records, oldest first
   */
  private record Parts(IndexRun[] runs, NewestEntries newest) {}

  private final Store store;
  private final LogKeys keys;
  private final LogShape shape;
  private final LogPages pages;
  private final Object lock;

  // For each tier, how many runs were ever finished, and how many groups of the next are written.
  private final long[] finished = new long[IndexRun.TIERS];
  private final int[] groupsDone = new int[IndexRun.TIERS];

  /** For each tier, the run that was last written to. It has the filters that were written. */
  private final @Nullable IndexRun[] written = new IndexRun[IndexRun.TIERS];

  /** Null until it is first needed, since a returning node makes its logs anew many times. */
  private volatile @Nullable Parts parts;

  LogIndex(Store store, LogKeys keys, LogShape shape, LogPages pages, Object lock) {
    this.store = store;
    this.keys = keys;
    this.shape = shape;
    this.pages = pages;
    this.lock = lock;
    byte[] row = store.get(keys.merges());
    if (row != null) {
      ByteReader in = new ByteReader(row);
      for (int tier = 0; tier < IndexRun.TIERS; tier++) {
        finished[tier] = in.varint();
        groupsDone[tier] = in.count(Integer.MAX_VALUE);
      }
    }
  }

  /** Places must come in order, with none left out, and each before the pages have it. */
  void add(long place, long[] hashes) {
    NewestEntries newest = parts().newest;
    for (long hash : hashes) {
      newest.add(hash, place);
    }
  }

  /** Whether a hash was added for the page that is to take this place. */
  boolean isInPageOf(long place, long hash) {
    return parts().newest.last(hash) >= place - shape.slot(place);
  }

  /**
   * Does the writing that is due after a record was added. The writer calls it without the lock.
   */
  void keepUp(long place) {
    long segmentSize = 1L << shape.segmentBits();
    if (((place + 1) & (segmentSize - 1)) == 0) {
      endSegment();
    }
    if ((place & ((segmentSize - 1) / STEPS_A_SEGMENT)) == 0) {
      mergeSome();
    }
  }

  /** The page of this place has lost its last record. */
  void pageDeleted(long place) {
    Parts before = parts();
    before.newest.pageDeleted(place);
    if (!pages.live.anyIn(place, place + 1)) {
      publish(before.newest);
      Arrays.stream(before.runs).filter(run -> !isLive(run)).forEach(IndexRun::delete);
    }
  }

  /** See {@link IndexedLog#prefetch}. */
  long prefetch(long[] hashes) {
    Parts now = parts;
    if (now == null) {
      return 0;
    }
    long sum = now.newest.prefetch(hashes);
    for (IndexRun run : now.runs) {
      sum += run.prefetch(hashes);
    }
    return sum;
  }

  /** False only if no entry has this hash. It needs no lock. */
  boolean mayHave(long hash) {
    Parts now = parts;
    if (now == null || now.newest.last(hash) != NewestEntries.NONE) {
      return true;
    }
    for (IndexRun run : now.runs) {
      if (!run.isKnownToLack(hash)) {
        return true;
      }
    }
    return false;
  }

  /**
   * In order, the first places from a given one on that may hold a record with this hash. The
   * result depends on the stored rows alone.
   */
  long[] find(long hash, long from, int limit) {
    Parts now = parts();
    Longs places = new Longs();
    long noted = pages.neighbours.find(hash);
    // The entries of an empty block may be gone from a merged run, which then knows of no repeat.
    long known =
        noted != Neighbours.UNKNOWN && pages.live.anyIn(noted, noted + 1)
            ? noted
            : Neighbours.UNKNOWN;
    for (IndexRun run : now.runs) {
      if (known >= run.first && known < run.end && !run.mayRepeat(hash)) {
        offer(places, known, from, limit);
      } else if (run.end > from && places.size() < limit && run.mayHave(hash)) {
        for (long place : run.find(hash)) {
          offer(places, place, from, limit);
        }
      }
    }
    Longs newest = now.newest.find(hash);
    for (int i = newest.size() - 1; i >= 0; i--) {
      offer(places, newest.get(i), from, limit);
    }
    return places.toArray();
  }

  private void offer(Longs places, long place, long from, int limit) {
    // Two hashes of one record may be alike.
    long least = places.size() == 0 ? from : places.get(places.size() - 1) + 1;
    if (place >= least && places.size() < limit && pages.live.anyIn(place, place + 1)) {
      places.add(place);
    }
  }

  /** Reads what a search needs. It must come before a removal, or a run might never be deleted. */
  void load() {
    if (parts == null) {
      parts = new Parts(listRuns(new IndexRun[0]), readNewest());
    }
  }

  /** Reads the newest entries again, which leaves out those of deleted pages. */
  void rest() {
    if (parts != null && parts().newest.size() > RESTLESS_ENTRIES) {
      publish(readNewest());
    }
  }

  private Parts parts() {
    load();
    return requireNonNull(parts);
  }

  private NewestEntries readNewest() {
    return new NewestEntries(shape, pages, finished[0] << shape.segmentBits());
  }

  private void endSegment() {
    IndexRun run = next(0);
    Longs[] groups = new Longs[run.groups()];
    Arrays.setAll(groups, _ -> new Longs());
    parts().newest.forEach(entry -> groups[run.groupOf(entry)].add(entry));
    for (int group = 0; group < groups.length; group++) {
      run.write(group, groups[group]);
    }
    finished[0]++;
    saveProgress();
    publish(readNewest());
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
    IndexRun target = next(tier);
    int group = groupsDone[tier]++;
    Longs entries = new Longs();
    boolean needed = false;
    for (IndexRun source : parts().runs) {
      if (source.first >= target.first && source.end <= target.end) {
        source.copyBucket(group, source.first - target.first, entries);
        needed = true;
      }
    }
    target.write(group, entries);
    if (groupsDone[tier] == target.groups() || !needed) {
      long firstSource = finished[tier]++ * IndexRun.FAN;
      groupsDone[tier] = 0;
      publish(parts().newest);
      store.deleteRange(
          keys.run(tier - 1, firstSource).toBytes(),
          keys.run(tier - 1, firstSource + IndexRun.FAN).toBytes());
      if (!needed) {
        target.delete();
      }
    }
  }

  private void saveProgress() {
    ByteWriter out = new ByteWriter();
    for (int tier = 0; tier < IndexRun.TIERS; tier++) {
      out.varint(finished[tier]).varint(groupsDone[tier]);
    }
    store.put(keys.merges(), out.toBytes());
  }

  private void publish(NewestEntries newest) {
    synchronized (lock) {
      parts = new Parts(listRuns(parts().runs), newest);
    }
  }

  /** Lists the runs anew. One that was listed before keeps the filters that it has read. */
  private IndexRun[] listRuns(IndexRun[] before) {
    List<IndexRun> listed = new ArrayList<>();
    long merged = 0;
    for (int tier = IndexRun.TIERS - 1; tier >= 0; tier--) {
      for (long number = merged; number < finished[tier]; number++) {
        IndexRun run = run(tier, number);
        for (IndexRun old : before) {
          run = old.first == run.first && old.end == run.end ? old : run;
        }
        if (isLive(run)) {
          listed.add(run);
        }
      }
      merged = finished[tier] * IndexRun.FAN;
    }
    return listed.toArray(IndexRun[]::new);
  }

  private boolean isLive(IndexRun run) {
    return pages.live.anyIn(run.first, run.end);
  }

  private IndexRun next(int tier) {
    IndexRun run = run(tier, finished[tier]);
    written[tier] = run;
    return run;
  }

  private IndexRun run(int tier, long number) {
    IndexRun known = written[tier];
    return known != null && known.number == number
        ? known
        : new IndexRun(store, keys, shape.segmentBits(), tier, number);
  }
}
