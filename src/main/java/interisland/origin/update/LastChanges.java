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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * When clients last changed each zone and name, and last gave an order, so that the log can refuse
 * a change that another has overtaken since its {@link Lease} ended. A change counts even if it
 * altered nothing, as its client then relies on that.
 *
 * <p>An order, and an update with a stamp, are judged by orders and by whole zones. Any other
 * update is judged by its names, whoever changed them and by whatever path.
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
  private static final int BULK = 4;
  private static final int MANY_ZONES = 5;
  private static final int SMALL = 6;

  /** The sender of a row that counts against every other. */
  private static final long NOBODY = -1;

  /** Twice the usual fudge of a signature, in the clocks' tolerances of 30 s. */
  private static final int GENERATION_TOLERANCES = 20;

  /** A large update has up to this many of its zones noted. */
  private static final int FEW_ZONES = 16;

  /** Of more names than this, only those are looked up that small updates have changed. */
  private static final int FEW_NAMES = 32;

  /** The last change of something, its sender, and the last change by any other. */
  private record Last(long sender, Mark own, Mark others) {
    static final Last NONE = new Last(0, Mark.NONE, Mark.NONE);

    Mark notBy(long asker) {
      return asker == sender ? others : own;
    }
  }

  private record Subject(int kind, Name name) {
    static final Subject ORDERS = new Subject(ORDER, Name.ROOT);
    static final Subject ANY_ZONE = new Subject(MANY_ZONES, Name.ROOT);
    static final Subject BULKS = new Subject(BULK, Name.ROOT);
    static final Subject SMALLS = new Subject(SMALL, Name.ROOT);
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

  private final List<Name> unwrittenNames = new ArrayList<>();
  private volatile Head head = Head.NONE;
  private boolean headUnwritten;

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
      long position = heard.position() == 0 ? replica.peekPosition() : heard.position();
      end = new Mark(position, from.elapsed() + left, from.time() + left);
    } else if (heard.isStamp()) {
      end = new Mark(heard.position(), Long.MIN_VALUE, Long.MIN_VALUE);
    } else {
      end = new Mark(0, heard.elapsed(), heard.time());
    }
    return new Lease(
        sender.id(),
        sender.host(),
        now.elapsed(),
        end.position(),
        end.elapsed(),
        end.time(),
        heard.isStamp(),
        sender.tentative().getAsLong());
  }

  /** Whether the log shows that a lease has ended. */
  boolean hasEnded(Lease lease) {
    return new Mark(Long.MAX_VALUE, replica.elapsed(), replica.time())
        .after(current().latest)
        .isPast(lease);
  }

  /**
   * A client without a stamp may give up at any moment. So once its lease has ended, all counts
   * that the log took after it was proposed.
   */
  private Lease judged(Lease lease) {
    return !lease.stamped() && lease.position() != 0 && hasEnded(lease)
        ? lease.withoutGrace()
        : lease;
  }

  /**
   * Whether another has changed one of these zones past a call's lease. Any order counts too if the
   * call names no zone, or has a stamp and so can show that its client waits.
   */
  public boolean isOvertaken(Lease given, Collection<Name> zones) {
    Lease lease = judged(given);
    Head now = current();
    return now.latest.isPast(lease)
        && (now.forgotten.isPast(lease)
            || ((lease.stamped() || zones.isEmpty()) && isPast(Subject.ORDERS, lease))
            || isPast(Subject.ANY_ZONE, lease)
            || zones.stream().anyMatch(zone -> isPast(new Subject(ZONE, zone), lease)));
  }

  /** Refuses a call that {@link #isOvertaken(Lease, Collection) is overtaken}. */
  public void requireInTime(Lease lease, Collection<Name> zones) {
    if (isOvertaken(lease.stamped() && hasEnded(lease) ? lease.withoutGrace() : lease, zones)) {
      throw overtaken();
    }
  }

  /**
   * Refuses an update of these names that is overtaken. A host's signed updates are one sender's,
   * and {@link SigningOrder} keeps them in turn.
   */
  void requireInTime(Lease lease, Collection<Name> zones, Collection<Name> names) {
    if (lease.stamped()
        ? isOvertaken(lease, zones)
            || (hasEnded(lease) && hasChanged(lease.withoutGrace(), zones, names))
        : hasChanged(judged(lease), zones, names)) {
      throw overtaken();
    }
    requireUnchanged(lease, zones, names);
  }

  /** Refuses a {@linkplain Lease#tentative first try} whose names another has changed. */
  void requireUnchanged(Lease lease, Collection<Name> zones, Collection<Name> names) {
    if (lease.tentative() != 0
        && !names.isEmpty()
        && mayUndo(lease.endedAt(lease.tentative()), zones, names)) {
      throw overtaken();
    }
  }

  /**
   * Whether another has changed what a stamped call changes, at any time since its stamp. An order
   * has no names, and is judged by its zones.
   */
  public boolean mayUndo(Lease lease, Collection<Name> zones, Collection<Name> names) {
    Lease strict = lease.withoutGrace();
    return isOvertaken(strict, zones) && (names.isEmpty() || hasChanged(strict, zones, names));
  }

  private boolean hasChanged(Lease lease, Collection<Name> zones, Collection<Name> names) {
    Head now = current();
    if (!now.latest.isPast(lease) || names.isEmpty()) {
      return false;
    }
    return now.forgotten.isPast(lease)
        || hasChanged(now.generation, lease, zones, names)
        || (now.older.isPast(lease) && hasChanged(now.generation - 1, lease, zones, names));
  }

  private boolean hasChanged(
      long generation, Lease lease, Collection<Name> zones, Collection<Name> names) {
    Set<Name> suspects = new HashSet<>(names);
    if (names.size() > FEW_NAMES) {
      Set<Name> changed = new HashSet<>(rows(generation, Subject.SMALLS).among(names, lease));
      changed.addAll(unwrittenNames);
      suspects.retainAll(changed);
    }
    return Stream.concat(
                zones.stream().map(zone -> new Subject(ALL_NAMES, zone)),
                suspects.stream().map(name -> new Subject(NAME, name)))
            .anyMatch(subject -> hasChanged(key(generation, subject), lease))
        || !rows(generation, Subject.BULKS).among(names, lease).isEmpty();
  }

  /** A subject has a row for each host's signed updates, and one for its other changes. */
  private boolean hasChanged(ByteWriter subject, Lease lease) {
    boolean[] found = {false};
    replica
        .store()
        .scanPrefix(
            subject.toBytes(),
            (key, row) -> {
              ByteReader writer = new ByteReader(key);
              writer.skip(key.length - Long.BYTES - 1);
              long host = writer.u64();
              ByteReader in = new ByteReader(row);
              Mark mark = Mark.read(in);
              long sender = writer.u8() == 1 ? host : in.remaining() > 0 ? in.u64() : 0;
              found[0] = sender != lease.sender() && mark.isPast(lease);
              return !found[0];
            });
    return found[0];
  }

  /** Notes an order, which may change any name of the zones that it names. */
  public void ordered(Lease lease, Collection<Name> zones) {
    note(Subject.ORDERS, lease);
    for (Name zone : zones) {
      note(new Subject(ZONE, zone), lease);
      put(new Subject(ALL_NAMES, zone), lease, false);
    }
  }

  /** Notes a small update. */
  void updated(Lease lease, Collection<Name> zones, Collection<Name> names, boolean signed) {
    zones.forEach(zone -> note(new Subject(ZONE, zone), lease));
    names.forEach(name -> put(new Subject(NAME, name), lease, signed));
    unwrittenNames.addAll(names);
  }

  /**
   * Notes a large update, or with no zones a piece of one. One of many zones counts for all.
   *
   * @param age how long ago it reached its gateway. Its names are dated then, since updates that
   *     came later have waited for it, and it cannot be what their clients did next.
   */
  void updatedInBulk(Lease lease, Collection<Name> zones, Collection<Name> names, long age) {
    Mark now = advance(lease);
    if (zones.size() > FEW_ZONES) {
      note(Subject.ANY_ZONE, lease);
    } else {
      zones.forEach(zone -> note(new Subject(ZONE, zone), lease));
    }
    Mark given = new Mark(now.position(), now.elapsed() - age, now.time() - age);
    rows(head.generation, Subject.BULKS).add(lease.sender(), given, head.latest, names);
  }

  private ChangedNames rows(long generation, Subject kind) {
    return new ChangedNames(replica.store(), key(generation, kind).toBytes());
  }

  void finishEntry() {
    if (!headUnwritten) {
      return;
    }
    headUnwritten = false;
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
    if (!unwrittenNames.isEmpty()) {
      rows(now.generation, Subject.SMALLS).add(NOBODY, now.latest, now.latest, unwrittenNames);
      unwrittenNames.clear();
    }
    ByteWriter out = new ByteWriter().u64(now.epoch).u64(now.generation).u64(now.began);
    List.of(now.latest, now.older, now.forgotten).forEach(mark -> mark.write(out));
    replica.store().put(HEAD, out.toBytes());
  }

  void reload() {
    headUnwritten = false;
    unwritten.clear();
    unwrittenNames.clear();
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
    Mark mark = advance(lease);
    Last before = last(head.generation, subject);
    unwritten.put(
        subject, new Last(lease.sender(), mark.after(before.own), before.notBy(lease.sender())));
  }

  /** Makes this change the latest, in a new generation if one is due, and gives its mark. */
  private Mark advance(Lease lease) {
    long elapsed = replica.elapsed();
    long tolerance = replica.toleranceMs();
    Head now = head;
    if (now.epoch != replica.epoch() || now.latest.elapsed() > elapsed + 2 * tolerance) {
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
    headUnwritten = true;
    return mark;
  }

  private Mark markOf(Lease lease) {
    long agreed = replica.elapsed();
    long elapsed = Math.clamp(lease.at(), agreed, agreed + replica.toleranceMs());
    return new Mark(replica.position(), elapsed, replica.time());
  }

  private void put(Subject subject, Lease lease, boolean signed) {
    ByteWriter row = markOf(lease).write(new ByteWriter());
    replica
        .store()
        .put(
            key(head.generation, subject).u64(lease.host()).u8(signed ? 1 : 0).toBytes(),
            (signed ? row : row.u64(lease.sender())).toBytes());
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
