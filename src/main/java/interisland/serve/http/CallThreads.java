package interisland.serve.http;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Gives each call its thread. Virtual threads have one carrier a core and are never preempted, so a
 * few that compute for seconds would hold up all other calls. Orders and updates, which may, get
 * threads of the system. Any thread may use it.
 */
final class CallThreads implements AutoCloseable {
  /** For each kind, so that they leave the cores to the island's own work. The rest are virtual. */
  private static final int MOST = 16;

  private static final long KEPT_S = 10;

  private static final class Own extends Thread {
    Own(Runnable task) {
      super(task, "http-long");
      setDaemon(true);
    }
  }

  private final ExecutorService orders = pool();
  private final ExecutorService updates = pool();

  private static ExecutorService pool() {
    return new ThreadPoolExecutor(
        0,
        MOST,
        KEPT_S,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        Own::new,
        (task, _) -> startVirtual(task));
  }

  void start(Call call, Runnable task) {
    if (call.hasToken() && call.path().equals(UpdateRoutes.PATH)) {
      updates.execute(task);
    } else if (call.hasToken()
        && (call.path().startsWith(Router.ORDERS) || call.method().equals("POST"))) {
      orders.execute(task);
    } else {
      startVirtual(task);
    }
  }

  static void startVirtual(Runnable task) {
    Thread.ofVirtual().name("http").start(task);
  }

  /** Whether the present thread is one that all connections share. */
  static boolean isShared() {
    return !Thread.currentThread().isVirtual() && !(Thread.currentThread() instanceof Own);
  }

  @Override
  public void close() {
    orders.shutdown();
    updates.shutdown();
  }
}
