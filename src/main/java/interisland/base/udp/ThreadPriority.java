package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to run a thread that clients wait for ahead of those that compile, compact or save.
 * From Linux 6.12, a waking thread preempts one whose slice is longer.
 */
public enum ThreadPriority {
  /** For a thread that every lookup waits for. */
  LOOKUPS(-10, 300_000),

  /** For a thread that tickets and updates wait for. */
  WRITES(-5, 1_000_000),

  /** What a thread has unless it asks, with Linux's own slice. */
  ORDINARY(0, 0),

  /** For a thread that should take little but what lookups leave. */
  SPARE(7, 0);

  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

  // struct sched_attr
  private static final int ATTRIBUTE_BYTES = 48;
  private static final long FLAGS = 8;
  private static final long NICENESS = 16;
  private static final long RUNTIME = 24;

  /** A thread that this one starts is an ordinary one. */
  private static final long RESET_ON_FORK = 1;

  /** The C library wraps sched_setattr only from glibc 2.41. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  private final int nice;
  private final long sliceNanos;

  ThreadPriority(int nice, long sliceNanos) {
    this.nice = nice;
    this.sliceNanos = sliceNanos;
  }

  /**
   * For the calling thread. One that may not have the niceness still gets the slice.
   *
   * @return whether it has the niceness
   */
  public boolean claim() {
    return grant(Linux.THIS_THREAD);
  }

  /** Gives this priority to the thread that Linux knows by this number. */
  boolean grant(int thread) {
    boolean granted = set(thread, nice);
    if (!granted) {
      set(thread, 0);
    }
    return granted;
  }

  boolean isOf(OwnThread thread) {
    return thread.niceness() == nice;
  }

  private boolean set(int thread, int niceness) {
    Long callNumber = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (callNumber == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
      attributes.set(JAVA_LONG, FLAGS, RESET_ON_FORK);
      attributes.set(JAVA_INT, NICENESS, niceness);
      attributes.set(JAVA_LONG, RUNTIME, sliceNanos);
      Linux.call("syscall", callNumber, thread, attributes.address(), 0L);
      return true;
    } catch (IOException e) {
      LOG.debug("cannot have niceness {}: {}", niceness, e.getMessage());
      return false;
    }
  }
}
