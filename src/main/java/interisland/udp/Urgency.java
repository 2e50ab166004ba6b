package interisland.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Linux to run a thread that clients wait for ahead of those that drain, compile or save. */
public final class Urgency {
  /** For a thread that works for milliseconds on end. It is under half of Linux's own. */
  public static final long LONG_SLICE = 1_000_000;

  /** For a thread that only passes a request on, and so should not wait for one that works. */
  public static final long SHORT_SLICE = 300_000;

  private static final long USUAL_SLICE = 0;
  private static final Logger LOG = LoggerFactory.getLogger(Urgency.class);

  /** Three times an ordinary thread's share. More would starve the compiler of a cold node. */
  private static final int NICE = -5;

  /** Three times that again. */
  private static final int NICE_MOST = -12;

  private static final int NICE_UTMOST = -20;

  // struct sched_attr
  private static final int ATTRIBUTE_BYTES = 48;
  private static final long FLAGS = 8;
  private static final long NICENESS = 16;
  private static final long RUNTIME = 24;

  /** A thread that this one starts is an ordinary one. */
  private static final long RESET_ON_FORK = 1;

  /** The C library wraps sched_setattr only from glibc 2.41. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  private Urgency() {}

  /**
   * For the calling thread. A refusal costs only speed.
   *
   * @param sliceNanos from Linux 6.12, a waking thread preempts one whose slice is longer
   */
  public static void claim(long sliceNanos) {
    grant(Linux.THIS_THREAD, NICE, sliceNanos);
  }

  public static void claimAt(int nice, long sliceNanos) {
    grant(Linux.THIS_THREAD, nice, sliceNanos);
  }

  /** As {@link #claim}, for a thread that even the other urgent ones wait for. */
  public static void claimMost(long sliceNanos) {
    grant(Linux.THIS_THREAD, NICE_MOST, sliceNanos);
  }

  /** For one thread, which calls it: the most urgency while given true, and otherwise the usual. */
  public static Consumer<Boolean> gear() {
    AtomicBoolean engaged = new AtomicBoolean();
    return most -> {
      if (engaged.getAndSet(most) != most) {
        grant(Linux.THIS_THREAD, most ? NICE_MOST : NICE, LONG_SLICE);
      }
    };
  }

  /**
   * For the calling thread, all that Linux gives an ordinary one. See {@link RightOfWay}. Real time
   * is unsafe: the JVM has a thread spin while it waits for another, which would then never run.
   */
  static void claimUtmost(long sliceNanos) {
    grant(Linux.THIS_THREAD, NICE_UTMOST, sliceNanos);
  }

  /** As {@link #claimMost}, for the thread that Linux knows by this number. */
  static void grantMost(int thread) {
    grant(thread, NICE_MOST, USUAL_SLICE);
  }

  /** Settles for less if the process may not have that niceness. */
  private static void grant(int thread, int nice, long sliceNanos) {
    if (!Boolean.getBoolean("trial.noUrgency") && !set(thread, nice, sliceNanos) && nice < 0) {
      grant(thread, nice < NICE ? NICE : 0, sliceNanos);
    }
  }

  private static boolean set(int thread, int nice, long sliceNanos) {
    Long callNumber = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (callNumber == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
      attributes.set(JAVA_LONG, FLAGS, RESET_ON_FORK);
      attributes.set(JAVA_INT, NICENESS, nice);
      attributes.set(JAVA_LONG, RUNTIME, sliceNanos);
      Linux.call("syscall", callNumber, (long) thread, attributes.address(), 0L);
      return true;
    } catch (IOException e) {
      LOG.debug("cannot have niceness {}: {}", nice, e.getMessage());
      return false;
    }
  }
}
