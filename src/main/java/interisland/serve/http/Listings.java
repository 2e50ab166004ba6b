package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Has one route's calls take turns. A listing grows with the island's state, and its size is known
 * only once it is made. So few are made at a time, and a turn ends when the reply has been charged
 * to its call as bytes. Any thread may use it.
 */
final class Listings implements Router.Handler {
  static final int AT_ONCE = (int) Math.max(2, HeapBudget.PROCESS.heapBytes() >> 28);

  private final Router.Handler handler;
  private final Semaphore withToken = new Semaphore(AT_ONCE, true);
  private final Semaphore withoutToken = new Semaphore(AT_ONCE, true);

  Listings(Router.Handler handler) {
    this.handler = handler;
  }

  @Override
  public void handle(Call call) throws IOException {
    Semaphore turns = call.hasToken() ? withToken : withoutToken;
    try {
      if (!turns.tryAcquire(Call.PATIENCE.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new Refusal(
            Refusal.Reason.TOO_MANY,
            "too many calls of " + call.path() + " are under way; try again, with fewer at once");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the call was cut off");
    }
    call.reply.beginTurn(turns::release);
    try {
      handler.handle(call);
    } finally {
      call.reply.endTurn();
    }
  }
}
