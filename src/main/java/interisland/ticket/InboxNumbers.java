package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Turns an answer's place in its inbox into the seq that readers see. The island may have given out
 * numbers that it no longer knows of. After a restore, it sends a reader who is past the backup's
 * end back there. If it has only forgotten an idle inbox, it numbers on from the next reader's seq.
 * After a rollback it sends every reader to the start. The state loop owns it.
 */
final class InboxNumbers {
  private static final byte[] RESTORED = TicketTable.RESTORED.key().toBytes();
  private static final long OPEN = -1;

  /**
   * Places that are numbered one after another, up to the next run's first.
   *
   * @param lead how far each seq is above its place, or {@link #OPEN} until the run is first read
   * @param restore the epoch of the island's last restore when the run began or was first read, or
   *     0
   */
  private record Run(long first, long lead, long restore) {}

  /** A run that has numbers, and its last place. */
  private record Numbered(Run run, long last) {
    static final Numbered NOTHING = new Numbered(new Run(1, 0, 0), 0);

    long lastSeq() {
      return last + run.lead;
    }
  }

  /**
   * Where a read begins.
   *
   * @param after the place before the first to give
   * @param through the last place that has a number so far
   * @param resumes whether the reader must {@link #resume} the open run, once it gets there
   * @param epoch for the reader to send back
   */
  record Start(long after, long through, boolean resumes, long epoch) {}

  /**
   * What {@link InboxEpochs} knows of a read.
   *
   * @param shared the last place that the reader may have had, if its epoch has ended
   * @param newest the newest epoch, or 0 if none has a name yet
   */
  record History(OptionalLong shared, long newest) {
    /** Until an epoch has a name, that of a run's restore stands in. */
    long epochOr(long restore) {
      return newest == 0 ? restore : newest;
    }
  }

  final ReaderPlaces readers;
  private final Store store;
  private long restore;

  /** What {@link #restore} became when a rollback was last found, or 0. Earlier runs are void. */
  private long rollback;

  /** The elapsed time at which that rollback was found. */
  private long rollbackFoundAt;

  /** The highest seq of any inbox forgotten since the last restore. {@link Counts} stores it. */
  long highestForgotten;

  InboxNumbers(Store store) {
    this.store = store;
    readers = new ReaderPlaces(store);
    byte[] restored = store.get(RESTORED);
    if (restored != null) {
      ByteReader in = new ByteReader(restored);
      restore = in.varint();
      rollback = in.remaining() == 0 ? 0 : in.varint();
      rollbackFoundAt = in.remaining() == 0 ? 0 : in.varint();
    }
  }

  void restored(long epoch) {
    restore = rollback == 0 ? epoch : Math.max(epoch, restore + 1);
    ByteWriter row = new ByteWriter().varint(restore);
    store.put(
        RESTORED, (rollback == 0 ? row : row.varint(rollback).varint(rollbackFoundAt)).toBytes());
  }

  /**
   * The island has gone back to a moment that it does not know, so any seq may have stood for
   * another answer. The numbers get an epoch of their own, which is the present time.
   */
  void wentBack(long time, long elapsed) {
    rollbackFoundAt = elapsed;
    rollback = Math.max(time, restore + 1);
    restored(rollback);
  }

