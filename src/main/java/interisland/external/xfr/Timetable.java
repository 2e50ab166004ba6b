package interisland.external.xfr;

import interisland.dns.Name;
import interisland.external.xfr.Agenda.Slot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Where an {@link Agenda} keeps the names that wait, by their times and then their order. */
public interface Timetable {
  @Nullable Slot get(Name name);

  @Nullable Slot first();

  /** It replaces the name's earlier slot. */
  void put(Slot slot);

  void remove(Name name);

  /** The plain one, for as many names as the heap holds. */
  final class OnHeap implements Timetable {
    private final TreeSet<Slot> queue =
        new TreeSet<>(Comparator.comparingLong(Slot::at).thenComparingLong(Slot::order));
    private final Map<Name, Slot> byName = new HashMap<>();

    @Override
    public @Nullable Slot get(Name name) {
      return byName.get(name);
    }

    @Override
    public @Nullable Slot first() {
      return queue.isEmpty() ? null : queue.first();
    }

    @Nullable Slot firstAfter(long time) {
      return queue.higher(new Slot(time, Long.MAX_VALUE, Name.ROOT, 0));
    }

    @Override
    public void put(Slot slot) {
      remove(slot.name());
      queue.add(slot);
      byName.put(slot.name(), slot);
    }

    @Override
    public void remove(Name name) {
      Slot old = byName.remove(name);
      if (old != null) {
        queue.remove(old);
      }
    }
  }
}
