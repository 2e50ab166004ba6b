package interisland.replication.feed;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Party;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.publish.Partings;
import interisland.replication.feed.registry.EndedSessions;
import interisland.replication.feed.registry.LastApplied;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.subscribe.TailReceiver;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator's commands. Each changes the state, or throws a refusal that says what to do. */
final class FeedOrders {
  record Held(Feed feed, Listing listing) {}

  private final Context context;
  private final Supplier<Registry> registry;
  private final Replicas replicas;

  FeedOrders(Context context, Supplier<Registry> registry, Replicas replicas) {
    this.replicas = replicas;
    this.context = context;
    this.registry = registry;
  }

  boolean subscribe(List<ZonePattern> patterns) {
    for (ZonePattern pattern : patterns) {
      Set<String> origins = registry.get().topology().byOrigin(List.of(pattern)).keySet();
      // A headquarters may give the names below its own to sites.
      Party self = context.directory().federation().party(context.island());
      boolean forSites = pattern.name().isWildcard() && self != null && self.authority();
      if (origins.stream().allMatch(context.island()::equals)
          && (origins.isEmpty() || !forSites)
          && !registry.get().topology().reachesArea(pattern)) {
        throw new Refusal(
            Refusal.Reason.NOT_FOUND,
            pattern
                + " lies under no other island's suffix"
                + (forSites ? ". If it is for sites, give it after the first `site add`" : ""));
      }
    }
    List<ZonePattern> before = registry.get().settings.patterns;
    registry.get().choose(Stream.concat(before.stream(), patterns.stream()).toList());
    return !before.equals(registry.get().settings.patterns);
  }

  void unsubscribe(List<ZonePattern> patterns) {
    List<ZonePattern> before = registry.get().settings.patterns;
    for (ZonePattern pattern : patterns) {
      if (!before.contains(pattern)) {
        throw new Refusal(
            Refusal.Reason.NOT_FOUND,
            pattern + " is not among the subscriptions, which are " + before);
      }
    }
    registry.get().choose(before.stream().filter(pattern -> !patterns.contains(pattern)).toList());
    List<ZonePattern> after = registry.get().settings.patterns;
    var _ =
        giveUpTails(
            apex -> ZonePattern.anyMatches(patterns, apex) && !ZonePattern.anyMatches(after, apex));
    marks().forgetUnwanted();
  }

  private LastApplied marks() {
    return new LastApplied(context, registry.get());
  }

  private boolean giveUpTails(Predicate<Name> chosen) {
    return new TailReceiver(context, registry.get(), replicas).giveUp(chosen);
  }

  /** Returns the patterns that were hidden before, as {@link #publish} does. */
  List<ZonePattern> hide(List<ZonePattern> patterns) {
    for (ZonePattern pattern : patterns) {
      if (!registry.get().mayHide(pattern)) {
        throw new Refusal(
            Refusal.Reason.NOT_FOUND, pattern + " lies under no suffix of this island");
      }
    }
    List<ZonePattern> before = registry.get().settings.hidden;
    registry.get().hide(Stream.concat(before.stream(), patterns.stream()).toList());
    return before;
  }

  List<ZonePattern> publish(List<ZonePattern> patterns) {
    List<ZonePattern> before = registry.get().settings.hidden;
    for (ZonePattern pattern : patterns) {
      if (!before.contains(pattern)) {
        // The caller may have the right to this pattern alone, so the others are not named.
        throw new Refusal(Refusal.Reason.NOT_FOUND, pattern + " is not among the hidden patterns");
      }
    }
    registry.get().hide(before.stream().filter(pattern -> !patterns.contains(pattern)).toList());
    return before;
  }

