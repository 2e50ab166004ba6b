package interisland.ticket;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A queue for each owner, served in turn, so that a long one delays no other. An owner loses its
 * turns while it has its limit of items taken and not yet {@link #done}.
 */
final class Turns<K, V> {
  private final class Lane {
    final Deque<V> items = new ArrayDeque<>(1);
    int taken;
    boolean inLine;

    void joinLine() {
      if (!inLine && !items.isEmpty() && taken < maxTaken) {
        inLine = true;
        line.add(this);
      }
    }
  }

  private final int maxTaken;
  private final Map<K, Lane> lanes = new HashMap<>();
  private final Deque<Lane> line = new ArrayDeque<>();

  Turns(int maxTaken) {
    this.maxTaken = maxTaken;
  }

  void add(K owner, V item) {
    Lane lane = lanes.computeIfAbsent(owner, _ -> new Lane());
    lane.items.add(item);
    lane.joinLine();
  }

  boolean hasNext() {
    return !line.isEmpty();
  }

  /** How many owners could be served now. */
  int waiting() {
    return line.size();
  }

  V take() {
    Lane lane = line.remove();
    V item = lane.items.remove();
    lane.taken++;
    lane.inLine = false;
    lane.joinLine();
    return item;
  }

  int taken(K owner) {
    return Objects.requireNonNull(lanes.get(owner)).taken;
  }

  void done(K owner) {
    Lane lane = Objects.requireNonNull(lanes.get(owner));
    if (--lane.taken == 0 && lane.items.isEmpty()) {
      lanes.remove(owner);
    } else {
      lane.joinLine();
    }
  }
}
