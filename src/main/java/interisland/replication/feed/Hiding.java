package interisland.replication.feed;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.zones.Endings;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Follows up changes to what may leave the island: its hidden patterns, and its closed suffixes. It
 * runs only while a command is applied.
 */
final class Hiding {
  /**
   * Zones that move here take patterns only up to this many, so that the operator has some left.
   */
  private static final int PATTERNS_FOR_MOVES = Choice.MAX_PATTERNS - 100;

  private final Context context;
  private final Supplier<Registry> registry;
  private final Publisher publisher;

  private final Consumer<Name> changed;

  /**
   * @param changed hears of each own zone that is hidden or published, or no longer held back
   */
  Hiding(
      Context context, Supplier<Registry> registry, Publisher publisher, Consumer<Name> changed) {

    this.context = context;
    this.registry = registry;
    this.publisher = publisher;

    this.changed = changed;
  }

  /** Follows up a change to the hidden patterns, and says whether there was one. */
  boolean announce(List<ZonePattern> before) {
    Feed own = registry.get().own();
    Choice old = new Choice(before);
    for (Zone zone : context.editor().snapshot().all()) {
      Name apex = zone.apex();
      if (zone.info().origin().equals(context.island()) && differs(old, apex)) {
        follow(apex);
      }
    }
    registry.get().vetting.settle().forEach(this::follow);
    publisher.finishEntry(own);
    boolean differs = !before.equals(registry.get().settings.hidden);
    if (differs) {
      record(before);
      announceAbsent(old);
    }
    return differs;
  }

  private boolean differs(Choice old, Name apex) {
    return old.matches(apex) != registry.get().isHidden(apex)
        && !registry.get().settings.hiddenBeyond.contains(apex);
  }

  /** What other islands may know of a zone has changed. */
  private void follow(Name apex) {
    publisher.replaced(registry.get().own(), apex);
    changed.accept(apex);
  }

  /** A zone that is not here is hidden too, as a resolver may still know its names. */
  private void announceAbsent(Choice old) {
    List<ZonePattern> after = registry.get().settings.hidden;
    Stream<Name> named =
        Stream.concat(old.patterns().stream(), after.stream())
            .filter(each -> old.patterns().contains(each) != after.contains(each))
            .map(ZonePattern::name)
            .filter(apex -> !apex.isWildcard());
    Stream<Name> removed =
        new Endings(context.replica(), context.ledger())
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
    Feed own = registry.get().own();
    own.state.hideOrders++;
    publisher.beat(own);
  }

  /** The patterns that hide anything at or below a suffix, cut down to it. */
  List<ZonePattern> patternsWithin(Name suffix) {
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
   * Hides what a suffix's last island did. Returns false, and does nothing, if that is too many.
   */
  boolean inherit(List<ZonePattern> patterns) {
    List<ZonePattern> before = registry.get().settings.hidden;
    List<ZonePattern> after = Stream.concat(before.stream(), patterns.stream()).distinct().toList();
    if (after.size() > Choice.MAX_PATTERNS) {
      return false;
    }
    registry.get().hide(after);
    var _ = announce(before);
    return true;
  }

  /** An order to publish only opens such a suffix, even if a hidden pattern has the same name. */
  boolean isClosedSuffix(ZonePattern pattern) {
    return context.suffixes().closed().contains(pattern.name());
  }

  /** Opens the closed suffixes among the patterns, and says whether there were any. */
  boolean open(List<ZonePattern> patterns) {
    List<ZonePattern> closed = patterns.stream().filter(this::isClosedSuffix).toList();
    closed.forEach(suffix -> context.suffixes().open(suffix.name()));
    return !closed.isEmpty();
  }

  /** Brings the list and the replies in step, once suffixes have been opened or closed. */
  void followSuffixes() {
    Registry.Settings settings = registry.get().settings;
    if (settings.suffixesFollowed == context.suffixes().version()) {
      return;
    }
    settings.suffixesFollowed = context.suffixes().version();
    Feed own = registry.get().own();
    SortedSet<Name> apexes = new TreeSet<>(context.suffixes().all());
    apexes.addAll(context.suffixes().awaiting());
    own.catalog.all().forEach(listing -> apexes.add(listing.apex()));
    context.editor().snapshot().all().stream()
        .filter(zone -> zone.info().origin().equals(context.island()))
        .forEach(zone -> apexes.add(zone.apex()));
    apexes.stream().filter(apex -> publisher.isMislisted(own, apex)).forEach(this::follow);
  }

  /** Hides the zones that have moved here and were hidden. */
  void followMoves() {
    Registry.Settings settings = registry.get().settings;
    List<Name> moved =
        registry.get().hiddenMoves.finishEntry().stream()
            .filter(apex -> !registry.get().isHidden(apex))
            .toList();
    if (!moved.isEmpty()) {
      List<ZonePattern> before = settings.hidden;
      int room = Math.clamp(PATTERNS_FOR_MOVES - before.size(), 0, moved.size());
      Stream<ZonePattern> added = moved.stream().limit(room).map(ZonePattern::new);
      registry.get().hide(Stream.concat(before.stream(), added).toList());
      List<Name> beyond = moved.subList(room, moved.size());
      settings.hiddenBeyond.addAll(beyond);
      beyond.forEach(this::follow);
      var _ = announce(before);
    }
    registry.get().vetting.finishEntry().forEach(this::follow);
  }

  /** An old origin names some of the zones that it hid. */
  void hear(String island, List<ZonePattern> apexes) {
    registry.get().hiddenMoves.hear(island, apexes);
    followMoves();
  }

  /**
   * An old origin has named all that it hid under some suffixes, or with none is ready to be asked.
   */
  void ceded(String island, Control.Ceded answer) {
    followMoves();
    if (registry.get().hiddenMoves.heardWhole(island) && !answer.suffixes().isEmpty()) {
      registry.get().vetting.answered(island, answer).forEach(this::follow);
    } else {
      registry.get().vetting.askAgain(island);
    }
  }

  /**
   * On an order to publish: lets out the zones that await their old island, or are hidden without a
   * pattern. Says if there were any.
   */
  boolean vouchFor(List<ZonePattern> patterns) {
    SortedSet<Name> hiddenBeyond = registry.get().settings.hiddenBeyond;
    List<ZonePattern> beyond =
        patterns.stream().filter(each -> hiddenBeyond.contains(each.name())).toList();
    for (ZonePattern pattern : beyond) {
      hiddenBeyond.remove(pattern.name());
      follow(pattern.name());
    }
    if (!beyond.isEmpty()) {
      record(beyond);
    }
    List<Name> freed = registry.get().vetting.release(new Choice(patterns)::matches);
    freed.forEach(this::follow);
    return !freed.isEmpty() || !beyond.isEmpty();
  }
}
