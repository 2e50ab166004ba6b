package interisland.origin.serial;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.ApexSerials.Ending;
import interisland.zone.Admission;
import interisland.zone.Behind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneLimit;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Overrides;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The serials of an island's own zones, as they begin, change and end. Every serial that the island
 * gives is newer than the last at its apex, and under the apex's ceiling. It keeps nothing in
 * memory, and the state loop owns it.
 */
public final class OwnSerials {
  private final StateContext state;
  private final Ledger ledger;
  private final Store store;

  public OwnSerials(StateContext state, Ledger ledger) {
    this.state = state;
    this.ledger = ledger;
    store = state.store();
  }

  public @Nullable Hold hold(Name apex) {
    return ApexSerials.read(store, apex).hold;
  }

  /** Whether a restore or a rebuilding of this epoch gave the zone its first serial. */
  public boolean wasRestored(Name apex) {
    Restored restored = ApexSerials.read(store, apex).restored;
    return restored != null && restored.epoch() == state.epoch() && restored.first() != null;
  }

  /** Whether a secondary that has this serial may have it with other records. */
  public boolean isReused(Name apex, int serial) {
    ApexSerials record = ApexSerials.read(store, apex);
    return record.sentWhole || (record.reused != null && record.reused.has(serial));
  }

  /** Takes the operator's word that every secondary has the zone's present history. */
  public void allowSteps(Name apex) {
    change(apex, record -> record.sentWhole = false);
  }

  /** The last serial at an apex that now has no zone, be it of an own zone or of a replica. */
  public OptionalInt lastSerial(Name apex) {
    return lastSerial(apex, ApexSerials.read(store, apex));
  }

  private OptionalInt lastSerial(Name apex, ApexSerials record) {
    LastShown shown = shownSince(apex, record);
    Ending ending = record.ending;
    OptionalInt here =
        shown != null
            ? OptionalInt.of(shown.serial())
            : ending != null ? OptionalInt.of(ending.serial()) : OptionalInt.empty();
    Integer inherited = record.inherited;
    if (inherited == null) {
      return here;
    }
    // What this island had may be so old that it looks newer. If so, it is above the ceiling.
    long ahead = Line.distance(inherited, here.orElse(inherited));
    Line line = requireNonNull(record.line);
    boolean later =
        ahead > 0
            && line.height(inherited) + ahead <= line.ceiling(IslandSerials.read(state).now(state));
    return later ? here : OptionalInt.of(inherited);
  }

  /** This island's epoch that made {@link #lastSerial}, if one is known to have. */
  @Nullable Long lastEpoch(Name apex, ApexSerials record) {
    return record.ending == null || record.inherited != null || shownSince(apex, record) != null
        ? null
        : record.ending.epoch();
  }

  private @Nullable LastShown shownSince(Name apex, ApexSerials record) {
    LastShown shown = lastShown(apex);
    return shown != null && (record.ending == null || !shown.origin().equals(state.island()))
        ? shown
        : null;
  }

  /**
   * The version last shown at the apex. That may be a replica which is still shown, as a local zone
   * is about to cover it.
   */
  private @Nullable LastShown lastShown(Name apex) {
    LastShown now = own(apex) == null ? LastShown.of(state.zones().snapshot().get(apex)) : null;
    return now != null ? now : LastShown.read(store, apex);
  }

  /** The line of an apex with no zone, unless another origin has numbered it since. */
  @Nullable Line lineOfVacant(Name apex, ApexSerials record) {
    LastShown shown = lastShown(apex);
    boolean left = record.movedAway || (shown != null && !shown.origin().equals(state.island()));
    return left && record.inherited == null ? null : record.line;
  }

  /** Whether these records are known not to be those that the apex last had. */
  public boolean differs(Zone built) {
    ApexSerials record = ApexSerials.read(store, built.apex());
    LastShown shown = shownSince(built.apex(), record);
    if (shown != null && shown.serial() == serialOf(built)) {
      return shown.differsFrom(Ledger.Copy.of(built).digest());
    }
    Ending ending = record.ending;
    return ending != null
        && ending.digest() != null
        && ending.serial() == serialOf(built)
        && !Arrays.equals(ending.digest(), Ledger.Copy.of(built).digest());
  }

