package interisland.node.relay;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.store.Disk;
import interisland.base.store.DiskRoom;
import interisland.base.store.Reclaiming;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a relay's disk. While that is nearly full, it gives back the space of the packets that
 * have left, which would otherwise wait for more writes. The relay's loop owns it.
 */
public final class RelayDisk {
  private static final Logger LOG = LoggerFactory.getLogger(RelayDisk.class);
  private static final long MEASURE_MS = 250;

  /** A relay keeps no checkpoint, so a pass may use most of what is left. */
  private static final long FLOOR_BYTES = DiskRoom.LEAST_BYTES / 4;

  private final String name;
  private final Disk disk;
  private final Store store;
  private final Loop loop;
  private final Executor background;
  private final Alarms alarms;
  private DiskRoom room = DiskRoom.AMPLE;
  private boolean reclaiming;
  private long dueNanos;

  /** Call it on the loop. */
  public RelayDisk(
      String name, Disk disk, Store store, Loop loop, Executor background, Alarms alarms) {
    this.name = name;
    this.disk = disk;
    this.store = store;
    this.loop = loop;
    this.background = background;
    this.alarms = alarms;
    dueNanos = loop.nanos();
    measure();
    loop.repeat(MEASURE_MS, this::measure);
  }

  public DiskRoom room() {
    return room;
  }

  private void measure() {
    long free = disk.freeBytes();
    room = DiskRoom.of(free, DiskRoom.LEAST_AMPLE_BYTES);
    if (room == DiskRoom.AMPLE) {
      alarms.clear(AlarmKind.DISK_FULL, name);
      return;
    }
    alarms.raise(AlarmKind.DISK_FULL, name, "backlogs stay with their senders until there is room");
    if (!reclaiming && loop.nanos() - dueNanos >= 0 && free > FLOOR_BYTES) {
      reclaim();
    }
  }

  private void reclaim() {
    long start = loop.nanos();
    reclaiming = true;
    var _ =
        Reclaiming.start(
                store,
                disk,
                FLOOR_BYTES,
                background,
                task -> loop.schedule(Reclaiming.WATCH_MS, task))
            .whenCompleteAsync(
                (_, failure) -> {
                  LOG.debug("reclaimed space", failure);
                  dueNanos = Reclaiming.nextNanos(start, loop.nanos());
                  reclaiming = false;
                },
                loop);
  }
}
