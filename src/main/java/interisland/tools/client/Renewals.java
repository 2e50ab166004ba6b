package interisland.tools.client;

import interisland.serve.http.Stamps;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Shows a gateway that one call's client still waits, by trading each stamp for the next. If the
 * call is given up, this waits until the last stamp has run out. So whatever the user does next
 * cannot be undone by the call. See {@link Stamps}.
 */
final class Renewals implements AutoCloseable {
  /** A change in a busy place waits for two renewals. */
  private static final long PAUSE_MS = 100;

  /**
   * @param header what shows it to a gateway
   * @param endNanos by when it has run out
   */
  record Stamp(String header, long endNanos) {
    static Stamp of(String text, long askedAtNanos) {
      long now = System.nanoTime();
      long tookMs = (now - askedAtNanos) / 1_000_000;
      return new Stamp(text + ", " + tookMs, now + Stamps.patienceMs(tookMs) * 1_000_000);
    }
  }

  interface Trade {
    Stamp next(Stamp last) throws IOException;
  }

  private final CountDownLatch ended = new CountDownLatch(1);
  private final Runnable breakOff;
  private final Thread onExit = new Thread(this::giveUp, "giving-up");
  private long endNanos;

  /** {@code breakOff} closes the call's connection, and may block. */
  Renewals(Stamp first, Trade trade, Runnable breakOff) {
    this.breakOff = breakOff;
    endNanos = first.endNanos;
    Thread.ofPlatform().name("renewals").daemon().start(() -> renew(first, trade));
    unlessExiting(() -> Runtime.getRuntime().addShutdownHook(onExit));
  }

  private void renew(Stamp first, Trade trade) {
    try {
      for (Stamp last = first; !ended.await(PAUSE_MS, TimeUnit.MILLISECONDS) && mayShow(last); ) {
        try {
          last = trade.next(last);
        } catch (IOException _) {
          // The call itself says what is wrong, and the next try may get through.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean mayShow(Stamp stamp) {
    if (stamp.endNanos - endNanos > 0) {
      endNanos = stamp.endNanos;
    }
    return ended.getCount() > 0;
  }

  /** For a call whose outcome is not known. */
  void giveUp() {
    long end;
    synchronized (this) {
      ended.countDown();
      end = endNanos;
    }
    Thread.ofPlatform().name("break-off").daemon().start(breakOff);
    try {
      TimeUnit.NANOSECONDS.sleep(end - System.nanoTime());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    ended.countDown();
    unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(onExit));
  }

  private static void unlessExiting(Runnable change) {
    try {
      change.run();
    } catch (IllegalStateException _) {
      // The hooks have been started.
    }
  }
}
