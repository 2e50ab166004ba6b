package interisland.ticket;

import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The clients of this node that wait for an inbox to grow. The state loop owns it. */
final class InboxWatchers {
  static final int MAX_WATCHERS = 4096;

  /** So that one requester cannot use up the node's. */
  static final int MAX_PER_INBOX = 64;

  private static final class Watcher {
    final CompletableFuture<Boolean> grew = new CompletableFuture<>();
  }

  private final Loop loop;
  private final Map<ByteBuffer, List<Watcher>> waiting = new LinkedHashMap<>();
  private int count;

  InboxWatchers(Loop loop) {
    this.loop = loop;
  }

  /** Ends on the loop, between log entries: true if the inbox may have grown, false at the time. */
  CompletableFuture<Boolean> watch(byte[] inbox, long waitMs) {
    ByteBuffer key = ByteBuffer.wrap(inbox);
    if (count >= MAX_WATCHERS || waiting.getOrDefault(key, List.of()).size() >= MAX_PER_INBOX) {
      throw new Refusal(Refusal.Reason.TOO_MANY, "too many calls are waiting; try without wait_s");
    }
    Watcher watcher = new Watcher();
    waiting.computeIfAbsent(key, _ -> new ArrayList<>()).add(watcher);
    count++;
    loop.schedule(
        waitMs,
        () -> {
          List<Watcher> watchers = waiting.get(key);
          if (watchers != null && watchers.remove(watcher)) {
            count--;
            if (watchers.isEmpty()) {
              waiting.remove(key);
            }
            watcher.grew.complete(false);
          }
        });
    return watcher.grew;
  }

  void delivered(byte[] inbox) {
    wake(ByteBuffer.wrap(inbox));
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
