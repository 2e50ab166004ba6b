package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.time.MissionClock;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When clients last changed each zone and name, and last gave an order, so that the log can refuse
 * a change that another has overtaken since its {@link Lease} ended. A change counts even if it
 * altered nothing, as its client then relies on that.
 *
 * <p>The rows are kept in two generations of ten minutes or more. The state loop owns this.
 */
public final class LastChanges {
  private static final String OVERTAKEN =
      "this was held up on its way here, and could undo a change that was made meanwhile; send it again if you still want it";

  private static final byte[] HEAD = Keyspace.UPDATE.key(7).toBytes();
  private static final int ROWS = 8;

  // The kinds of row.
  private static final int ORDER = 0;
  private static final int ZONE = 1;
  private static final int NAME = 2;
  private static final int ALL_NAMES = 3;

  /** Twice the usual fudge of a signature, in the clocks' tolerances of 30 s. */
  private static final int GENERATION_TOLERANCES = 20;

  /** A change's place in the log, in elapsed time and in mission time. */
  private record Mark(long position, long elapsed, long time) {
    static final Mark NONE = new Mark(0, Long.MIN_VALUE, Long.MIN_VALUE);

    static Mark read(ByteReader in) {
      return new Mark(in.varint(), in.u64(), in.u64());
    }

    ByteWriter write(ByteWriter out) {
      return out.varint(position).u64(elapsed).u64(time);
    }

    /** A mark that is past every lease that this one or the earlier one is. */
    Mark after(Mark earlier) {
      return new Mark(position, Math.max(elapsed, earlier.elapsed), Math.max(time, earlier.time));
    }

    boolean isPast(Lease lease) {
      return position > lease.position() && (elapsed > lease.elapsed() || time > lease.time());
    }
  }

  /** The last change of something, its sender, and the last change by any other. */
  private record Last(long sender, Mark own, Mark others) {
    static final Last NONE = new Last(0, Mark.NONE, Mark.NONE);

    Mark notBy(long asker) {
      return asker == sender ? others : own;
    }
  }

  private record Subject(int kind, Name name) {
    static final Subject ORDERS = new Subject(ORDER, Name.ROOT);
    static final Subject EVERYTHING = new Subject(ALL_NAMES, Name.ROOT);
  }

  /**
   * @param older the last change of the generation before
   * @param forgotten the last change that has no rows any more
   */
  private record Head(
      long epoch, long generation, long began, Mark latest, Mark older, Mark forgotten) {
    static final Head NONE = new Head(-1, 0, 0, Mark.NONE, Mark.NONE, Mark.NONE);
  }

  private final StateContext replica;

  /** What the present log entry has changed, and will write once. */
  private final Map<Subject, Last> unwritten = new HashMap<>();

  private volatile Head head = Head.NONE;

  LastChanges(StateContext replica) {
    this.replica = replica;
  }

  /** Whether a refusal is this class's, or quotes it. */
  public static boolean wasOvertaken(Refusal refusal) {
    return String.valueOf(refusal.getMessage()).contains(OVERTAKEN);
  }

  public static Refusal overtaken() {
    return new Refusal(Refusal.Reason.CONFLICT, OVERTAKEN);
  }

  /** The lease of a command that is about to be proposed. Any thread may call. */
  public Lease lease(Sender sender) {
    Sender.Heard heard = sender.heard().get();
    MissionClock clock = replica.clock();
    Mark now = new Mark(0, clock.elapsed(), clock.now());
    long left = heard.left(clock);
    Mark end;
    if (left >= 0) {
      // Counted from the latest change, in case another gateway's clock is ahead of this one's.
      Mark from = now.after(current().latest);
      end = new Mark(0, from.elapsed + left, from.time + left);
    } else {
      // Only a signature gives no position, and its time is rounded down to a second.
      long second = clock.during(1000);
      end =
          heard.position() == 0
              ? new Mark(0, heard.elapsed() + second, heard.time() + second)
              : Mark.NONE;
    }
    return new Lease(
        sender.id(), sender.host(), now.elapsed, heard.position(), end.elapsed, end.time);
  }

  /** Whether another has given an order, or updated one of these zones, past a call's lease. */
  public boolean isOvertaken(Lease lease, Collection<Name> zones) {
    Head now = current();
    return now.latest.isPast(lease)
        && (now.forgotten.isPast(lease)
            || isPast(Subject.ORDERS, lease)
            || zones.stream().anyMatch(zone -> isPast(new Subject(ZONE, zone), lease)));
  }

  /** Refuses a call that {@link #isOvertaken(Lease, Collection) is overtaken}. */
  public void requireInTime(Lease lease, Collection<Name> zones) {
    if (isOvertaken(lease, zones)) {
      throw overtaken();
    }
  }

  /**
   * Whether another has changed one of a signed update's names past its lease. The signed updates
   * of its own host are left to {@link SigningOrder}.
   *
   * @param anyHost whether other hosts' changes count too
   */
  boolean isOvertaken(Lease lease, Name zone, Collection<Name> names, boolean anyHost) {
    Head now = current();
    if (!now.latest.isPast(lease)) {
      return false;
    }
    List<Subject> subjects =
        new ArrayList<>(List.of(new Subject(ALL_NAMES, zone), Subject.EVERYTHING));
    names.forEach(name -> subjects.add(new Subject(NAME, name)));
    boolean[] found = {anyHost && now.forgotten.isPast(lease)};
    for (long generation = now.generation - 1; generation <= now.generation; generation++) {
      for (Subject subject : subjects) {
        ByteWriter prefix = key(generation, subject);
        replica
            .store()
            .scanPrefix(
                (anyHost ? prefix : prefix.u64(lease.host())).toBytes(),
                (key, row) -> {
                  ByteReader writer = new ByteReader(key);
                  writer.skip(key.length - Long.BYTES - 1);
                  boolean own = writer.u64() == lease.host() && writer.u8() == 1;
                  found[0] |= !own && Mark.read(new ByteReader(row)).isPast(lease);
                  return !found[0];
                });
      }
    }
    return found[0];
  }

