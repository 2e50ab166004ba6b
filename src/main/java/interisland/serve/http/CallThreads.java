package interisland.serve.http;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.util.IO;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each call its thread. Virtual threads have one carrier a core and are never preempted, so a
 * few that compute for seconds would hold up all other calls. Orders and updates, which may, get
 * threads of the system. Any thread may use it.
 */
final class CallThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CallThreads.class);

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

  void start(Call call, AutoCloseable connection, Runnable serve) {
    Runnable task = () -> runOrClose(serve, connection);
    if (call.hasToken() && call.path().equals(UpdateRoutes.PATH)) {
      updates.execute(task);
    } else if (call.hasToken()
        && (call.path().startsWith(Router.ORDERS) || call.method().equals("POST"))) {
      orders.execute(task);
    } else {
      startVirtual(task);
    }
  }

  /** Jetty's tasks that read or write a connection can be closed, which closes that. */
  static void startVirtual(Runnable task) {
    startVirtual(task, task instanceof AutoCloseable connection ? connection : null);
  }

  static void startVirtual(Runnable task, @Nullable AutoCloseable connection) {
    Thread.ofVirtual().name("http").start(() -> runOrClose(task, connection));
  }

  /**
   * An exception ends only the task's connection. If it left the thread, the process would halt.
   */
  static void runOrClose(Runnable task, @Nullable AutoCloseable connection) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.error("an HTTP connection failed", e);
      IO.close(connection);
    }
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
