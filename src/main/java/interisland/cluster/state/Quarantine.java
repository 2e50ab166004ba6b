package interisland.cluster.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from proposing at once the kind of command that has just failed. Each failure sends
 * every node back to its checkpoint, so a command that is retried would leave no time for others.
 * The state loop owns it.
 */
final class Quarantine {
  /** The pause, as a multiple of the time that the failure cost. */
  private static final int REST = 9;

  private final LongSupplier nanos;
  private final Map<Class<?>, Long> untilNanos = new ConcurrentHashMap<>();
  private @Nullable Class<?> applying;
  private long entry;
  private @Nullable Class<?> failed;
  private long failedEntry;
  private long failedNanos;

  Quarantine(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Any thread may call. */
  boolean holds(Class<?> kind) {
    Long until = untilNanos.get(kind);
    return until != null && nanos.getAsLong() - until < 0;
  }

  void applying(long position, Class<?> kind) {
    entry = position;
    applying = kind;
  }

  /** The entry that is being applied has thrown. A failure of the disk is not its command's. */
  void failed() {
    if (applying != null) {
      failed = applying;
      failedEntry = entry;
      failedNanos = nanos.getAsLong();
      applying = null;
    }
  }

  void passed(long position) {
    applying = null;
    if (failed != null && position >= failedEntry) {
      long now = nanos.getAsLong();
      untilNanos.put(failed, now + REST * (now - failedNanos));
      failed = null;
    }
  }
}
