package interisland.replication.feed.publish;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.origin.serial.OwnSerials;
import interisland.origin.suffixes.LocalApexes;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.LostHides;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.SealedHides;
import interisland.replication.feed.registry.Tenures;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Follows up changes to what may leave the island: its hidden patterns, and its closed suffixes. It
 * runs only while a command is applied.
 */
public final class Hiding {
  private final Context context;
  private final Supplier<Registry> registry;
  private final Publisher publisher;
  private final Consumer<Name> changed;

  /**
   * @param changed hears of each own zone that is hidden or published, or no longer held back
   */
  public Hiding(
      Context context, Supplier<Registry> registry, Publisher publisher, Consumer<Name> changed) {
    this.context = context;
    this.registry = registry;
    this.publisher = publisher;
    this.changed = changed;
  }

  /** Follows up a change to the hidden patterns, and says whether there was one. */
  public boolean announce(List<ZonePattern> before) {
    Feed own = registry.get().takeOwn();
    Choice old = new Choice(before);
    List<Long> delisted = new ArrayList<>();
    for (Zone zone : context.editor().snapshot().all()) {
      Name apex = zone.apex();
      if (zone.info().origin().equals(context.island()) && differs(old, apex)) {
        Listing listing = own.catalog.get(apex);
        if (listing != null && registry.get().isHidden(apex)) {
          delisted.add(listing.id());
        }
        registry.get().tenures.forgetPast(apex);
        registry.get().tenures.breaks.ordered(apex);
        follow(apex);
      }
    }
    Tenures tenures = registry.get().tenures;
    if (!tenures.awaited().isEmpty()) {
      List<Name> affected =
          tenures.awaited().keySet().stream().filter(apex -> differs(old, apex)).toList();
      affected.forEach(tenures.breaks::ordered);
      affected.forEach(this::follow);
      tenures.changed();
    }

    publisher.finishEntry(own);
    new LostHides(context, registry.get()).announce(delisted, old);
    boolean differs = !before.equals(registry.get().settings.hidden);
    if (differs) {
      record(before);
      new SealedHides(context, registry.get()).changed();
      announceAbsent(old);
    }
    return differs;
  }

  private boolean differs(Choice old, Name apex) {
    return old.matches(apex) != registry.get().isHidden(apex);
  }

  /** Follows up a change in what other islands may know of a zone. */
  public void follow(Name apex) {
    publisher.replaced(registry.get().takeOwn(), apex);
    changed.accept(apex);
  }

  /** Announces the change for zones that are not here, as a resolver may still know their names. */
  private void announceAbsent(Choice old) {
    List<ZonePattern> after = registry.get().settings.hidden;
    Stream<Name> named =
        Stream.concat(old.patterns().stream(), after.stream())
            .filter(each -> old.patterns().contains(each) != after.contains(each))
            .map(ZonePattern::name)
            .filter(apex -> !apex.isWildcard());
    Stream<Name> removed =
        new OwnSerials(context.replica(), context.ledger())
            .removed().stream().filter(apex -> differs(old, apex));
    Stream.concat(named, removed)
        .distinct()
        .filter(apex -> context.editor().snapshot().get(apex) == null)
        .forEach(changed);
  }

