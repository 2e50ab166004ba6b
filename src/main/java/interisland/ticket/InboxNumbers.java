package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Turns an answer's place in its inbox into the seq that readers see. The two are equal unless the
 * island may have given out numbers that it no longer knows of: it has forgotten an idle inbox, or
 * was restored. The answers after that are then numbered on from wherever their first reader says
 * that it had got, so a reader that kept its place misses none. The state loop owns it.
 */
final class InboxNumbers {
  private static final byte[] RESTORED = TicketTable.RESTORED.key().toBytes();
  private static final long OPEN = -1;

  /** A reader's numbers stay exact in JSON. */
  private static final long MAX_SEQ = 1L << 52;

  /**
   * Places that are numbered one after another, up to the next run's first.
   *
   * @param lead how far each seq is above its place, or {@link #OPEN} until the run is first read
   * @param restore the epoch of the island's last restore when the run began, or 0
   */
  private record Run(long first, long lead, long restore) {}

  /**
   * Where a read begins.
   *
   * @param after the place before the first to give
   * @param through the last place that has a number so far
   * @param resumes whether the reader must {@link #resume} the open run, once it gets there
   */
  record Start(long after, long through, boolean resumes) {}

  private final Store store;
  private long restore;

  /** The highest seq of any inbox that was forgotten. {@link Counts} stores it. */
  long highestForgotten;

  InboxNumbers(Store store) {
    this.store = store;
    byte[] restored = store.get(RESTORED);
    restore = restored == null ? 0 : new ByteReader(restored).varint();
  }

  void restored(long epoch) {
    restore = epoch;
    store.put(RESTORED, new ByteWriter().varint(epoch).toBytes());
  }

  /** Notes that an inbox has grown to this place. */
  void filled(byte[] inbox, long place) {
    if (restore != 0) {
      List<Run> runs = runs(inbox);
      Run last = runs.getLast();
      if (last.restore != restore) {
        long first = last.lead == OPEN || place == 1 ? runs.removeLast().first : place;
        runs.add(new Run(first, OPEN, restore));
        save(inbox, runs);
      }
    } else if (place == 1 && highestForgotten > 0) {
      save(inbox, List.of(new Run(1, OPEN, 0)));
    }
  }

  /** Empty while the place awaits its first reader. */
  OptionalLong seq(byte[] inbox, long place) {
    Run run = runs(inbox).stream().filter(each -> each.first <= place).toList().getLast();
    return run.lead == OPEN ? OptionalLong.empty() : OptionalLong.of(place + run.lead);
  }

  /** Where to read an inbox of this size for a reader that has had this seq. */
  Start start(byte[] inbox, long size, long after) {
    List<Run> runs = runs(inbox);
    Run last = runs.getLast();
    boolean resumes = last.lead == OPEN && mayHaveShown(last, after);
    for (int i = 0; i < runs.size() && runs.get(i).lead != OPEN; i++) {
      Run run = runs.get(i);
      long end = i + 1 < runs.size() ? runs.get(i + 1).first - 1 : size;
      if (after < end + run.lead) {
        long through = last.lead == OPEN ? last.first - 1 : size;
        return new Start(Math.max(run.first - 1, after - run.lead), through, resumes);
      }
    }
    if (restore != 0 && last.restore == restore && last.lead != OPEN && after > size + last.lead) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the island was restored, and this inbox now ends at %d: read it again from 0"
              .formatted(size + last.lead));
    }
    return new Start(size, size, resumes);
  }

  /** Numbers the run that awaits a reader on from this seq. */
  void resume(byte[] inbox, long seq) {
    List<Run> runs = runs(inbox);
    Run open = runs.removeLast();
    if (open.lead == OPEN && mayHaveShown(open, seq)) {
      long least = runs.isEmpty() ? 0 : runs.getLast().lead;
      runs.add(new Run(open.first, Math.max(least, seq + 1 - open.first), open.restore));
      save(inbox, runs);
    }
  }

  private boolean mayHaveShown(Run open, long seq) {
    return seq >= 0 && seq <= (open.restore == 0 ? highestForgotten : MAX_SEQ);
  }

  void forget(byte[] inbox, long size) {
    long lead = runs(inbox).stream().mapToLong(Run::lead).max().orElseThrow();
    highestForgotten = Math.max(highestForgotten, Math.max(0, lead) + size);
    store.delete(key(inbox));
  }

  /** Never empty. Only the last may be open. */
  private List<Run> runs(byte[] inbox) {
    byte[] row = highestForgotten == 0 && restore == 0 ? null : store.get(key(inbox));
    List<Run> runs = new ArrayList<>();
    if (row == null || row.length == 0) {
      runs.add(new Run(1, row == null ? 0 : OPEN, 0));
      return runs;
    }
    ByteReader in = new ByteReader(row);
    long lead = in.varint();
    if (in.remaining() == 0) {
      runs.add(new Run(1, lead, 0));
    }
    while (in.remaining() > 0) {
      runs.add(new Run(in.varint(), in.varint() - 1, in.varint()));
    }
    return runs;
  }

  /** On an island that was never restored, the row is the one run's lead, or nothing. */
  private void save(byte[] inbox, List<Run> runs) {
    ByteWriter row = new ByteWriter();
    if (restore != 0) {
      row.varint(0);
      runs.forEach(run -> row.varint(run.first).varint(run.lead + 1).varint(run.restore));
    } else if (runs.getFirst().lead != OPEN) {
      row.varint(runs.getFirst().lead);
    }
    store.put(key(inbox), row.toBytes());
  }

  private static byte[] key(byte[] inbox) {
    return TicketTable.INBOX_BASES.key().raw(inbox).toBytes();
  }
}