  void dismiss(String island) {
    List<Feed> feeds =
        registry.get().takeAll().stream()
            .filter(feed -> feed.subscribers.containsKey(island))
            .toList();

    boolean awaited = new Partings(context, registry.get()).dismiss(island);
    for (Feed feed : registry.get().takeAll()) {
      if (feed.wanted.forgetDeparted(island::equals)) {
        registry.get().changed(feed.origin);
        awaited = true;
      }
    }
    if (feeds.isEmpty() && !awaited) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          island + " takes no feed from this island: dismiss it at its upstream");
    }
    if (awaited) {
      tellDismissed(island, context.island());
    }
    for (Feed feed : feeds) {
      tellDismissed(island, feed.origin);
      registry
          .get()
          .topology()
          .behind(feed.origin, island)
          .forEach(each -> tellDismissed(each, feed.origin));
      new EndedSessions(context, registry.get())
          .dismiss(feed, Objects.requireNonNull(feed.subscribers.get(island)));
      registry.get().changed(feed.origin);
    }
  }

  private void tellDismissed(String island, String origin) {
    if (registry.get().topology().isIsland(island) && !island.equals(context.island())) {
      context.send(island, new Control(origin, 0, new Control.Dismissed()));
    }
  }

  void adopt(String origin, @Nullable String listed) {
    Adoption adoption = new Adoption(context, registry.get().take(origin), origin);
    if (listed != null) {
      adoption.requireAsListed(listed);
    }
    adoption.keepReplicas();
    marks().waiveAll(origin::equals);
    Feed feed = registry.get().follow(origin);
    feed.replacedNames.clearForks();
    var _ = feed.replacedNames.settle(version -> feed.forks.hasNumber(version.id()));
    boolean news = feed.offer.adopt();
    for (Name apex : List.copyOf(feed.forks.apexes())) {
      if (!feed.forks.draining().contains(apex)) {
        replicas.adopt(feed, apex);
        news |= feed.wants(apex);
      }
    }
    restart(feed, feed.refills.order(feed.forks.numbers()) || news);
    // No copy will replace a zone that was kept only for its fork.
    feed.forks.numbers().stream()
        .map(feed.catalog::require)
        .filter(listing -> !feed.wants(listing.apex()))
        .toList()
        .forEach(listing -> replicas.place(feed, listing));
  }

  void refill(Name apex) {
    registry.get().stirred.stir(apex);
    if (giveUpTails(apex::equals) || takeCopyThatWasPutOff(apex) || marks().askAgain(apex)) {
      var _ = marks().waive(apex);
      return;
    }
    Held held = held(apex);
    Feed feed = held.feed();
    if (feed.own) {
      throw new Refusal(Refusal.Reason.INVALID, apex + " is this island's own zone");
    }
    if (feed.forks.hasNumber(held.listing().id())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the history of " + apex + " has forked: adopt " + feed.origin + " to replace it");
    }
    restart(feed, feed.refills.order(List.of(held.listing().id())));
  }

  private boolean takeCopyThatWasPutOff(Name apex) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.get().take(zone.info().origin());
    Listing listing = feed == null ? null : feed.catalog.get(apex);
    if (feed == null || listing == null || !feed.comparisons.isPutOff(listing.id())) {
      return false;
    }
    restart(feed, feed.comparisons.waive(listing.id()));
    return true;
  }

  void retry(Name apex) {
    if (new TailReceiver(context, registry.get(), replicas).retry(apex) || marks().askAgain(apex)) {
      return;
    }
    Held held = held(apex);
    if (!held.feed().isStopped(held.listing().id())) {
      throw new Refusal(Refusal.Reason.CONFLICT, "the zone " + apex + " has not stopped");
    }
    held.feed().failures.allowOneMore(held.listing().id());
    restart(held.feed(), true);
  }

  /** Refuses unless the origin's replicas wait, or will. Gives its feed if that is unconfirmed. */
  @Nullable Feed unconfirmed(String origin) {
    Feed feed = registry.get().take(origin);
    if (feed != null && !feed.own && feed.awaitsRecovery()) {
      return feed;
    }
    if (origin.equals(context.island())
        || !registry.get().topology().isIsland(origin)
        || !context.suffixes().barsReplicasOf(origin)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "no zones of " + origin + " are withheld since a restore");
    }
    return null;
  }

  Held held(Name apex) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.get().take(zone.info().origin());
    Listing listing = feed == null ? null : feed.catalog.get(apex);
    if (feed != null && listing != null && feed.held(listing.id()) != null) {
      return new Held(feed, listing);
    }
    throw new Refusal(Refusal.Reason.NOT_FOUND, "the zone " + apex + " is not held whole here");
  }

  /**
   * Ends the session if the order is new. A repeated order must not waste the round trip that is
   * under way.
   */
  private static void restart(Feed feed, boolean news) {
    feed.session.clearRejection();
    if (news) {
      feed.endSession();
    }
  }
}
