package interisland.origin.serial;

import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.ApexSerials.Ending;
import interisland.origin.serial.IslandSerials.Backups;
import interisland.origin.serial.Restored.Reached;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the ceilings of an island that has run without any, and takes over what it knew of its
 * serials. Nothing tells whether that island has backups, so it is taken to have some.
 */
public final class FirstCeilings {
  private final Store store;
  private final long now;

  /**
   * @param leap how far a zone that is added must leap, after the island's restores so far
   */
  public FirstCeilings(StateContext state, long leap) {
    store = state.store();
    now = state.elapsed();
    IslandSerials island = new IslandSerials();
    island.unknown = Line.through(0, leap + Line.ROOM, now).withFloor(leap);
    island.backups = Backups.UNBOUNDED;
    island.lead = now - state.time();
    island.restoredAt = leap > 0 ? now : null;
    island.write(store);
  }

  /** The apex has got to this serial, and the island's next must be at least this far on. */
  public void reached(Name apex, int serial, long leap) {
    Line line = Line.through(serial, Math.max(0, leap) + Line.ROOM, now);
    change(apex, record -> record.line = leap > 0 ? line.withFloor(leap) : line);
  }

  public void ended(
      Name apex, int serial, long sequence, byte @Nullable [] digest, @Nullable Long epoch) {
    change(apex, record -> record.ending = new Ending(serial, sequence, digest, epoch));
  }

  public void hold(Name apex, Hold hold) {
    change(apex, record -> record.hold = hold);
  }

  /** Notes that these serials have stood for other records too. */
  public void reused(Name apex, int from, int to) {
    change(apex, record -> record.noteReuse(from, to));
  }

  /** Notes that any of the apex's serials may have stood for other records. */
  public void sendWhole(Name apex) {
    change(apex, record -> record.sentWhole = true);
  }

  /** See {@link Restored}. {@code madeIn} is the epoch of the backup's serial. */
  public void restored(
      Name apex,
      long epoch,
      @Nullable Integer backup,
      @Nullable Long madeIn,
      @Nullable Integer first) {
    Reached reached = backup == null ? null : new Reached(backup, madeIn);
    change(apex, record -> record.restored = new Restored(epoch, reached, first));
  }

  private void change(Name apex, Consumer<ApexSerials> change) {
    ApexSerials record = ApexSerials.read(store, apex);
    change.accept(record);
    record.write(store, apex);
  }
}