  public void ordered(Lease lease) {
    note(Subject.ORDERS, lease);
  }

  /** Notes an update of these names. */
  void updated(Lease lease, Name zone, Collection<Name> names, boolean signed) {
    note(new Subject(ZONE, zone), lease);
    names.forEach(name -> put(key(new Subject(NAME, name), lease, signed), markOf(lease)));
  }

  /**
   * Notes a large update as one of all names, since a row for each would slow it.
   *
   * @param age how long ago it reached its gateway. It is dated then, since updates that came later
   *     have waited for it, and it cannot be what their clients did next.
   */
  void updatedAll(Lease lease, Name zone, long age) {
    Mark now = markOf(lease);
    Mark given = new Mark(now.position, now.elapsed - age, now.time - age);
    note(new Subject(ZONE, zone), lease);
    putAll(new Subject(ALL_NAMES, zone), lease, given);
  }

  /** Notes an update of many zones as one of all, for the same reason. */
  void updatedEverywhere(Lease lease) {
    ordered(lease);
    putAll(Subject.EVERYTHING, lease, markOf(lease));
  }

  private void putAll(Subject subject, Lease lease, Mark mark) {
    byte[] key = key(subject, lease, false);
    byte[] before = replica.store().get(key);
    put(key, before == null ? mark : mark.after(Mark.read(new ByteReader(before))));
  }

  void finishEntry() {
    if (unwritten.isEmpty()) {
      return;
    }
    Head now = head;
    unwritten.forEach(
        (subject, last) ->
            replica
                .store()
                .put(
                    key(now.generation, subject).toBytes(),
                    last.others
                        .write(last.own.write(new ByteWriter().u64(last.sender)))
                        .toBytes()));
    unwritten.clear();
    ByteWriter out = new ByteWriter().u64(now.epoch).u64(now.generation).u64(now.began);
    List.of(now.latest, now.older, now.forgotten).forEach(mark -> mark.write(out));
    replica.store().put(HEAD, out.toBytes());
  }

  void reload() {
    unwritten.clear();
    byte[] row = replica.store().get(HEAD);
    ByteReader in = row == null ? null : new ByteReader(row);
    head =
        in == null
            ? Head.NONE
            : new Head(in.u64(), in.u64(), in.u64(), Mark.read(in), Mark.read(in), Mark.read(in));
  }

  /** Positions begin again with each epoch. */
  private Head current() {
    Head stored = head;
    return stored.epoch == replica.epoch() ? stored : Head.NONE;
  }

  private void note(Subject subject, Lease lease) {
    long elapsed = replica.elapsed();
    long tolerance = replica.toleranceMs();
    Head now = head;
    if (now.epoch != replica.epoch() || now.latest.elapsed > elapsed + 2 * tolerance) {
      finishEntry();
      replica.store().deletePrefix(Keyspace.UPDATE.key(ROWS).toBytes());
      now = new Head(replica.epoch(), 1, elapsed, Mark.NONE, Mark.NONE, Mark.NONE);
    } else if (elapsed - now.began > GENERATION_TOLERANCES * tolerance) {
      finishEntry();
      replica.store().deletePrefix(Keyspace.UPDATE.key(ROWS).u64(now.generation - 1).toBytes());
      now = new Head(now.epoch, now.generation + 1, elapsed, now.latest, now.latest, now.older);
    }
    Mark mark = markOf(lease);
    head =
        new Head(
            now.epoch, now.generation, now.began, mark.after(now.latest), now.older, now.forgotten);
    Last before = last(now.generation, subject);
    unwritten.put(
        subject, new Last(lease.sender(), mark.after(before.own), before.notBy(lease.sender())));
  }

  private Mark markOf(Lease lease) {
    long agreed = replica.elapsed();
    long elapsed = Math.clamp(lease.at(), agreed, agreed + replica.toleranceMs());
    return new Mark(replica.position(), elapsed, replica.time());
  }

  private void put(byte[] key, Mark mark) {
    replica.store().put(key, mark.write(new ByteWriter()).toBytes());
  }

  private byte[] key(Subject subject, Lease lease, boolean signed) {
    return key(head.generation, subject).u64(lease.host()).u8(signed ? 1 : 0).toBytes();
  }

  private boolean isPast(Subject subject, Lease lease) {
    long generation = head.generation;
    return last(generation, subject).notBy(lease.sender()).isPast(lease)
        || last(generation - 1, subject).notBy(lease.sender()).isPast(lease);
  }

  private Last last(long generation, Subject subject) {
    Last pending = generation == head.generation ? unwritten.get(subject) : null;
    if (pending != null) {
      return pending;
    }
    byte[] row = replica.store().get(key(generation, subject).toBytes());
    ByteReader in = row == null ? null : new ByteReader(row);
    return in == null ? Last.NONE : new Last(in.u64(), Mark.read(in), Mark.read(in));
  }

  private static ByteWriter key(long generation, Subject subject) {
    return Keyspace.UPDATE.key(ROWS).u64(generation).u8(subject.kind).sized(subject.name.wire());
  }
}
