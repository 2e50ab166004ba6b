package interisland.federation.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The contact plan, indexed. Immutable; any thread may use it. Times are mission milliseconds. */
public final class Plan {
  /** A timeline holds at most this many windows, the earliest ones. */
  public static final int MAX_TIMELINE_WINDOWS = 10_000;

  private final List<Contact> contacts;
  private final Map<String, NavigableMap<String, Direction>> outward = new HashMap<>();
  private final Map<String, SortedSet<String>> neighbours = new HashMap<>();
  private final Map<String, List<Direction>> onward = new HashMap<>();

  public Plan(List<Contact> contacts) {
    this.contacts = List.copyOf(contacts);
    var byPair =
        contacts.stream().collect(Collectors.groupingBy(each -> List.of(each.from(), each.to())));
    for (List<Contact> group : byPair.values()) {
      var direction = new Direction(group);
      outward.computeIfAbsent(direction.from, _ -> new TreeMap<>()).put(direction.to, direction);
      neighbours.computeIfAbsent(direction.from, _ -> new TreeSet<>()).add(direction.to);
      neighbours.computeIfAbsent(direction.to, _ -> new TreeSet<>()).add(direction.from);
    }
    outward.forEach(
        (from, all) ->
            onward.put(from, all.values().stream().filter(way -> !isLeaf(way.to)).toList()));
  }

  /** Whether the party has one neighbour, so that no route to another leads through it. */
  public boolean isLeaf(String party) {
    return neighbours.getOrDefault(party, Collections.emptySortedSet()).size() == 1;
  }

  /** Whether two parties are neighbours, and one of them is a leaf. No other route joins them. */
  public boolean isSpur(String one, String other) {
    return isLeafOf(one, other) || isLeafOf(other, one);
  }

  /** Whether the hub is the leaf's only neighbour. */
  public boolean isLeafOf(String leaf, String hub) {
    SortedSet<String> all = neighbours.get(leaf);
    return all != null && all.size() == 1 && all.contains(hub);
  }

  /** The parties that this party has a contact with, in either direction, sorted by name. */
  public List<String> neighbours(String party) {
    return List.copyOf(neighbours.getOrDefault(party, Collections.emptySortedSet()));
  }

  /** Whether any contact leads straight from one party to the other. */
  public boolean hasContact(String from, String to) {
    return outward.getOrDefault(from, Collections.emptyNavigableMap()).containsKey(to);
  }

  public int neighbourCount(String party) {
    return neighbours.getOrDefault(party, Collections.emptySortedSet()).size();
  }

  /** The window that is open at this time. */
  public Optional<Window> current(String from, String to, long time) {
    return currentOrNext(from, to, time).filter(window -> window.isOpen(time));
  }

  /** The window that is open at this time, or else the next to open. */
  public Optional<Window> currentOrNext(String from, String to, long time) {
    return direction(from, to).flatMap(direction -> direction.window(time));
  }

  /** When bytes that are ready at this time would cross this one link. */
  public Optional<Hop> carry(String from, String to, long time, long bytes) {
    return direction(from, to).flatMap(direction -> direction.carry(time, bytes));
  }

  /** A link's bytes a millisecond from this time on, gaps included, over about a day. */
  public double meanRate(String from, String to, long time) {
    return direction(from, to).map(direction -> direction.meanRate(time)).orElse(0.0);
  }

  /** Whether nothing that crosses this link now or later can be answered straight back. */
  public boolean isOneWay(Leg leg, long time) {
    return carry(leg.from(), leg.to(), time, 0)
        .filter(hop -> currentOrNext(leg.to(), leg.from(), hop.arrivalMs()).isEmpty())
        .isPresent();
  }

  /** The windows of the chosen contacts that touch a period, in order of their start. */
  public List<Window> timeline(long startMs, long endMs, Predicate<Contact> chosen) {
    record Upcoming(Window window, Contact contact) {}
    var queue =
        new PriorityQueue<Upcoming>(Comparator.comparingLong(each -> each.window.startMs()));
    BiConsumer<Contact, Long> offer =
        (contact, after) ->
            contact
                .windowAfter(after)
                .ifPresent(window -> queue.add(new Upcoming(window, contact)));
    contacts.stream().filter(chosen).forEach(contact -> offer.accept(contact, startMs));
    List<Window> windows = new ArrayList<>();
    while (!queue.isEmpty() && windows.size() < MAX_TIMELINE_WINDOWS) {
      Upcoming next = queue.remove();
      if (next.window.startMs() < endMs) {
        windows.add(next.window);
        offer.accept(next.contact, next.window.endMs());
      }
    }
    return windows;
  }

  /** Why the senders could not keep this plan's caps or links apart, or nothing. */
  public Optional<String> fault() {
    return outward.values().stream()
        .flatMap(all -> all.values().stream())
        .sorted(Comparator.comparing(each -> each.from + " " + each.to))
        .flatMap(
            each ->
                each
                    .fault()
                    .map(
                        cause ->
                            "the contacts from %s to %s %s".formatted(each.from, each.to, cause))
                    .stream())
        .findFirst();
  }

  /** The directions from a party to those that are not leaves. */
  List<Direction> onward(String party) {
    return onward.getOrDefault(party, List.of());
  }

  /** The one direction that ends at a party, if that is a leaf. */
  Optional<Direction> toLeaf(String party) {
    return isLeaf(party) ? direction(neighbours(party).getFirst(), party) : Optional.empty();
  }

  private Optional<Direction> direction(String from, String to) {
    return Optional.ofNullable(outward.get(from)).map(directions -> directions.get(to));
  }
}
