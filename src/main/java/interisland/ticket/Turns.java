package interisland.ticket;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A queue for each owner, served in turn, so that a long one delays no other. */
final class Turns<K, V> {
  private final SequencedMap<K, Deque<V>> queues = new LinkedHashMap<>();

  void add(K owner, V item) {
    queues.computeIfAbsent(owner, _ -> new ArrayDeque<>(1)).add(item);
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  /** Takes one item of each owner, round after round, up to a number of items or of rounds. */
  List<V> take(int maxItems, int maxRounds) {
    List<V> taken = new ArrayList<>();
    for (int round = 0; round < maxRounds && taken.size() < maxItems && !isEmpty(); round++) {
      for (int left = Math.min(queues.size(), maxItems - taken.size()); left > 0; left--) {
        Map.Entry<K, Deque<V>> next = queues.pollFirstEntry();
        taken.add(next.getValue().remove());
        if (!next.getValue().isEmpty()) {
          queues.put(next.getKey(), next.getValue());
        }
      }
    }
    return taken;
  }
}
