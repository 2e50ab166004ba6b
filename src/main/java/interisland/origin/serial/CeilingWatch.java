package interisland.origin.serial;

import interisland.base.health.AlarmKind;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.origin.serial.IslandSerials.Backups;
import interisland.zone.Zone;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's part in keeping ceilings: it answers roll calls, and looks for a ceiling that is
 * too near its serial or too far from it. An island with no backup then resets them, and any other
 * raises an alarm. It changes no state itself. The state loop owns it.
 */
public final class CeilingWatch {
  /**
   * A ceiling with less room is too near. This much lasts 40 minutes at 20,000 updates a second.
   */
  static final long LEAST_ROOM = Line.ROOM / 2;

  /**
   * A ceiling with more room is too far: in two years it is half the range of serials ahead, which
   * no restore can pass.
   */
  private static final long MOST_ROOM = 1_500_000_000;

  private static final AlarmKind ALARM = AlarmKind.SERIAL_CEILING;
  private static final long LOOK_MS = 1000;
  private static final int RECORDS_A_LOOK = 512;

  /** Time for a jump to use the room that was made for it, and for members to answer. */
  private static final int PATIENT_LOOKS = 20;

  /** Time for the largest backup. */
  private static final int BACKUP_LOOKS = 3600;

  private record Trouble(String cause, boolean urgent) {}

  private final Ceilings ceilings;
  private final IslandState state;
  private final String node;
  private byte[] cursor = ApexSerials.TABLE;

  /** The trouble that the present pass over the records has found so far. */
  private @Nullable Trouble found;

  private @Nullable Trouble reported;
  private int troubledLooks;
  private int pendingLooks;
  private long settled = -1;
  private boolean proposing;

  public CeilingWatch(Ceilings ceilings, String node) {
    this.ceilings = ceilings;
    this.node = node;
    state = ceilings.state();
  }

  /** Call it once the node has joined its island. */
  public void start() {
    ceilings.onChange(() -> state.loop().execute(this::changed));
    state.loop().repeat(LOOK_MS, this::look);
    look();
  }

  private void changed() {
    IslandSerials island = IslandSerials.read(state);
    answer(island);
    if (island.settled != settled) {
      look();
    }
  }

  private void answer(IslandSerials island) {
    if (island.present.getOrDefault(node, 0L) < island.round && ceilings.members().contains(node)) {
      propose(new CeilingCommand.Present(node, island.round));
    }
  }

  private void look() {
    IslandSerials island = IslandSerials.read(state);
    answer(island);
    if (island.settled != settled) {
      settled = island.settled;
      cursor = ApexSerials.TABLE;
      found = null;
      reported = null;
      troubledLooks = 0;
    }
    readOn(island);
    troubledLooks = reported == null ? 0 : troubledLooks + 1;
    pendingLooks = island.pending == null ? 0 : pendingLooks + 1;
    if (state.leads()) {
      lead(island);
    }
    String cause = cause(island);
    if (cause == null) {
      state.alarms().clear(ALARM, state.island());
    } else {
      state.alarms().raise(ALARM, state.island(), cause);
    }
  }

  private void lead(IslandSerials island) {
    if (island.backups == Backups.UNBOUNDED) {
      // From here on the ceilings are kept, so a copy of this state may go by them.
      propose(new CeilingCommand.BackingUp());
    } else if (island.backups == Backups.NONE
        && reported != null
        && (island.pending == null || ceilings.absent(island.pending).isEmpty())
        && (reported.urgent || troubledLooks > PATIENT_LOOKS)) {
      propose(new CeilingCommand.Renew());
    }
  }

  private void readOn(IslandSerials island) {
    long now = island.now(state);
    Page page = Page.read(state.store(), cursor, Store.after(ApexSerials.TABLE), RECORDS_A_LOOK);
    for (Page.Row row : page.rows()) {
      Name apex = ApexSerials.apexOf(row);
      Zone zone = found == null ? ceilings.serials().own(apex) : null;
      Line line = zone == null ? null : ApexSerials.decode(row.value()).line;
      if (zone != null && line != null && !OwnSerials.isFollowed(zone)) {
        found = judge(apex.toString(), line, line.reached(OwnSerials.serialOf(zone)), island, now);
      }
    }
    byte[] next = page.next();
    if (next == null && found == null) {
      found = judge("a new zone", island.unknown, island.unknown.floor(), island, now);
    }
    if (next == null || found != null) {
      reported = found;
      found = null;
      next = ApexSerials.TABLE;
    }
    cursor = next;
  }

  private static @Nullable Trouble judge(
      String zone, Line line, long height, IslandSerials island, long now) {
    long room = line.limit(now, island.settled) - height;
    if (room < LEAST_ROOM) {
      return new Trouble(
          "%s has room for %,d more serials, and gains 10 a second. Changes past that are refused"
              .formatted(zone, Math.max(0, room)),
          true);
    }
    return line.ceiling(now) - height > MOST_ROOM
        ? new Trouble(
            "the ceiling of %s is so far above its serial that in two years a restore could not pass it"
                .formatted(zone),
            false)
        : null;
  }

  private @Nullable String cause(IslandSerials island) {
    String order = "`interisland backup FILE --supersede`, which declares earlier backups void";
    if (island.backups != Backups.NONE) {
      return reported != null
          ? reported.cause + ". Run " + order
          : pendingLooks > BACKUP_LOOKS && island.awaitsBackup
              ? "a backup with --supersede did not finish. Again run " + order
              : null;
    }
    return reported != null && island.pending != null && pendingLooks > PATIENT_LOOKS
        ? "%s. The island resets its ceilings once every gateway runs, and waits for %s"
            .formatted(reported.cause, String.join(", ", ceilings.absent(island.pending)))
        : null;
  }

  private void propose(CeilingCommand command) {
    if (proposing) {
      return;
    }
    proposing = true;
    var _ =
        state
            .propose(command)
            .whenCompleteAsync(
                (_, failure) -> {
                  proposing = false;
                  if (failure == null) {
                    changed();
                  }
                },
                state.loop());
  }
}