  /** Remembers what has been published, and tells the islands that keep a zone which we forgot. */
  private void record(List<ZonePattern> before) {
    Registry.Settings settings = registry.get().settings;
    SortedMap<String, Long> published = settings.published;
    before.forEach(pattern -> published.put(pattern.toString(), context.replica().time()));
    settings.hidden.forEach(pattern -> published.remove(pattern.toString()));
    while (published.size() > Choice.MAX_PATTERNS) {
      published.remove(
          Collections.min(published.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    publisher.hid(registry.get().takeOwn());
  }

  /** The patterns that hide anything at or below a suffix, cut down to it. */
  public List<ZonePattern> patternsWithin(Name suffix) {
    List<ZonePattern> within = new ArrayList<>();
    for (ZonePattern pattern : registry.get().settings.hidden) {
      if (pattern.base().isWithin(suffix)) {
        within.add(pattern);
      } else if (pattern.matches(suffix)) {
        within.add(new ZonePattern(suffix));
        within.add(ZonePattern.below(suffix));
      }
    }
    return new Choice(within).patterns();
  }

  /**
   * Hides the patterns of a suffix's last holder, in place of the outdated ones. Returns false, and
   * does nothing, if there would be too many.
   */
  public boolean inherit(List<ZonePattern> patterns, Predicate<ZonePattern> outdated) {
    List<ZonePattern> before = registry.get().settings.hidden;
    List<ZonePattern> after =
        Stream.concat(before.stream().filter(outdated.negate()), patterns.stream())
            .distinct()
            .toList();
    if (after.size() > Choice.MAX_PATTERNS) {
      return false;
    }
    registry.get().hide(after);
    var _ = announce(before);
    return true;
  }

  /**
   * Hides the zones whose order to hide was lost. If they are too many for patterns, it closes
   * their suffixes.
   */
  public void hideAgain(List<ZonePattern> patterns) {
    if (!inherit(patterns, _ -> false)) {
      List.copyOf(registry.get().takeOwn().tails.all().keySet()).stream()
          .filter(new Choice(patterns)::matches)
          .forEach(new Partings(context, registry.get())::dropTail);
      context.suffixes().all().stream()
          .filter(suffix -> patterns.stream().anyMatch(pattern -> reaches(pattern, suffix)))
          .forEach(context.suffixes()::closeAndHoldList);
    }
  }

  private boolean reaches(ZonePattern pattern, Name suffix) {
    Deed around = registry.get().topology().deeds().of(pattern.base());
    return pattern.matches(suffix) || (around != null && around.suffix().equals(suffix));
  }

  /**
   * The closed suffixes that an order to publish names. It refuses one that is a hidden pattern
   * too, since a repeat of the order would then withdraw the pattern.
   */
  public List<Name> closedAmong(List<ZonePattern> patterns, List<Name> mayNotOpen) {
    List<Name> closed =
        patterns.stream()
            .map(ZonePattern::name)
            .filter(context.suffixes().closed()::contains)
            .toList();
    for (Name suffix : closed) {
      if (mayNotOpen.contains(suffix)) {
        throw forbiddenToOpen(suffix);
      }
      if (registry.get().settings.hidden.contains(new ZonePattern(suffix))) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "%s is both a closed suffix and a hidden pattern. `interisland publish --suffix %1$s` opens the suffix, and keeps that zone hidden"
                .formatted(suffix));
      }
    }
    return closed;
  }

  /** The refusal for a caller whose right does not cover all the zones of a suffix. */
  public static Refusal forbiddenToOpen(Name suffix) {
    return new Refusal(
        Refusal.Reason.FORBIDDEN,
        "opening %s lets out every zone at or below it, and this token lacks the admin right for some of those"
            .formatted(suffix));
  }

  /** Whether the pattern names a local zone that was removed, and is no hidden pattern. */
  public boolean isOnlyRemovedLocal(ZonePattern pattern) {
    return context.suffixes().local().awaitsPublish(pattern.name())
        && !registry.get().settings.hidden.contains(pattern);
  }

  /**
   * Lets the resolver tell the names of any removed local zones among these, and returns whether
   * there were any.
   */
  public boolean publishRemovedLocal(List<Name> apexes) {
    LocalApexes local = context.suffixes().local();
    List<Name> removed = apexes.stream().filter(local::awaitsPublish).distinct().toList();
    removed.forEach(local::publish);
    removed.stream().filter(apex -> context.zone(apex) == null).forEach(changed);
    return !removed.isEmpty();
  }

  /** Opens those of our suffixes that are closed, and says whether any was. */
  public boolean open(List<Name> suffixes) {
    for (Name suffix : suffixes) {
      context.suffixes().require(suffix);
    }
    List<Name> closed = suffixes.stream().filter(context.suffixes()::awaitsPublish).toList();
    closed.forEach(context.suffixes()::open);
    return !closed.isEmpty();
  }

  /**
   * Brings the claims, the list and the replies in step, once suffixes have been opened or closed.
   */
  public void followSuffixes() {
    Registry.Settings settings = registry.get().settings;
    if (settings.suffixesFollowed != context.suffixes().listVersion()) {
      relist();
    }
  }

  /** Brings the list and the replies in step with all that may leave. */
  public void relist() {
    Registry.Settings settings = registry.get().settings;
    settings.suffixesFollowed = context.suffixes().listVersion();
    registry.get().claims.reviewSoon();
    registry.get().stirred.stirAll();
    Feed own = registry.get().takeOwn();
    SortedSet<Name> apexes = new TreeSet<>(context.suffixes().all());
    apexes.addAll(context.suffixes().awaiting());
    apexes.addAll(registry.get().tenures.awaited().keySet());
    own.catalog.all().forEach(listing -> apexes.add(listing.apex()));
    context.editor().snapshot().all().stream()
        .filter(zone -> zone.info().origin().equals(context.island()))
        .forEach(zone -> apexes.add(zone.apex()));
    apexes.stream().filter(apex -> publisher.isMislisted(own, apex)).forEach(this::follow);
  }
}
