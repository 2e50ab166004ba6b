package interisland.replication.feed.wire;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The branch of history that an origin is on, as of its last heartbeat here. The origin makes its
 * changes in <em>runs</em>, and begins a new one wherever its disks may have gone back in time. The
 * timeline lists every run of an epoch with the positions that it spans, and is never cut. A change
 * that the origin has forgotten lies in no run of it, so any island can tell that from the change's
 * {@link Stamp} alone. Each heartbeat signs the whole timeline. The state loop owns it.
 */
public final class Timeline {
  /**
   * One run. Its own last position is in the next run, or in the timeline's end.
   *
   * @param id differs between branches, and is never 0
   * @param after the last position of the run before
   * @param firstZone the first zone number that was free when it began. A run gives out numbers
   *     only at its first position
   */
  public record Run(int id, long after, long first, long firstZone) {}

  /** The position of the last change, and the first free zone number. */
  public record End(long last, long nextZone) {}

  /**
   * What brings a timeline up to date: how many of its runs stay, those that follow, the end.
   *
   * @param prelude it counts only if no run stays
   */
  public record News(int kept, List<Run> runs, End end, Prelude prelude) {
    void write(ByteWriter out, long time) {
      out.varint(kept).varint(runs.size());
      Run before = new Run(0, 0, 0, 0);
      for (Run run : runs) {
        out.u32(run.id).varint(run.after - before.first).varint(run.first - run.after);
        out.varint(run.firstZone - before.firstZone);
        before = run;
      }
      new Stamp(0, end.last - time).write(out).varint(end.nextZone);
      if (kept == 0) {
        prelude.write(out);
      }
    }

    static News read(ByteReader in, long time) {
      int kept = in.count(Integer.MAX_VALUE);
      List<Run> runs = new ArrayList<>();
      Run before = new Run(0, 0, 0, 0);
      for (int left = in.count(in.remaining()); left > 0; left--) {
        int id = in.u32();
        long after = before.first + in.varint();
        before = new Run(id, after, after + in.varint(), before.firstZone + in.varint());
        runs.add(before);
      }
      End end = new End(Stamp.read(in).position() + time, in.varint());
      return new News(kept, runs, end, kept == 0 ? Prelude.read(in) : Prelude.NONE);
    }
  }

  /** What a timeline says of a stamp. */
  public enum Verdict {
    /** The change is part of this branch. */
    COVERED,
    /** The change is of the last run, and later than the last heartbeat. */
    AHEAD,
    /** The change is later than the last heartbeat, and of a run that is unknown here. */
    UNHEARD,
    /** This branch has passed the change's position without that change. */
    FORGOTTEN;

    /** Whether the change is of this branch, as far as the branch has been heard. */
    public boolean isOnBranch() {
      return this == COVERED || this == AHEAD;
    }
  }

  /** A run, and the feed's version when the run came here. */
  private record Row(Run run, long version) {}

  /**
   * The timeline's end, and how far it has been heard.
   *
   * @param heard no change of this branch up to this position is missing
   * @param version the feed's, when the runs or the end last changed
   */
  private record Tip(End end, long heard, long version) {}

  /** The tip before any list has given an end. By it, no zone is forgotten. */
  private static final Tip UNTOLD = new Tip(new End(0, Catalog.MAX_NUMBER), 0, 0);

  private final Store store;
  private final byte[] tipKey;
  private final byte[] preludeKey;

  /** The runs, by their places from 0. */
  private final StoredMap<Row> rows;

  private Tip tip;
  private boolean unsaved;
  private Prelude prelude;
  private boolean preludeUnsaved;

  /** A hash chained over the runs. */
  private byte[] chain;

  public Timeline(Store store, String origin) {
    this.store = store;
    tipKey = FeedTable.TIMELINE_TIPS.key(origin).toBytes();
    rows = new StoredMap<>(store, FeedTable.RUNS.key(origin), Row.class);
    byte[] saved = store.get(tipKey);
    tip = saved == null ? UNTOLD : Cbor.decode(saved, Tip.class);
    chain = chainOfFirst(size());
    preludeKey = FeedTable.PRELUDES.key(origin).toBytes();
    byte[] earlier = store.get(preludeKey);
    prelude = earlier == null ? Prelude.NONE : Cbor.decode(earlier, Prelude.class);
  }

  public Prelude prelude() {
    return prelude;
  }

  public int size() {
    return rows.rows().size();
  }

  /** The last change. */
  public Stamp last() {
    return size() == 0 ? Stamp.START : new Stamp(run(size() - 1).id, tip.end.last);
  }

  /** Every later change of this branch has a higher position. */
  public long heard() {
    return tip.heard;
  }

  public Verdict judge(Stamp stamp) {
    if (stamp.isStart()) {
      return Verdict.COVERED;
    }
    int place = lastPlace(run -> run.first <= stamp.position());
    boolean inRun = place >= 0 && run(place).id == stamp.run();
    if (inRun && stamp.position() <= (place + 1 < size() ? run(place + 1).after : tip.end.last)) {
      return Verdict.COVERED;
    }
    if (stamp.position() <= tip.heard) {
      return Verdict.FORGOTTEN;
    }
    return inRun ? Verdict.AHEAD : Verdict.UNHEARD;
  }