  boolean hasFoundRollbackSince(long elapsed) {
    return rollbackFoundAt > 0 && rollbackFoundAt >= elapsed;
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

  /** The seq of a place, or empty while the place awaits its first reader. */
  OptionalLong seq(byte[] inbox, long place) {
    Run run = runs(inbox).stream().filter(each -> each.first <= place).toList().getLast();
    return run.lead == OPEN ? OptionalLong.empty() : OptionalLong.of(place + run.lead);
  }

  /**
   * Where to read an inbox of this size for a reader that has had this seq. It refuses a seq that a
   * restore or a rollback may have given to another answer.
   *
   * @param epoch what the reader was told with that seq, if it says
   */
  Start start(byte[] inbox, long size, long after, OptionalLong epoch, History history) {
    List<Run> runs = runs(inbox);
    List<Numbered> numbered = numbered(runs, size);
    Numbered newest = numbered.isEmpty() ? Numbered.NOTHING : numbered.getLast();
    boolean open = size > 0 && runs.getLast().lead == OPEN;
    if (newest.last == 0 && after <= highestForgotten) {
      return new Start(0, 0, open, history.epochOr(after == 0 ? 0 : restore));
    }
    boolean named = epoch.stream().anyMatch(InboxEpochs::isNamed);
    Numbered known = null;
    if (epoch.isPresent() && !named && epoch.getAsLong() != newest.run.restore) {
      // An epoch that this inbox never had is of a history whose beginning is unknown.
      known =
          numbered.stream()
              .filter(each -> each.run.restore == epoch.getAsLong())
              .findFirst()
              .orElse(Numbered.NOTHING);
    } else if (history.shared.isPresent()) {
      known = newest;
    } else if (!named && restore != 0 && after > newest.lastSeq()) {
      // Once this restore's answers have been read, such a seq may be from any earlier history.
      known = open || newest.run.restore != restore ? newest : Numbered.NOTHING;
    } else if (epoch.isPresent() && after > Math.max(newest.lastSeq(), highestForgotten)) {
      // The island went back with no new leader, to a moment that is not known.
      known = Numbered.NOTHING;
    }
    if (known != null) {
      long shared = history.shared.orElse(size);
      requireWithin(shared < known.last ? upTo(numbered, shared) : known, after, history);
    }
    long from =
        numbered.stream()
            .filter(each -> after < each.lastSeq())
            .mapToLong(each -> Math.max(each.run.first - 1, after - each.run.lead))
            .findFirst()
            .orElse(newest.last);
    return new Start(
        from, newest.last, open && mayResume(runs, after), history.epochOr(newest.run.restore));
  }

  /** The run that has a place, as far as that place. The first run has the place 0. */
  private static Numbered upTo(List<Numbered> numbered, long place) {
    return new Numbered(
        numbered.stream().filter(each -> place <= each.last).findFirst().orElseThrow().run, place);
  }

  /**
   * The first place since the last restore, if the inbox's {@link #readers} are kept from there on.
   */
  OptionalLong firstReused(byte[] inbox) {
    if (restore == 0) {
      return OptionalLong.empty();
    }
    Run last = runs(inbox).getLast();
    return last.restore == restore && last.lead != OPEN && readers.areKept(inbox)
        ? OptionalLong.of(last.first)
        : OptionalLong.empty();
  }

  /**
   * Refuses a seq past the backup's end at which no reader is known to be. It is for an inbox with
   * a {@link #firstReused} place.
   */
  void requireReaderAt(byte[] inbox, long size, long after, History history) {
    List<Numbered> numbered = numbered(runs(inbox), size);
    Run reused = numbered.removeLast().run;
    if (after >= reused.first + reused.lead && !readers.hasReaderAt(inbox, after)) {
      requireWithin(numbered.isEmpty() ? Numbered.NOTHING : numbered.getLast(), after, history);
    }
  }

  private static List<Numbered> numbered(List<Run> runs, long size) {
    List<Numbered> numbered = new ArrayList<>();
    for (int i = 0; i < runs.size() && runs.get(i).lead != OPEN; i++) {
      numbered.add(
          new Numbered(runs.get(i), i + 1 < runs.size() ? runs.get(i + 1).first - 1 : size));
    }
    return numbered;
  }

  private static void requireWithin(Numbered known, long after, History history) {
    if (after > known.lastSeq()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the island was restored, or went back in time, and numbers above %1$d now stand for other answers: read on with after=%1$d"
              .formatted(known.lastSeq()),
          Map.of("after", known.lastSeq(), "epoch", history.epochOr(known.run.restore)));
    }
  }

  /** Numbers the run that awaits a reader, for one that has had this seq. */
  void resume(byte[] inbox, long seq) {
    List<Run> runs = runs(inbox);
    if (runs.getLast().lead == OPEN && mayResume(runs, seq)) {
      long lead = Math.max(leadBeforeLast(runs), seq + 1 - runs.getLast().first);
      runs.add(new Run(runs.removeLast().first, lead, restore));
      save(inbox, runs);
      if (restore != 0) {
        readers.begin(inbox);
      }
    }
  }

  /**
   * Whether a reader at this seq may number the open run. After a restore the numbers go on from
   * the backup's end, and so must the first reader.
   */
  private boolean mayResume(List<Run> runs, long seq) {
    long end =
        runs.size() == 1 ? highestForgotten : runs.getLast().first - 1 + leadBeforeLast(runs);
    return seq >= 0 && seq <= end;
  }

  private static long leadBeforeLast(List<Run> runs) {
    return runs.size() == 1 ? 0 : runs.get(runs.size() - 2).lead;
  }

  void forget(byte[] inbox, long size) {
    long lead = runs(inbox).stream().mapToLong(Run::lead).max().orElseThrow();
    highestForgotten = Math.max(highestForgotten, Math.max(0, lead) + size);
    store.delete(key(inbox));
    readers.forget(inbox);
  }

  /** An inbox's runs. There is at least one, and only the last may be open. */
  private List<Run> runs(byte[] inbox) {
    List<Run> runs = storedRuns(inbox);
    return runs.getLast().restore < rollback
        ? new ArrayList<>(List.of(new Run(1, OPEN, rollback)))
        : runs;
  }

  private List<Run> storedRuns(byte[] inbox) {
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
