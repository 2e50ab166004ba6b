package interisland.ticket;

import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The clients of this node that wait for an inbox to grow. The state loop owns it. */
final class InboxWatchers {
  static final int MAX_WATCHERS = 4096;

  /** The most calls that may wait on one inbox, so that one requester leaves room for others. */
  static final int MAX_PER_INBOX = 64;

  /** How often a wait is asked whether it is still wanted. No timer outlasts it by more. */
  private static final long STEP_MS = 1000;

  /** Stands for all inboxes together. */
  static final byte[] EVERY_INBOX = {};

  private static final ByteBuffer EVERY_KEY = ByteBuffer.wrap(EVERY_INBOX);

  private static final class Watcher {
    final CompletableFuture<Boolean> grew = new CompletableFuture<>();
  }

  private final Loop loop;
  private final Map<ByteBuffer, List<Watcher>> waiting = new LinkedHashMap<>();
  private int count;

  InboxWatchers(Loop loop) {
    this.loop = loop;
  }

  /**
   * Ends on the loop, between log entries: true if the inbox may have grown, false at the time, or
   * once it is no longer wanted.
   */
  CompletableFuture<Boolean> watch(byte[] inbox, long waitMs, BooleanSupplier wanted) {
    ByteBuffer key = ByteBuffer.wrap(inbox);
    if (count >= MAX_WATCHERS || waiting.getOrDefault(key, List.of()).size() >= MAX_PER_INBOX) {
      throw new Refusal(Refusal.Reason.TOO_MANY, "too many calls are waiting; try without wait_s");
    }
    Watcher watcher = new Watcher();
    waiting.computeIfAbsent(key, _ -> new ArrayList<>()).add(watcher);
    count++;
    endAt(loop.nanos() + TimeUnit.MILLISECONDS.toNanos(waitMs), key, watcher, wanted);
    return watcher.grew;
  }

  private void endAt(long deadline, ByteBuffer key, Watcher watcher, BooleanSupplier wanted) {
    long waitMs = Math.max(0, Math.ceilDiv(deadline - loop.nanos(), 1_000_000));
    loop.schedule(
        Math.min(waitMs, STEP_MS),
        () -> {
          List<Watcher> watchers = waiting.get(key);
          if (watchers == null || !watchers.contains(watcher)) {
            return;
          }
          if (waitMs > STEP_MS && wanted.getAsBoolean()) {
            endAt(deadline, key, watcher, wanted);
            return;
          }
          watchers.remove(watcher);
          count--;
          if (watchers.isEmpty()) {
            waiting.remove(key);
          }
          watcher.grew.complete(false);
        });
  }

  void delivered(byte[] inbox) {
    wake(ByteBuffer.wrap(inbox));
    wake(EVERY_KEY);
  }

  void wakeAll() {
    List.copyOf(waiting.keySet()).forEach(this::wake);
  }

  private void wake(ByteBuffer key) {
    List<Watcher> watchers = waiting.remove(key);
    if (watchers != null) {
      count -= watchers.size();
      loop.execute(() -> watchers.forEach(watcher -> watcher.grew.complete(true)));
    }
  }
}
