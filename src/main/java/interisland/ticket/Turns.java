package interisland.ticket;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A queue for each owner, served in turn, so that a long one delays no other. An owner loses its
 * turns while it has its limit of items taken and not yet {@link #done}. That limit is doubled for
 * an owner that has long been the only one.
 */
final class Turns<K, V> {
  private final class Lane {
    final Deque<V> items = new ArrayDeque<>(1);
    int taken;
    boolean inLine;

    void joinLine() {
      if (!inLine
          && !items.isEmpty()
          && taken < (addedAlone < ALONE_ITEMS ? maxTaken : 2 * maxTaken)) {
        inLine = true;
        line.add(this);
      }
    }
  }

  static final int ALONE_ITEMS = 2048;

  private final int maxTaken;
  private final Map<K, Lane> lanes = new HashMap<>();
  private final Deque<Lane> line = new ArrayDeque<>();
  private @Nullable K lastOwner;
  private int addedAlone;

  Turns(int maxTaken) {
    this.maxTaken = maxTaken;
  }

  void add(K owner, V item) {
    addedAlone = owner.equals(lastOwner) ? Math.min(ALONE_ITEMS, addedAlone + 1) : 0;
    lastOwner = owner;
    Lane lane = lanes.computeIfAbsent(owner, _ -> new Lane());
    lane.items.add(item);
    lane.joinLine();
  }

  boolean hasNext() {
    return !line.isEmpty();
  }

  V take() {
    Lane lane = line.remove();
    V item = lane.items.remove();
    lane.taken++;
    lane.inLine = false;
    lane.joinLine();
    return item;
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