  /**
   * How a new zone at the apex gets its first serial. Refuses if no serial is newer than all that
   * the apex may have shown (RFC 1982).
   */
  public Numbering numbering(Name apex) {
    ApexSerials record = ApexSerials.read(store, apex);
    OptionalInt last = lastSerial(apex, record);
    Line line = lineOfVacant(apex, record);
    if (record.unbounded && line != null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("no primary has confirmed %s since the restore, and no ceiling bounded its serials."
                  + " Use `zone add --keep-serial`, with a serial above the last that was served")
              .formatted(apex));
    }
    long leap =
        line == null || last.isEmpty()
            ? IslandSerials.read(state).unknown.floor() + new UnseenSerials(store).at(apex)
            : Math.max(0, line.floor() - line.height(last.getAsInt()) - 1);
    if (leap >= Integer.MAX_VALUE) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island's restores add up to half the range of serials, so no leap is safe for %s."
                  + " Use `zone add --keep-serial`, with a serial above the last that was served if it is not new."
                  + " For a resolver, then remove that zone")
              .formatted(apex));
    }
    return line == null || last.isEmpty()
        ? new Numbering(last, (int) leap)
        : new Numbering(OptionalInt.of(last.getAsInt() + (int) leap), 0);
  }

  /**
   * The sequence at which a new zone begins. It follows the last zone's, as other islands hold back
   * a sequence below one that they have shown.
   */
  public long firstSequence(Name apex) {
    Ending ending = ApexSerials.read(store, apex).ending;
    return ending == null ? 0 : ending.sequence() + 1;
  }

  /** Has the next zone at an apex begin no earlier than where another origin's ended. */
  public void inheritSequence(Name apex, long sequence) {
    change(apex, record -> record.inheritedSequence = sequence);
  }

  /** Has the next zone at an apex take up this head of its last stay, if it has those records. */
  public void expectBack(Name apex, Head head) {
    change(apex, record -> record.returning = head);
  }

  public long inheritedSequence(Name apex) {
    return ApexSerials.read(store, apex).inheritedSequence;
  }

  /** Whether the next zone at an apex goes on from another origin's. */
  public boolean isInherited(Name apex) {
    return ApexSerials.read(store, apex).inherited != null;
  }

  /** Adds a zone that the island numbers. Refuses one whose serial is above the apex's ceiling. */
  public void begin(Ledger.Copy copy, ZoneInfo info) {
    begin(copy, info, () -> {});
  }

  /**
   * Begins a zone that the island numbers, with a step that clears its place once the zone can no
   * longer be refused.
   */
  public void begin(Ledger.Copy copy, ZoneInfo info, Runnable clearPlace) {
    Name apex = copy.built().apex();
    Head former = ApexSerials.read(store, apex).formerHead(state.epoch(), copy.digest());
    long sequence = begin(apex, serialOf(copy.built()));
    clearPlace.run();
    if (former == null) {
      install(copy, info, sequence);
    } else {
      ledger.install(copy, info, former);
    }
  }

  /** Begins the serials of a zone that the caller installs. Gives its first sequence. */
  public long begin(Name apex, int serial) {
    ZoneLimit.STATED.requireRoom(state.zones().snapshot(), state.island(), apex);
    IslandSerials island = IslandSerials.read(state);
    long now = island.now(state);
    ApexSerials record = ApexSerials.read(store, apex);
    OptionalInt last = lastSerial(apex, record);
    Line line = lineOfVacant(apex, record);
    if (line == null || last.isEmpty()) {
      record.line = island.lineOfUnchanged(serial);
      record.sentWhole |= island.unknown.floor() > 0;
    } else {
      int from = Serials.isNewer(serial, last.getAsInt()) ? last.getAsInt() : serial;
      new SerialLimit(store, apex, line, null, island, now).admit(from, serial);
      long height = line.height(last.getAsInt()) + Line.distance(last.getAsInt(), serial);
      record.line = line.countedFrom(height);
      record.sentWhole |= height < line.floor();
    }
    record.release();
    last.ifPresent(shown -> record.noteReuse(serial, shown));
    return open(apex, record);
  }

  /** Adds a zone whose serials come from a primary. They have no ceiling. */
  public void beginFollowing(Ledger.Copy copy, ZoneInfo info) {
    Name apex = copy.built().apex();
    ZoneLimit.STATED.requireRoom(state.zones().snapshot(), state.island(), apex);
    ApexSerials record = ApexSerials.read(store, apex);
    if (lineOfVacant(apex, record) == null) {
      record.line = IslandSerials.read(state).unknown.above(serialOf(copy.built()));
    }
    record.sentWhole |= requireNonNull(record.line).floor() > 0;
    install(copy, info, open(apex, record));
  }

  private long open(Name apex, ApexSerials record) {
    long sequence =
        Math.max(
            record.inheritedSequence, record.ending == null ? 0 : record.ending.sequence() + 1);
    record.inheritedSequence = 0;
    record.inFolder = null;
    record.settle();
    record.ending = null;
    record.inherited = null;
    record.movedAway = false;
    record.leftInRound = null;
    record.returning = null;
    record.write(store, apex);
    return sequence;
  }

  private void install(Ledger.Copy copy, ZoneInfo info, long sequence) {
    ledger.install(copy, info, new Head(state.epoch(), sequence, new byte[0], copy.digest()));
  }

  /**
   * A zone that the island has numbered begins to follow a primary.
   *
   * @param again whether it may have done so in a life that was lost
   */
  public void follow(Zone zone, boolean again) {
    change(
        zone.apex(),
        record -> {
          record.line = lineOf(zone, record);
          record.hold = null;
          record.sentWhole |= again;
          record.numberedLast = !again;
        });
    if (again) {
      takeBackLeap(zone);
    }
  }

  /**
   * Undoes a leap past a replaced folder, if nobody has seen it, so that a primary may go on from
   * that folder's serial. The floor has the zone leap again if the island numbers it after all.
   */
  private void takeBackLeap(Zone zone) {
    ApexSerials record = ApexSerials.read(store, zone.apex());
    Integer known = record.inFolder;
    int serial = serialOf(zone);
    LastShown shown = LastShown.read(store, zone.apex());
    if (known != null
        && !zone.info().unsound()
        && serial == known + (int) Line.ROOM
        && (shown == null || shown.serial() != serial)) {
      Line line = requireNonNull(record.line);
      record.line = line.withFloor(line.reached(serial));
      record.write(store, zone.apex());
      install(Ledger.Copy.of(zone).withSerial(known - 1), zone.info(), zone.head().sequence() + 1);
    }
  }

  /**
   * Refuses a primary's first serials above the ceiling, if a backup may have the zone as one that
   * the island numbers. A restore from it would pass only the ceiling.
   */
  public void admitFromPrimary(Name apex, int serial) {
    ApexSerials record = ApexSerials.read(store, apex);
    Line line = record.numberedLast ? lineAt(apex, record) : null;
    if (line == null) {
      return;
    }
    IslandSerials island = IslandSerials.read(state);
    int last = serialAt(apex).orElse(serial);
    if (island.backups != IslandSerials.Backups.NONE && Serials.isNewer(serial, last)) {
      new SerialLimit(store, apex, line, null, island, island.now(state)).admit(last, serial);
    }
  }

  /** A primary, or the operator in its place, has said that a followed zone is current. */
  public void confirmed(Name apex) {
    ApexSerials record = ApexSerials.read(store, apex);
    if (record.unbounded || record.numberedLast || record.followedTo != null) {
      record.settle();
      record.write(store, apex);
    }
  }

  /** Whether nothing tells how far a primary took this zone in a life that was lost. */
  public boolean isUnbounded(Name apex) {
    return ApexSerials.read(store, apex).unbounded;
  }

  /**
   * The island numbers a followed zone from now on. After a restore the zone passes its ceiling,
   * since the life that was lost may have numbered it too. Refuses before it changes anything.
   *
   * @return whether the zone must be withheld, because only its signer can do that
   */
  public boolean stopFollowing(Zone zone) {
    Name apex = zone.apex();
    int serial = serialOf(zone);
    IslandSerials island = IslandSerials.read(state);
    ApexSerials record = ApexSerials.read(store, apex);
    Line line = lineOf(zone, record);
    long leap = line.reached(serial) - line.height(serial);
    if (leap > Integer.MAX_VALUE) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island's restores add up to half the range of serials, so no leap is safe for %s."
                  + " Save its records and give --drop. Then use `zone add --keep-serial`, with a serial above the last that was served")
              .formatted(apex));
    }
    if (leap == 0) {
      new SerialLimit(store, apex, line, null, island, island.now(state)).admit(serial, serial);
    }
    boolean waits = leap > 0 && Admission.isSigned(zone);
    record.line = line.countedFrom(line.height(serial));
    if (waits) {
      record.hold = Hold.AWAITS_SIGNER;
    } else {
      record.release();
      moveOn(apex, serial + (int) leap);
    }
    record.write(store, apex);
    return waits;
  }

  /** Gives a whole zone this serial, in a step that changes nothing else. */
  void moveOn(Name apex, int serial) {
    Draft draft = ledger.draft(apex);
    if (serial != Serials.of(draft.soa())) {
      draft.apply(new Delta(Serials.with(draft.soa(), serial), List.of(), List.of()));
      ledger.commit(draft);
    }
  }

  /** Removes an own zone. Its ceiling stays. */
  public void end(Zone zone) {
    noteEnd(zone);
    ledger.remove(zone.apex());
  }

  /**
   * Puts a primary's copy in a followed zone's place, with a new history. The apex is never empty,
   * so it keeps whatever a removal would end, such as being local.
   */
  public void replaceFollowed(Zone old, Ledger.Copy copy, ZoneInfo info) {
    noteEnd(old);
    beginFollowing(copy, info);
  }

  private void noteEnd(Zone zone) {
    change(
        zone.apex(),
        record -> {
          // The line of an island that was formed again says nothing of its earlier life.
          record.line = record.hold == Hold.FORMED_AGAIN ? null : lineOf(zone, record);
          record.hold = null;
          record.numberedLast |= !isFollowed(zone);
          Head head = zone.head();
          record.ending = new Ending(serialOf(zone), head.sequence(), head.digest(), head.epoch());
        });
  }

  /** The apexes of the zones that this island once had. */
  public List<Name> removed() {
    List<Name> apexes = new ArrayList<>();
    ApexSerials.forEach(
        store,
        (apex, record) -> {
          if (record.ending != null) {
            apexes.add(apex);
          }
        });
    return apexes;
  }

  /** Whether {@link #removed} has this apex. */
  public boolean wasRemoved(Name apex) {
    return ApexSerials.read(store, apex).ending != null;
  }

  /**
   * The ceiling to give the next origin of an own zone, or of one that was removed. It changes
   * nothing.
   */
  public Ceiling handOver(Name apex) {
    IslandSerials island = IslandSerials.read(state);
    ApexSerials record = ApexSerials.read(store, apex);
    int serial = serialAt(apex).orElseThrow();
    Line line = lineAt(apex, record);
    if (line == null) {
      serial += (int) new UnseenSerials(store).at(apex);
      line = island.unknown.above(serial);
    }
    long last =
        Math.max(line.height(serial), line.floor() - 1) + (record.unbounded ? Leaps.REBUILT : 0);
    long now = island.now(state);
    // A reset under a fast clock leaves a date in the future, which would take room away.
    long at = Math.min(now - island.lead, state.time());
    // A primary's serial may be above the ceiling.
    return new Ceiling(line.serial(last), Math.max(0, line.ceiling(now) - last), at);
  }

  /** Whether a life that was lost may have numbered this own zone further. */
  public boolean isBelowFloor(Zone zone) {
    Line line = ApexSerials.read(store, zone.apex()).line;
    return line != null && !isFollowed(zone) && line.height(serialOf(zone)) < line.floor();
  }

  /** Notes that another island may number an own zone from now on, or that none has after all. */
  public static void setMovedAway(StateContext state, Name apex, boolean moved) {
    Store store = state.store();
    ApexSerials record = ApexSerials.read(store, apex);
    record.leftInRound = moved ? IslandSerials.read(state).round : null;
    record.movedAway = moved;
    record.inherited = moved ? record.inherited : null;
    record.write(store, apex);
  }

  /**
   * This island is the next origin at an apex. If it was ever restored, it may have had the zone in
   * the life that was lost, so the zone is to begin above the ceiling as it stood at that restore.
   */
  public void takeOver(Name apex, Ceiling ceiling) {
    change(
        apex,
        record -> {
          record.line = underFormerCeiling(apex, record, inheritedLine(ceiling));
          record.inherited = ceiling.serial();
          record.unbounded = false;
        });
  }

  /**
   * As {@link #takeOver}, for a zone that this island already numbers. If its serial is too low it
   * moves on, or is withheld until its signer has moved it.
   */
  public void takeOverLate(Zone zone, Ceiling ceiling) {
    Line line = inheritedLine(ceiling);
    long height = line.height(serialOf(zone));
    long target = Math.max(1, line.floor());
    if (height >= target || hold(zone.apex()) == Hold.FORMED_AGAIN) {
      return;
    }
    boolean signed = Admission.isSigned(zone);
    change(
        zone.apex(),
        record -> {
          record.line =
              signed ? line.withFloor(target) : line.withFloor(Line.NO_FLOOR).countedFrom(target);
          record.hold = signed ? Hold.AWAITS_SIGNER : null;
        });
    state.zones().withhold(zone.apex(), Behind.SERIAL, signed);
    while (!signed && height < target) {
      height = Math.min(target, height + Integer.MAX_VALUE);
      moveOn(zone.apex(), line.serial(height));
    }
  }

  /**
   * Moves a zone past the serials that a removed island may have given it, if it began before that
   * was known. A secondary that has one of those is sent the whole zone.
   */
  public void passUnseen(Zone zone, long leap) {
    int serial = serialOf(zone);
    int last = serial + (int) leap - 1;
    change(zone.apex(), record -> record.noteReuse(serial - (int) Leaps.REBUILT, last));
    takeOverLate(zone, new Ceiling(last, Line.ROOM, state.time()));
  }

  /**
   * Another island may have raised the ceiling while the zone was away. A backup from before the
   * move knows nothing of that, so the ceiling that it knows goes on binding.
   */
  private Line underFormerCeiling(Name apex, ApexSerials record, Line inherited) {
    IslandSerials island = IslandSerials.read(state);
    Zone zone = own(apex);
    Line former = zone != null ? lineOf(zone, record) : record.line;
    // Version 0.6 did not note when a zone left.
    boolean mayBeInBackup =
        record.leftInRound == null ? record.movedAway : island.settled <= record.leftInRound;
    if (former == null || !mayBeInBackup || island.backups == IslandSerials.Backups.NONE) {
      return inherited;
    }
    long now = island.now(state);
    long limit = inherited.height(former.pin()) + former.limit(now, island.settled);
    return limit >= inherited.ceiling(now)
        ? inherited
        : Line.through(inherited.pin(), limit, now).withFloor(inherited.floor());
  }

  private Line inheritedLine(Ceiling ceiling) {
    IslandSerials island = IslandSerials.read(state);
    Line line = Line.through(ceiling.serial(), ceiling.room(), ceiling.at() + island.lead);
    Long restoredAt = island.restoredAt;
    return restoredAt == null ? line : line.withFloor(line.ceiling(restoredAt) + 1);
  }

  /**
   * Moves another origin's ceiling up to the last serial here, if that is later. It is for an apex
   * that has had a local zone, whose serials that origin never knew.
   */
  public Ceiling pastLocal(Name apex, Ceiling ceiling) {
    int here = serialAt(apex).orElse(ceiling.serial());
    return Serials.isNewer(here, ceiling.serial())
        ? new Ceiling(here, ceiling.room(), ceiling.at())
        : ceiling;
  }

  /** The line of an apex, with an own zone or without. */
  @Nullable Line lineAt(Name apex, ApexSerials record) {
    Zone zone = own(apex);
    return zone != null ? lineOf(zone, record) : lineOfVacant(apex, record);
  }

  /** The serial of the own zone at an apex, or else {@link #lastSerial}. */
  OptionalInt serialAt(Name apex) {
    Zone zone = own(apex);
    return zone != null ? OptionalInt.of(serialOf(zone)) : lastSerial(apex);
  }

  Line lineOf(Zone zone, ApexSerials record) {
    return record.line != null
        ? record.line
        : IslandSerials.read(state).lineOfUnchanged(serialOf(zone));
  }

  /** The zone at an apex, if it has a serial and that comes from this island or its primary. */
  @Nullable Zone own(Name apex) {
    Zone zone = state.zones().snapshot().get(apex);
    return zone != null && isOwn(zone) ? zone : null;
  }

  /** Every zone that {@link #own} gives. */
  List<Zone> ownZones() {
    return state.zones().snapshot().all().stream().filter(this::isOwn).toList();
  }

  private boolean isOwn(Zone zone) {
    return zone.soa() != null
        && (zone.info().origin().equals(state.island()) || Overrides.areIn(zone));
  }

  /** Whether a primary has yet to confirm this own zone since a restore. */
  public static boolean awaitsPrimary(Zone zone) {
    return isFollowed(zone) && zone.info().behind();
  }

  /** Whether an own zone's serials come from a primary. */
  public static boolean isFollowed(Zone zone) {
    return zone.whole() && zone.info().confirmedAt() != ZoneInfo.WITH_ORIGIN;
  }

  void change(Name apex, Consumer<ApexSerials> change) {
    ApexSerials record = ApexSerials.read(store, apex);
    change.accept(record);
    record.write(store, apex);
  }

  static int serialOf(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