  public boolean covers(Stamp stamp) {
    return judge(stamp) == Verdict.COVERED;
  }

  /** Whether this branch has the run, or the ID is 0. It walks all runs. */
  public boolean hasRun(int id) {
    return id == 0 || rows.rows().values().stream().anyMatch(row -> row.run.id == id);
  }

  /** The change that gave out a zone number. */
  public Stamp additionOf(long zone) {
    int place = lastPlace(run -> run.firstZone <= zone);
    return place < 0 ? Stamp.START : new Stamp(run(place).id, run(place).first);
  }

  /** The first zone number that this timeline and the one that the news brings do not share. */
  public long partsAtZone(News news) {
    int shared = shared(news);
    int fresh = shared - news.kept;
    long there = fresh < news.runs.size() ? news.runs.get(fresh).firstZone : news.end.nextZone;
    long parted = shared < size() ? Math.min(there, run(shared).firstZone) : there;
    return news.kept == 0 ? Math.min(parted, prelude.partsAtZone(news.prelude)) : parted;
  }

  /**
   * Whether the news has a history before its first run, and no run in common with this timeline.
   * It may then lack a change of that time, as those have no stamps.
   */
  public boolean doubtsStart(News news) {
    return shared(news) == 0 && !news.prelude.additions().isEmpty();
  }

  /** Whether a run has come since that version of the feed. */
  public boolean hasRunAfter(long version) {
    return size() > 0 && row(size() - 1).version > version;
  }

  /** What an island lacks that has the timeline of that version of the feed, or null. */
  public @Nullable News since(long version) {
    if (tip.version <= version) {
      return null;
    }
    int kept = size();
    while (kept > 0 && row(kept - 1).version > version) {
      kept--;
    }
    List<Run> runs = rows.rows().tailMap((long) kept).values().stream().map(Row::run).toList();
    return new News(kept, runs, tip.end, prelude);
  }

  /** What a heartbeat signs: the root of its zone list, and the timeline as the news leaves it. */
  public byte[] rootWith(byte[] listRoot, @Nullable News news) {
    byte[] runs = news == null ? chain : chainAfter(news);
    End end = news == null ? tip.end : news.end;
    return runs.length == 0
        ? listRoot
        : Sha256.of(listRoot, runs, new ByteWriter().u64(end.last).u64(end.nextZone).toBytes());
  }

  /**
   * Takes a heartbeat that has been checked.
   *
   * @param time the origin makes no later change at or before this position
   * @param version the feed's, once it has taken the heartbeat
   */
  public void take(@Nullable News news, long time, long version) {
    End end = news == null ? tip.end : news.end;
    boolean changed = !end.equals(tip.end);
    if (news != null && news.kept == 0 && !news.prelude.equals(prelude)) {
      prelude = news.prelude;
      preludeUnsaved = true;
      changed = true;
    }
    if (news != null) {
      chain = chainAfter(news);
      int place = shared(news);
      changed |= place < Math.max(size(), news.kept + news.runs.size());
      for (long parted = size() - 1L; parted >= place; parted--) {
        rows.remove(parted);
      }
      for (Run run : news.runs.subList(place - news.kept, news.runs.size())) {
        rows.put(place++, new Row(run, version));
      }
    }
    tip = new Tip(end, Math.max(time, end.last), changed ? version : tip.version);
    unsaved = true;
  }

  public void flush() {
    rows.flush();
    if (preludeUnsaved) {
      store.put(preludeKey, Cbor.encode(prelude));
      preludeUnsaved = false;
    }
    if (unsaved) {
      store.put(tipKey, Cbor.encode(tip));
      unsaved = false;
    }
  }

  /** How many runs this timeline has in common with the one that the news brings. */
  private int shared(News news) {
    int place = news.kept;
    while (place < size()
        && place - news.kept < news.runs.size()
        && run(place).equals(news.runs.get(place - news.kept))) {
      place++;
    }
    return place;
  }

  private byte[] chainAfter(News news) {
    if (news.kept > size()) {
      throw new MalformedException("a timeline builds on runs that never came");
    }
    byte[] hash = news.kept == size() ? chain : chainOfFirst(news.kept);
    for (Run run : news.runs) {
      hash = extend(hash, run);
    }
    return hash;
  }

  private byte[] chainOfFirst(int count) {
    byte[] hash = new byte[0];
    for (Row row : rows.rows().headMap((long) count).values()) {
      hash = extend(hash, row.run);
    }
    return hash;
  }

  private static byte[] extend(byte[] hash, Run run) {
    ByteWriter out = new ByteWriter().u32(run.id).u64(run.after).u64(run.first).u64(run.firstZone);
    return Sha256.of(hash, out.toBytes());
  }

  /** The place of the last run that passes a test which only earlier runs pass, or -1. */
  private int lastPlace(Predicate<Run> test) {
    int low = -1;
    int high = size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (test.test(run(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private Run run(int place) {
    return row(place).run;
  }

  private Row row(int place) {
    return requireNonNull(rows.get(place));
  }
}
