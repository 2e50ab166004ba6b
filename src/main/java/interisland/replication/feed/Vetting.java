package interisland.replication.feed;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import interisland.zone.lookup.LocalZones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds back a zone that is added under a suffix which has come to us, until every earlier island
 * of the suffix has said {@linkplain HiddenMoves which zones it hid}. Our list has only a {@link
 * Listing#mark mark} for such a zone, so its names miss at other islands. It acts from format 4,
 * while a command is applied.
 */
record Vetting(Context context, Registry registry) {
  /** A restore at either island may lose the question or its answer. */
  private static final long ASK_AGAIN_MS = 3_600_000;

  private static final long NEVER = -1;

  /**
   * A suffix whose old island has yet to answer. It outlasts our having the suffix, as the next
   * island must be told whom to ask.
   *
   * @param apart the suffixes within it, which it does not stand for
   * @param since when it arose. An answer to an earlier question may rest on an earlier move.
   * @param heardAt the time of that island's list when the held zones were last compared with it
   */
  record Doubt(
      Name suffix, List<Name> apart, String island, long since, long askedAt, long heardAt) {
    boolean covers(Name apex) {
      return apex.isWithin(suffix) && apart.stream().noneMatch(apex::isWithin);
    }

    Doubt unasked() {
      return new Doubt(suffix, apart, island, since, NEVER, NEVER);
    }
  }

  private List<Doubt> doubts() {
    return registry.settings.doubts;
  }

  private NavigableSet<Name> held() {
    return registry.own().state.unvetted;
  }

  /**
   * At the founding of an island whose entry an authority has stated. It has joined a running
   * federation, in which its names belonged to the island with the suffix above.
   */
  void founded() {
    if (context.directory().termsStatedAt(context.island()) == 0) {
      return;
    }
    Collection<Name> suffixes = registry.topology().suffixes().keySet();
    for (Name suffix : suffixes) {
      String old =
          suffixes.stream()
              .filter(each -> suffix.isWithin(each) && !LocalZones.CATCH_ALLS.contains(each))
              .filter(each -> !isOurs(each))
              .max(Comparator.comparingInt(Name::length))
              .map(registry.topology()::owner)
              .orElse(null);
      if (isOurs(suffix) && old != null) {
        doubt(suffix, suffixes, old);
        // No message can be sent yet, and the acknowledgement of this one will show its format.
        registry.settings.orphans.add(new Registry.Orphan(old, context.island(), 0));
      }
    }
    context.editor().snapshot().all().forEach(zone -> replaced(zone.apex()));
  }

  /** Starts to wait for that island's word on a suffix, but for those of the others within it. */
  void gained(Name suffix, Collection<Name> others, String island) {
    doubt(suffix, others, island);
    if (registry.topology().isIsland(island)) {
      registry.hiddenMoves.learnFormat(island);
    }
  }

  private void doubt(Name suffix, Collection<Name> others, String island) {
    List<Name> apart =
        others.stream().filter(each -> each.isWithin(suffix) && !each.equals(suffix)).toList();
    doubts().removeIf(doubt -> doubt.suffix.equals(suffix) && doubt.island.equals(island));
    doubts().add(new Doubt(suffix, apart, island, context.replica().time(), NEVER, NEVER));
  }

  /** A suffix may change hands apart from the one above, so it needs an answer of its own. */
  void separate(Name suffix) {
    for (Doubt wide : List.copyOf(doubts())) {
      if (wide.covers(suffix) && !wide.suffix.equals(suffix)) {
        List<Name> apart = Stream.concat(wide.apart.stream(), Stream.of(suffix)).toList();
        doubts().remove(wide);
        doubts()
            .add(
                new Doubt(wide.suffix, apart, wide.island, wide.since, wide.askedAt, wide.heardAt));
        doubt(suffix, wide.apart, wide.island);
      }
    }
  }

  /** The islands that we have not heard on a suffix which is now the heir's, or on a part of it. */
  Stream<Control.Former> unheard(Name suffix, String heir) {
    return doubts().stream()
        .filter(doubt -> doubt.covers(suffix) || doubt.suffix.isWithin(suffix))
        .map(
            doubt -> new Control.Former(doubt.covers(suffix) ? suffix : doubt.suffix, doubt.island))
        .filter(former -> heir.equals(registry.topology().owner(former.suffix())));
  }

  /** Whether that island's word on a suffix at or above this name is still to come. */
  boolean awaits(String island, Name apex) {
    return doubts().stream()
        .anyMatch(doubt -> doubt.island.equals(island) && apex.isWithin(doubt.suffix));
  }

  /** Before the list takes the zone in. One that it has already is published, or held already. */
  void replaced(Name apex) {
    if (doubts().isEmpty()) {
      return;
    }
    Zone zone = context.zone(apex);
    Listing listing = registry.own().catalog.get(apex);
    if (zone == null || !zone.info().origin().equals(context.island())) {
      held().remove(apex);
    } else if ((listing == null || listing.hasMoved()) && isInDoubt(apex)) {
      held().add(apex);
    }
  }

  /** Whether it is an own zone that is held back. */
  boolean holds(Name apex) {
    Feed own = registry.feeds.get(context.island());
    return own != null && own.state.unvetted.contains(apex) && !registry.isHidden(apex);
  }

  /** Whether a resolver's zone may not tell of a name, as it lies under a suffix in doubt below. */
  boolean bars(Name apex, Name name) {
    return doubts().stream()
        .anyMatch(doubt -> doubt.covers(name) && !apex.isWithin(doubt.suffix) && isOurs(name));
  }

  private boolean isInDoubt(Name apex) {
    return !registry.isHidden(apex)
        && doubts().stream().anyMatch(doubt -> doubt.covers(apex) && !wasPublic(doubt, apex));
  }

  /** A resolver also sees the hidden zones below its own, so no list speaks for its names. */
  private boolean wasPublic(Doubt doubt, Name apex) {
    Feed old = registry.feeds.get(doubt.island);
    Listing listing = old == null ? null : old.catalog.get(apex);
    Zone zone = context.zone(apex);
    return listing != null && !listing.hasMoved() && zone != null && zone.whole();
  }

  /**
   * Call it once the zones that the island named are hidden. Gives the zones and the suffixes whose
   * names may now leave.
   */
  List<Name> answered(String island, Control.Ceded answer) {
    List<Doubt> answered =
        doubts().stream()
            .filter(doubt -> doubt.island.equals(island) && answer.since() >= doubt.since)
            .filter(doubt -> answer.suffixes().contains(new ZonePattern(doubt.suffix)))
            .toList();
    for (Doubt doubt : answered) {
      for (Control.Former former : answer.unheard()) {
        if (doubt.covers(former.suffix()) && registry.hiddenMoves.referred(island, former)) {
          gained(former.suffix(), doubt.apart, former.island());
        }
      }
    }
    return end(answered);
  }

  void askAgain(String island) {
    doubts().replaceAll(doubt -> doubt.island.equals(island) ? doubt.unasked() : doubt);
  }

  private List<Name> end(List<Doubt> ended) {
    doubts().removeAll(ended);
    List<Name> freed = new ArrayList<>(settle());
    ended.stream()
        .map(Doubt::suffix)
        .filter(suffix -> context.zone(suffix) == null)
        .forEach(freed::add);
    return freed;
  }

  /** Asks the old islands, and gives what may now leave, as {@link #answered} does. */
  List<Name> finishEntry() {
    if (doubts().isEmpty()) {
      return List.of();
    }
    List<Doubt> before = List.copyOf(doubts());
    doubts().replaceAll(this::pursued);
    List<Doubt> ended = doubts().stream().filter(doubt -> !canAnswer(doubt.island)).toList();
    return ended.isEmpty() && before.equals(doubts()) ? List.of() : end(ended);
  }

  /** Format 1 stands for one that is not known yet. */
  private boolean canAnswer(String island) {
    return registry.topology().isIsland(island);
  }

  private Doubt pursued(Doubt doubt) {
    if (!isOurs(doubt.suffix) || !canAnswer(doubt.island)) {
      return doubt.unasked();
    }
    long heardAt = context.editor().snapshot().confirmedAt(doubt.island);
    long askedAt = doubt.askedAt;
    if ((askedAt == NEVER || heardAt > askedAt + ASK_AGAIN_MS)) {
      askedAt = Math.max(heardAt, context.replica().time());
      Control.Body question =
          new Control.Gained(List.of(new ZonePattern(doubt.suffix)), doubt.since);
      context.send(doubt.island, new Control(context.island(), 0, question));
    }
    if (!registry.feeds.containsKey(doubt.island)) {
      registry.follow(doubt.island); // only its list shows that it is heard
    }
    return new Doubt(doubt.suffix, doubt.apart, doubt.island, doubt.since, askedAt, heardAt);
  }

  private boolean isOurs(Name name) {
    return context.island().equals(registry.topology().owner(name));
  }

  /** Gives the zones that need no holding back any more, as they are hidden or out of doubt. */
  List<Name> settle() {
    return release(apex -> !isInDoubt(apex));
  }

  List<Name> release(Predicate<Name> which) {
    List<Name> freed = held().stream().filter(which).toList();
    freed.forEach(held()::remove);
    return freed;
  }
}
