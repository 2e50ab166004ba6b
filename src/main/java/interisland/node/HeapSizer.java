package interisland.node;

import java.time.Duration;

/**
 * Gives the heap room for about three seconds of allocation, so that a busy node pauses seldom, and
 * takes the room back as the work ebbs. G1 has no such setting: it resizes only after marking, by
 * the share of the heap that is free, and under steady work it adds regions without ever marking.
 */
public final class HeapSizer {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int ROOM_TICKS = 3;
  private static final int CALM_TICKS = 30;
  private static final int PACKING_TICKS = 12;
  private static final int QUIET_TICKS = 300;
  private static final long BUSY_BYTES_A_TICK = 3 << 20;
  private static final long MOST_ROOM_BYTES = 56 << 20;
  private static final long LEAST_BUSY_ROOM_BYTES = 16 << 20;
  private static final long MOST_QUIET_ROOM_BYTES = 4 << 20;
  private static final long LEAST_QUIET_ROOM_BYTES = 2 << 20;
  private static final long QUIET_SLACK_BYTES = 8 << 20;
  private static final int LEAST_QUIET_FREE_PERCENT = 15;
  private static final int LEAST_FREE_PERCENT = 25;
  private static final int MOST_FREE_PERCENT = 80;

  private final Heap heap;
  private long allocated;
  private long bytesATick;
  private long ticks;
  private long busyUntilTick = CALM_TICKS;
  private long resizedTick;
  private long resizedTo;
  private long resizedHeld;
  private long packedAtAllocated;
  private long resizedFor = MOST_ROOM_BYTES;

  HeapSizer(Heap heap) {
    this.heap = heap;
  }

  /** Starts the thread that does it, for the life of the process. */
  public static void start() {
    if (Boolean.getBoolean("trial.noSizer")) {
      return;
    }
    Thread.ofPlatform().name("heap-sizer").daemon().start(HeapSizer::run);
  }

  private static void run() {
    try {
      HeapSizer sizer = new HeapSizer(new G1Heap());
      while (true) {
        sizer.tick();
        Thread.sleep(TICK);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void tick() {
    ticks++;
    long before = allocated;
    allocated = heap.allocated();
    bytesATick += (allocated - before - bytesATick) / 2;
    if (bytesATick > BUSY_BYTES_A_TICK) {
      busyUntilTick = ticks + CALM_TICKS;
    }
    long quietTicks = ticks - busyUntilTick;
    long room =
        quietTicks < 0
            ? Math.clamp(bytesATick * ROOM_TICKS, LEAST_BUSY_ROOM_BYTES, MOST_ROOM_BYTES)
            : Math.clamp(bytesATick * ROOM_TICKS, LEAST_QUIET_ROOM_BYTES, MOST_QUIET_ROOM_BYTES);
    int least = quietTicks < 0 ? LEAST_FREE_PERCENT : LEAST_QUIET_FREE_PERCENT;
    int percent = Math.clamp(100 * room / (room + heap.held()), least, MOST_FREE_PERCENT);
    heap.keepFree(percent);
    if (quietTicks < 0
        ? isResizeDue(room, percent)
        : quietTicks == 0 || quietTicks % QUIET_TICKS == PACKING_TICKS || hasSlack()) {
      heap.mark();
      resizedTick = ticks;
      resizedTo = heap.size();
      resizedHeld = heap.held();
      resizedFor = room;
      packedAtAllocated = allocated + 2 * Math.min(resizedTo - resizedHeld, MOST_ROOM_BYTES);
    } else if (quietTicks >= 0 && quietTicks < PACKING_TICKS) {
      // Half-empty regions are packed only by the young collections that follow marking.
      heap.waste(Math.min(heap.size() / 2, MOST_ROOM_BYTES));
    }
  }

  /** G1 may triple a small heap after the pauses of packing, or finish packing it only later. */
  private boolean hasSlack() {
    return ticks - resizedTick > PACKING_TICKS
        && heap.size() > heap.held() * 4 / 3 + QUIET_SLACK_BYTES
        && heap.size() - heap.held() > resizedTo - resizedHeld + LEAST_QUIET_ROOM_BYTES;
  }

  /**
   * Marking is put off if it would leave the heap as the last did, or abandon the packing that the
   * last planned, which takes two young collections, for a small gain.
   */
  private boolean isResizeDue(long room, int percent) {
    long size = heap.size();
    long wanted = heap.held() * 100 / (100 - percent);
    boolean misfit = size > wanted + Math.max(wanted / 8, room / 3) || size < wanted - room / 2;
    boolean changed =
        Math.abs(room - resizedFor) > room / 4
            || Math.abs(size - resizedTo) > room / 4
            || heap.held() < resizedHeld - room / 8;
    long since = ticks - resizedTick;
    boolean packed = allocated >= packedAtAllocated || since >= PACKING_TICKS;
    return (misfit && changed && (packed || room <= resizedFor / 2))
        || (since >= CALM_TICKS && heap.held() > 2 * MOST_ROOM_BYTES);
  }
}
