package interisland.replication.feed.publish;

import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.Unreported;
import interisland.replication.feed.registry.FormerHolders;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces the {@link Unreported} among tails' islands and followers by the islands that each hub
 * has served. It runs only while a command is applied.
 */
public record HubQuestions(Context context, Registry registry) {
  /** A hub is silent until it has heard that the zones left, as it may yet give them out. */
  public void answer(String asker, Control.AskServed question) {
    Unreported asked = Unreported.of(question.key());
    if (asked == null) {
      return;
    }
    Feed feed =
        registry.topology().isIsland(asked.origin()) ? registry.follow(asked.origin()) : null;
    if (feed != null && !hasHeard(feed, asked)) {
      return;
    }
    context.spendOnZones(question.places().size());
    question.places().stream()
        .collect(
            Collectors.groupingBy(
                place -> served(asked, place.apex()), LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (islands, places) ->
                context.send(
                    asker,
                    asker,
                    places.stream(),
                    some -> new Control.Served(question.key(), some, islands)));
  }

  private static boolean hasHeard(Feed feed, Unreported asked) {
    return feed.listed()
        && (feed.epoch() == asked.epoch()
            ? feed.heartbeat.signed().number() > asked.beat()
            : feed.epoch() > asked.epoch());
  }

  private List<String> served(Unreported asked, Name apex) {
    SortedSet<String> islands = new FormerHolders(context.store(), asked.origin()).of(apex);
    if (registry.settings.restoredAt != 0 && registry.topology().isIsland(asked.origin())) {
      // The life that was lost may have served any of them.
      islands.addAll(registry.topology().behind(asked.origin(), context.island()));
    }
    return List.copyOf(islands);
  }

  public void hear(String hub, Control.Served answer) {
    Unreported asked = Unreported.of(answer.key());
    if (asked == null || !asked.hub().equals(hub)) {
      return;
    }
    context.spendOnZones(answer.places().size());
    Set<String> named = named(asked, answer.islands());
    Set<Name> changed = new HashSet<>();
    for (Control.Place place : answer.places()) {
      if (replace(place.apex(), answer.key(), named)) {
        changed.add(place.apex());
      }
    }
    // Hubs that a plan has swapped may name each other, so only one further out is asked at once.
    Set<String> behind = Unreported.islands(List.of(answer.key()), registry.topology());
    Partings partings = new Partings(context, registry);
    partings.ask(
        partings.kept().stream().filter(place -> changed.contains(place.apex())).toList(),
        key -> named.contains(key) && behind.contains(Unreported.answerer(key)));
  }

  /** No hub's answer brings a dismissed island back. */
  void exclude(String island) {
    forEach(
        (apex, each) -> {
          if (!each.hub().equals(island) && !each.dismissed().contains(island)) {
            var _ = replace(apex, each.key(), Unreported.without(each.key(), List.of(island)));
          }
        });
  }

  /** A hub that has left the federation will not answer, and may have served any island. */
  void giveUpRemovedHubs() {
    forEach(
        (apex, each) -> {
          if (!registry.topology().isIsland(each.hub())) {
            var _ =
                replace(
                    apex, each.key(), named(each, new Partings(context, registry).otherIslands()));
          }
        });
  }

  private Set<String> named(Unreported asked, List<String> keys) {
    return keys.stream()
        .flatMap(key -> Unreported.without(key, asked.dismissed()).stream())
        .filter(key -> !Unreported.answerer(key).equals(context.island()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** A taker that was one of the giver's hubs knows itself whom it served. */
  public List<String> resolveOwn(Name apex, String key) {
    Unreported each = Unreported.of(key);
    if (each == null || !each.hub().equals(context.island())) {
      return List.of(key);
    }
    Feed feed = registry.peek(each.origin());
    List<String> keys = new ArrayList<>(served(each, apex));
    if (feed != null) {
      keys.addAll(registry.holders(feed, apex).keySet());
    }
    return List.copyOf(named(each, keys));
  }

  private void forEach(BiConsumer<Name, Unreported> action) {
    Feed own = registry.takeOwn();
    SortedSet<Name> zones = new TreeSet<>(own.followers.zones());
    zones.addAll(own.tails.all().keySet());
    for (Name apex : zones) {
      Tails.Tail tail = own.tails.get(apex);
      SortedSet<String> keys = new TreeSet<>(own.followers.of(apex));
      keys.addAll(tail == null ? Set.of() : tail.islands().keySet());
      keys.stream()
          .map(Unreported::of)
          .filter(Objects::nonNull)
          .forEach(each -> action.accept(apex, each));
    }
  }

  /** Returns whether anything was kept for the key. */
  private boolean replace(Name apex, String key, Collection<String> keys) {
    Feed own = registry.takeOwn();
    Partings partings = new Partings(context, registry);
    boolean inTail = own.tails.sent(apex, key) != null;
    if (inTail) {
      keys.stream()
          .filter(each -> own.tails.sent(apex, each) == null)
          .forEach(each -> own.tails.noteSent(apex, each, Tails.Sent.UNASKED));
      partings.dropTail(apex, key);
    }
    List<String> followers = own.followers.of(apex);
    boolean follows = followers.contains(key);
    if (follows) {
      own.followers.set(
          apex,
          own.followers.first(apex),
          Stream.concat(followers.stream(), keys.stream()).toList());
      partings.dropFollower(apex, key);
    }
    return inTail || follows;
  }
}
