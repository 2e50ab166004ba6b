package interisland.cluster.fence;

import java.util.ArrayDeque;
import java.util.Deque;

/** The newest position that was added more than a given time ago. */
final class Overdue {
  private record Stamp(long position, long nanos) {}

  private final long patienceNanos;
  private final Deque<Stamp> recent = new ArrayDeque<>();
  private long position;

  Overdue(long patienceNanos) {
    this.patienceNanos = patienceNanos;
  }

  void add(long reached, long now) {
    recent.add(new Stamp(reached, now));
    var _ = at(now);
  }

  long at(long now) {
    while (!recent.isEmpty() && now - recent.element().nanos() > patienceNanos) {
      position = recent.remove().position();
    }
    return position;
  }
}
