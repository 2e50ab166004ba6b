package interisland.node.config;

import interisland.federation.plan.Contact;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A time, in the sender's mission milliseconds, when one direction carries nothing. */
public record Blackout(String from, String to, long startMs, long endMs) {

  /** The contacts, less the times of the blackouts. */
  public static List<Contact> cut(List<Contact> contacts, List<Blackout> blackouts) {
    Map<List<String>, NavigableMap<Long, Blackout>> byDirection = new HashMap<>();
    blackouts.stream()
        .filter(each -> each.startMs < each.endMs)
        .sorted(Comparator.comparingLong(Blackout::startMs))
        .forEachOrdered(
            each ->
                each.join(
                    byDirection.computeIfAbsent(
                        List.of(each.from, each.to), _ -> new TreeMap<>())));
    List<Contact> left = new ArrayList<>();
    Deque<Contact> uncut = new ArrayDeque<>(contacts);
    while (!uncut.isEmpty()) {
      Contact contact = uncut.pop();
      var byEnd = byDirection.get(List.of(contact.from(), contact.to()));
      Blackout first = byEnd == null ? null : firstIn(contact, byEnd);
      if (first == null) {
        left.add(contact);
      } else {
        contact.without(first.startMs, first.endMs).reversed().forEach(uncut::push);
      }
    }
    return List.copyOf(left);
  }

  /** Files it by its end among those that start no later, as one with any that it overlaps. */
  private void join(NavigableMap<Long, Blackout> byEnd) {
    Blackout joined = this;
    if (!byEnd.isEmpty() && byEnd.lastKey() > startMs) {
      Blackout last = byEnd.sequencedValues().removeLast();
      joined = new Blackout(from, to, last.startMs, Math.max(last.endMs, endMs));
    }
    byEnd.put(joined.endMs, joined);
  }

  private static @Nullable Blackout firstIn(Contact contact, NavigableMap<Long, Blackout> byEnd) {
    Optional<Window> window = contact.windowAfter(contact.startMs());
    while (window.isPresent()) {
      var next = byEnd.higherEntry(window.get().startMs());
      if (next == null) {
        return null;
      }
      if (next.getValue().startMs < window.get().endMs()) {
        return next.getValue();
      }
      window = contact.windowAfter(next.getValue().startMs);
    }
    return null;
  }
}
