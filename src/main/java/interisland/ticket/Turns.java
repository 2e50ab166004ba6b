package interisland.ticket;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * A queue for each host, served in turn, so that a long one delays no other. A host loses its turns
 * while it has its limit of items taken and not yet {@link #done}.
 */
final class Turns<V> {
  private final class Lane {
    final Host host;
    final Deque<V> items = new ArrayDeque<>(1);
    boolean inLine;

    Lane(Host host) {
      this.host = host;
    }

    void joinLine() {
      if (!inLine && taken(host) < maxTaken) {
        inLine = true;
        line.add(this);
      }
    }
  }

  private final int maxTaken;
  private final OwnerCounts taken;

  /** Only those with items. */
  private final Map<Host, Lane> lanes = new HashMap<>();

  private final Deque<Lane> line = new ArrayDeque<>();
  private int size;

  /** The salt is for {@link Host#hash}. */
  Turns(int maxTaken, long salt) {
    this.maxTaken = maxTaken;
    taken = new OwnerCounts(salt);
  }

  void add(Host host, V item) {
    Lane lane = lanes.computeIfAbsent(host, Lane::new);
    lane.items.add(item);
    size++;
    lane.joinLine();
  }

  boolean hasNext() {
    return !line.isEmpty();
  }

  int size() {
    return size;
  }

  /** How many hosts could be served now. */
  int waiting() {
    return line.size();
  }

  V take() {
    Lane lane = line.remove();
    V item = lane.items.remove();
    size--;
    taken.add(lane.host, 1);
    lane.inLine = false;
    if (lane.items.isEmpty()) {
      lanes.remove(lane.host);
    } else {
      lane.joinLine();
    }
    return item;
  }

  long taken(Host host) {
    return taken.of(host);
  }

  void done(Host host) {
    taken.add(host, -1);
    Lane lane = lanes.get(host);
    if (lane != null) {
      lane.joinLine();
    }
  }
}
