package interisland.origin.serial;

import static interisland.origin.serial.OwnSerials.serialOf;

import interisland.base.health.Refusal;
import interisland.base.time.AgreedTime;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.zone.Admission;
import interisland.zone.Behind;
import interisland.zone.Zone;
import interisland.zone.lookup.Overrides;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Makes up for a restore whose clock was slow, and which so took the ceilings for lower than they
 * were. The clock may be right by the resume, before any serial is shown. Ceilings and serials then
 * rise together, by the time that the island has not seen pass. It runs only in a command.
 *
 * @param now the ceilings' time, by the clock as it is
 * @param gapMs how far that is ahead of the time that the island has counted
 */
record SlowRestore(StateContext state, OwnSerials serials, long now, long gapMs) {
  /** The last argument gives each resolver's zone the serial that a function chooses. */
  static void pass(
      IslandState state,
      OwnSerials serials,
      IslandSerials island,
      Consumer<ToIntFunction<Zone>> outsideZones) {
    Long lead = island.leadOfBackup;
    if (lead == null) {
      return;
    }
    // Elapsed time moves in steps, so the command's own time would overstate the gap.
    long gapMs = state.timekeeper().offset() + lead - island.shift;
    long now = state.elapsed() + island.shift + gapMs;
    // The time between a restore and the gateways' start looks the same, and counts too.
    if (gapMs > AgreedTime.TOLERANCE_MS) {
      SlowRestore slow = new SlowRestore(state, serials, now, gapMs);
      slow.raiseAll(outsideZones);
      island.unknown = slow.withRaisedFloor(island.unknown);
      island.restoredAt = now;
      island.shift += gapMs;
      island.lead = lead;
    }
  }

  private void raiseAll(Consumer<ToIntFunction<Zone>> outsideZones) {
    List<Zone> zones =
        serials.ownZones().stream()
            .filter(this::isRenumbered)
            .sorted(Comparator.comparing(Zone::apex))
            .toList();
    zones.forEach(this::requireNewer);

    ApexSerials.forEach(
        state.store(),
        (apex, record) -> {
          if (record.line != null && record.line.floor() != Line.NO_FLOOR && !record.chosen) {
            record.line = withRaisedFloor(record.line);
            record.write(state.store(), apex);
          }
        });
    Map<Name, Integer> next = new HashMap<>();
    zones.forEach(zone -> next.put(zone.apex(), renumber(zone)));
    outsideZones.accept(zone -> next.getOrDefault(zone.apex(), serialOf(zone)));
  }

  /** Whether the zone is at a serial that the ceilings gave it, and that the island may change. */
  private boolean isRenumbered(Zone zone) {
    ApexSerials record = ApexSerials.read(state.store(), zone.apex());
    return !OwnSerials.isFollowed(zone)
        && !record.chosen
        && !record.movedAway
        && record.hold == null
        && !serials.isBelowFloor(zone);
  }

  private void requireNewer(Zone zone) {
    Restored restored = ApexSerials.read(state.store(), zone.apex()).restored;
    Restored.Reached backup = restored == null ? null : restored.backup();
    long risen = backup == null ? 0 : Integer.toUnsignedLong(serialOf(zone) - backup.serial());
    if (risen + steps() > Integer.MAX_VALUE) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("the clock has moved %,d days on since the restore, so no serial of %s is sure to be newer than all that were shown."
                  + " If the clock is wrong, set it. Otherwise restore a later backup, or this one with --leap")
              .formatted(Duration.ofMillis(gapMs).toDays(), zone.apex()));
    }
  }

  /** Gives the zone's next serial. A resolver's zone is left to take it. */
  private int renumber(Zone zone) {
    Name apex = zone.apex();
    int serial = serialOf(zone);
    ApexSerials record = ApexSerials.read(state.store(), apex);
    Line line = serials.lineOf(zone, record);
    long target = raised(line, line.height(serial));
    boolean signed = zone.whole() && Admission.isSigned(zone);
    record.line = signed ? line.withFloor(target) : line.countedFrom(target);
    record.hold = signed ? Hold.AWAITS_SIGNER : null;
    // The life that was lost may have given a secondary the serials that this one has had so far.
    Integer first = record.restored == null ? null : record.restored.first();
    record.noteReuse(first != null && serials.wasRestored(apex) ? first : serial, serial);
    record.write(state.store(), apex);

    int next = line.serial(target);
    if (signed) {
      state.zones().withhold(apex, Behind.SERIAL, true);
    } else if (zone.whole()) {
      serials.moveOn(apex, next);
    } else if (Overrides.areIn(zone)) {
      Overrides.advance(state.zones(), next);
    }
    return next;
  }

  private Line withRaisedFloor(Line line) {
    return line.withFloor(raised(line, line.floor()));
  }

  /** It stops just past the ceiling, as a restore does, so that the next restore passes it. */
  private long raised(Line line, long height) {
    return Math.max(height, Math.min(height + steps(), line.ceiling(now) + 1));
  }

  private long steps() {
    return Math.ceilDiv(gapMs, Line.MS_A_SERIAL);
  }
}
