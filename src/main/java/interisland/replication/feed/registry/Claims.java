package interisland.replication.feed.registry;

import interisland.base.health.AlarmKind;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.state.RemnantList.Heir;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Caveat;
import interisland.zone.Claim;
import interisland.zone.TypeMark;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.UnknownCuts;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the {@linkplain Claim claims} that lookups read, from the deeds, the origins' lists and
 * the awaited zones. Names whose deed and list disagree get an awaited claim, so they miss. The
 * claims follow from the state alone, so working them out once more changes nothing.
 */
public final class Claims {
  private final Context context;
  private final Registry registry;
  private final FeedEvents events;

  /** What the present log entry has made due. */
  private boolean reviewDue;

  private boolean reassignmentDue;
  private final SortedSet<Name> waitsChanged = new TreeSet<>();
  private final SortedSet<Name> toReassign = new TreeSet<>();

  /** The origins that have lingering caveats, and perhaps others. */
  private final NavigableSet<String> withLingering = new TreeSet<>();

  Claims(Context context, Registry registry, FeedEvents events) {
    withLingering.addAll(registry.feeds().keySet());
    this.context = context;
    this.registry = registry;
    this.events = events;
  }

  public void reviewSoon() {
    reviewDue = true;
  }

  void reassignSoon() {
    reviewDue = true;
    reassignmentDue = true;
  }

  /** One zone's replica has left its origin. */
  void reassignSoon(Name apex) {
    toReassign.add(apex);
  }

  /** One zone is now awaited, or no longer. */
  void reviewWaitSoon(Name apex) {
    waitsChanged.add(apex);
  }

  /** See {@link Moves#keeps}. */
  boolean keeps(@Nullable Zone zone) {
    return registry.moves.keeps(zone);
  }

  /**
   * Whether a replica holds its place against another origin's zone, until its own feed drops it.
   */
  boolean isTaken(@Nullable Zone zone) {
    Feed feed = zone == null ? null : registry.peek(zone.info().origin());
    return keeps(zone) || (zone != null && feed != null && feed.forks.isWithdrawn(zone.apex()));
  }

  /**
   * Whether an origin's list may answer and deny a name. One without deeds does not show the sites
   * that an excerpt leaves out.
   */
  public boolean speaksFor(Feed feed, Name name) {
    Deed deed = registry.tenures.deeds().of(name);
    ListedDeeds listed = feed.deeds.get();
    boolean hasExcerpt = registry.topology().federation.excerpt() != null;
    return deed != null
        && deed.holder().equals(feed.origin)
        && registry.topology().isIsland(feed.origin)
        && (listed == null
            ? !feed.listed() || (deed.since() == 0 && !hasExcerpt)
            : listed.speaksFor(name, deed) || (hasExcerpt && listed.hasRegained(name, deed)));
  }

  /** Shows the claims if they may have changed, and moves the replicas that have to follow. */
  public void review(Replicas replicas, Serving serving) {
    while (reviewDue || !waitsChanged.isEmpty() || !toReassign.isEmpty()) {
      if (reviewDue || !waitsChanged.stream().allMatch(this::standsAlone)) {
        reviewOnce(replicas, serving);
      } else if (!waitsChanged.isEmpty()) {
        reviewWaits();
      } else {
        List<Name> apexes = List.copyOf(toReassign);
        toReassign.clear();
        registry.moves.reassign(replicas, serving, apexes);
      }
    }
    for (String origin : withLingering) {
      liftCaveats(Objects.requireNonNull(registry.peek(origin)), new Remnants(context, replicas));
    }
    withLingering.removeIf(origin -> !hasLingering(origin));
  }

  private boolean hasLingering(String origin) {
    return !Objects.requireNonNull(registry.peek(origin)).caveats.lingering().isEmpty();
  }

  /** Lifts each lingering caveat whose replica has caught up with the list that ended it. */
  private void liftCaveats(Feed feed, Remnants remnants) {
    if (feed.incoming.isUnderWay()) {
      return;
    }
    new TreeMap<>(feed.caveats.lingering())
        .forEach(
            (name, known) -> {
              Listing around = Deeds.nearest(name, feed.catalog::get);
              Heir awaited = around == null ? null : remnants.lacking(feed, around, known);
              if (!known.equals(awaited)) {
                feed.caveats.linger(name, awaited);
              }
              if (awaited == null) {
                lift(new Caveat(name, feed.origin));
              }
            });
  }

  /** Keeps a replica from denying any name until it is followed, and has reached this listing. */
  void doubtUntilCaughtUp(Feed feed, Listing listing) {
    if (!feed.caveats.has(listing.apex())) {
      feed.caveats.linger(listing.apex(), new Heir(listing.id(), listing.sequence()));
      context.editor().setCaveat(new Caveat(listing.apex(), feed.origin), true);
      withLingering.add(feed.origin);
    }
  }

  /** Lets the zone deny the caveat's names again, and wakes their tickets. */
  void lift(Caveat caveat) {
    context.editor().setCaveat(caveat, false);
    events.zoneChanged(TypeMark.subject(caveat.name()));
  }

  /**
   * Whether a zone has a claim only while it is awaited, and no other claim depends on that. It
   * then lies within a plain claim of our own.
   */
  private boolean standsAlone(Name apex) {
    Claim above = apex.isRoot() ? null : context.editor().snapshot().claim(apex.parent());
    return above != null
        && isOurs(above)
        && (above.listed()
            || (above.state() == Claim.State.AWAITED
                && registry.tenures.awaited().containsKey(above.suffix())))
        && context.island().equals(registry.tenures.deeds().holder(apex))
        && registry.tenures.deeds().at(apex) == null
        && registry.topology().wishes().at(apex) == null
        && !context.suffixes().awaitsResume(apex)
        && context.directory().areas().stream().noneMatch(area -> area.isWithin(apex))
        && context.suffixes().local().all().noneMatch(it -> it.isWithin(apex) || apex.isWithin(it));
  }

  private void reviewWaits() {
    Zones before = context.editor().snapshot();
    SortedSet<Name> changed = new TreeSet<>();
    for (Name apex : waitsChanged) {
      boolean awaited = registry.tenures.awaited().containsKey(apex);
      Claim was = before.claim(apex);
      if (awaited != (was != null && was.suffix().equals(apex))) {
        context.editor().setClaim(apex, awaited ? Claim.awaited(apex, context.island()) : null);
        changed.add(apex);
      }
    }
    waitsChanged.clear();
    announce(changed, before, context.editor().snapshot(), Set.of());
  }

  private void reviewOnce(Replicas replicas, Serving serving) {
    reviewDue = false;
    waitsChanged.clear();
    registry.feeds().keySet().stream().filter(this::hasLingering).forEach(withLingering::add);
    registry.tenures.state.unlisted.removeIf(name -> !lacksListedDeeds(name));
    Zones before = context.editor().snapshot();
    Map<Name, Claim> claims = claims(before);
    SortedSet<Name> changed = new TreeSet<>();
    Set<Claim> old = new HashSet<>(before.claims());
    Stream.concat(
            old.stream().filter(claim -> !claim.equals(claims.get(claim.suffix()))),
            claims.values().stream().filter(claim -> !old.contains(claim)))
        .forEach(claim -> changed.add(claim.suffix()));
    changed.forEach(suffix -> context.editor().setClaim(suffix, claims.get(suffix)));
    Zones after = context.editor().snapshot();
    seekSitesBelowLocalZones(claims.values());
    if (reassignmentDue
        || changed.stream()
            .anyMatch(
                name -> isAwaitedFromAnother(before, name) != isAwaitedFromAnother(after, name))) {
      reassignmentDue = false;
      toReassign.clear();
      registry.moves.reassign(replicas, serving);
    }
    Set<Name> wereAreas =
        old.stream()
            .filter(claim -> claim.state() == Claim.State.AREA)
            .map(Claim::suffix)
            .collect(Collectors.toSet());
    announce(changed, before, after, wereAreas);
  }

  /** Wakes the tickets and the requests that these claims held back. */
  private void announce(SortedSet<Name> changed, Zones before, Zones after, Set<Name> wereAreas) {
    for (Name name : changed) {
      Claim was = before.claim(name);
      // With an excerpt, a name that is newly awaited may be an unknown site's. Its tickets must
      // ask.
      boolean wakes =
          (was != null && was.awaited())
              || wereAreas.contains(name)
              || (registry.topology().federation.excerpt() != null
                  && isAwaitedFromAnother(after, name));
      if ((wakes && context.zone(name) == null) || (was != null && heldBackDenials(was))) {
        events.zoneChanged(name);
      }
      if (was != null && isOurs(was) && was.uncharted()) {
        registry.tenures.changed(); // requests for absent names were parked
      }
      if (isOurs(was) || isOurs(after.claim(name))) {
        events.tell(
            new FeedEvent.HidingChanged(name)); // a zone of ours above it may now say more or less
      }
    }
    context
        .suffixes()
        .local()
        .all()
        .filter(
            apex -> changed.stream().anyMatch(name -> name.isWithin(apex) || apex.isWithin(name)))
        .forEach(events::zoneChanged);
  }

  /** Whether names outside local zones may have missed for {@link UnknownCuts} under a claim. */
  private static boolean heldBackDenials(Claim claim) {
    return claim.uncharted() || (!claim.listed() && LocalZones.CATCH_ALLS.contains(claim.suffix()));
  }

  /**
   * A local zone ends at each zone and suffix below it, so its holder's list is followed. An
   * excerpt shows sites only as marks in that list, which go when that suffix moves, so the sites
   * are asked for too. Nobody is told the local zone's name.
   */
  private void seekSitesBelowLocalZones(Collection<Claim> claims) {
    FeedTopology topology = registry.topology();
    for (Name apex : context.suffixes().local().all().toList()) {
      String holder = topology.owner(apex);
      if (holder != null && !registry.feeds().containsKey(holder)) {
        registry.follow(holder);
      }
      if (topology.federation.excerpt() == null) {
        continue;
      }
      claims.stream()
          .filter(claim -> claim.state() == Claim.State.AWAITED)
          .map(Claim::suffix)
          .filter(suffix -> suffix.isWithin(apex) != apex.isWithin(suffix))
          .sorted()
          .forEach(context.directory()::inquire);
    }
  }

  private boolean isOurs(@Nullable Claim claim) {
    return claim != null && claim.island().equals(context.island());
  }

  private boolean isAwaitedFromAnother(Zones zones, Name name) {
    Claim claim = zones.claim(name);
    return claim != null && claim.awaited() && !isOurs(claim);
  }

  private boolean lacksListedDeeds(Name name) {
    Deed deed = registry.tenures.deeds().of(name);
    if (deed == null || deed.holder().equals(context.island())) {
      return false;
    }
    Feed feed = registry.peek(deed.holder());
    // A list without deeds speaks only for generation 0, so no later generation needs this.
    return deed.since() == 0 && (feed == null || feed.deeds.get() == null);
  }

  private Map<Name, Claim> claims(Zones before) {
    Tenures tenures = registry.tenures;
    Deeds deeds = tenures.deeds();
    NavigableSet<Name> bounds = new TreeSet<>(tenures.awaited().keySet());
    bounds.addAll(tenures.state.unlisted);
    bounds.addAll(context.suffixes().awaiting());
    deeds.all().forEach(deed -> bounds.add(deed.suffix()));
    for (Feed feed : registry.feeds().values()) {
      bounds.addAll(feed.seams.uncharted());
      ListedDeeds listed = feed.deeds.get();
      if (!feed.own && listed != null) {
        listed.entries().keySet().stream()
            .filter(suffix -> feed.origin.equals(deeds.holder(suffix)))
            .forEach(bounds::add);
      }
    }
    Map<Name, Claim> claims = new HashMap<>();
    for (Name name : bounds.stream().sorted(Comparator.comparingInt(Name::length)).toList()) {
      Deed deed = deeds.of(name);
      Claim above = Deeds.nearest(name, claims::get);
      Claim claim = deed == null ? null : claim(name, deed, above, before);
      if (claim != null && !isInner(claim, above)) {
        claims.put(name, claim);
      }
    }
    claims.putAll(areas(claims));
    tenures.state.formerCuts.removeIf(
        apex -> before.get(apex) != null || !mayConceal(Deeds.nearest(apex, claims::get)));
    for (Name apex : tenures.state.formerCuts) {
      claims.putIfAbsent(
          apex,
          Claim.awaited(apex, Objects.requireNonNull(Deeds.nearest(apex, claims::get)).island()));
    }
    addNames(claims);
    return claims;
  }

  /** Gives each claim its private names and its new local zones. */
  private void addNames(Map<Name, Claim> claims) {
    Map<Name, SortedSet<Name>> taken = new HashMap<>();
    for (Feed feed : registry.feeds().values()) {
      ListedDeeds listed = feed.own ? null : feed.deeds.get();
      for (Name name : listed == null ? List.<Name>of() : listed.privateNames()) {
        Claim claim = Deeds.nearest(name, claims::get);
        if (claim != null && claim.island().equals(feed.origin)) {
          taken.computeIfAbsent(claim.suffix(), _ -> new TreeSet<>()).add(name);
        }
      }
    }
    Map<Name, SortedSet<Name>> unsure = new HashMap<>();
    SortedSet<Name> charted = registry.tenures.state.chartedLocalZones;
    charted.removeIf(apex -> !context.suffixes().local().has(apex));
    for (Name apex : context.suffixes().local().all().toList()) {
      Claim claim = Deeds.nearest(apex, claims::get);
      if (claim == null || !mayConceal(claim)) {
        charted.add(apex);
      } else if (!charted.contains(apex)) {
        unsure.computeIfAbsent(claim.suffix(), _ -> new TreeSet<>()).add(apex);
      }
    }
    SortedSet<Name> none = Collections.emptySortedSet();
    claims.replaceAll(
        (suffix, claim) ->
            new Claim(
                suffix,
                claim.island(),
                claim.state(),
                List.copyOf(taken.getOrDefault(suffix, none)),
                List.copyOf(unsure.getOrDefault(suffix, none))));
  }

  /** Whether a zone that has left its origin's list may still exist under this claim. */
  private boolean mayConceal(@Nullable Claim claim) {
    return claim != null
        && !isOurs(claim)
        && !claim.island().equals(Claim.NOBODY)
        && switch (claim.state()) {
          case UNLISTED, MOVED, AWAITED, UNCHARTED, VOUCHED -> true;
          case LISTED, MERGED, AREA, VACANT -> false;
        };
  }

  /** A replica has gone. A local zone above it takes its names only once a list agrees. */
  void replicaGone(Name apex) {
    if (Deeds.nearest(apex, name -> context.suffixes().local().has(name) ? name : null) != null) {
      registry.tenures.state.formerCuts.add(apex);
      reviewSoon();
    }
  }

  /**
   * The claims that stand in for the sites which an excerpt of the directory leaves out, or which a
   * restored island may have forgotten. Under another claim they are needed only until its list has
   * come, since that marks those sites.
   */
  private Map<Name, Claim> areas(Map<Name, Claim> held) {
    FeedTopology topology = registry.topology();
    Map<Name, Claim> areas = new HashMap<>();
    if (topology.federation.excerpt() == null && !context.directory().awaitsJoins()) {
      return areas;
    }
    String hub = topology.nearestAuthority();
    for (Name name : context.directory().answered()) {
      if (Deeds.nearest(name, held::get) == null) {
        areas.put(name, new Claim(name, hub, Claim.State.VACANT));
      }
    }
    for (Name area : context.directory().areas()) {
      Claim above = Deeds.nearest(area, held::get);
      if (above == null || (!above.listed() && !held.containsKey(area))) {
        areas.put(area, new Claim(area, above == null ? hub : above.island(), Claim.State.AREA));
      }
    }
    return areas;
  }

  private @Nullable Claim claim(Name name, Deed deed, @Nullable Claim above, Zones before) {
    String holder = deed.holder();
    if (!registry.topology().isIsland(holder)) {
      // The island above may not deny these names until an authority has given them to it.
      return above == null ? null : Claim.awaited(name, Claim.NOBODY);
    }
    Feed feed = registry.peek(holder);
    if (holder.equals(context.island())) {
      return registry.tenures.awaited().containsKey(name) || context.suffixes().awaitsOrder(name)
          ? Claim.awaited(name, holder)
          : new Claim(name, holder, ownState(name));
    }
    if (registry.tenures.state.unlisted.contains(name)) {
      return Claim.awaited(name, holder);
    }
    if (feed == null || !feed.listed()) {
      return new Claim(
          name, holder, knewCuts(before, name, holder) ? Claim.State.MOVED : Claim.State.UNLISTED);
    }
    // A long list's deeds are known before its zones are.
    boolean entering = feed.incoming.isUnderWay() && isAwaitedFromAnother(before, name);
    if (entering || !speaksFor(feed, name)) {
      return Claim.awaited(name, holder);
    }
    Deed rival = rivalAbove(feed, name);
    if (rival != null) {
      // After a move, the origin's next list ends the difference.
      if (rival.since() == 0 && !isAwaitedFromAnother(before, name)) {
        context
            .replica()
            .alarms()
            .report(
                AlarmKind.FOREIGN_ZONE,
                holder,
                "it has the names of %s in a zone under %s, which is not its suffix here"
                    .formatted(name, rival.suffix()));
      }
      return Claim.awaited(name, holder);
    }
    // One mark stands for all that is closed below it.
    Listing listing = feed.catalog.get(name);
    if ((listing != null && listing.hasMoved()) || feed.seams.uncharted().contains(name)) {
      return new Claim(name, holder, Claim.State.UNCHARTED);
    }
    ListedDeeds listed = feed.deeds.get();
    boolean merged = listed != null && listed.isMerged(name);
    return new Claim(name, holder, merged ? Claim.State.MERGED : Claim.State.LISTED);
  }

  /** Whether the cuts under a name were known before it came to a holder whose list we lack. */
  private boolean knewCuts(Zones before, Name name, String holder) {
    Claim was = before.claim(name);
    if (was == null || was.state() == Claim.State.VACANT) {
      // Nobody's names had no cuts, and local zones have answered so. A founder has no claims yet.
      return context.suffixes().local().all().anyMatch(apex -> apex.isWithin(name))
          && !before.claims().isEmpty();
    }
    return was.listed()
        || was.state() == Claim.State.MOVED
        || (was.state() == Claim.State.AWAITED && !was.island().equals(holder));
  }

  private Claim.State ownState(Name name) {
    if (!context.suffixes().mayLackCuts()) {
      return context.directory().mayLackSites() ? Claim.State.VOUCHED : Claim.State.LISTED;
    }
    return context.suffixes().areCutsVouchedFor(name) ? Claim.State.VOUCHED : Claim.State.UNCHARTED;
  }

  /** Another island's deed, if the origin's list puts a name of its own in a zone under that. */
  private @Nullable Deed rivalAbove(Feed feed, Name name) {
    ListedDeeds listed = feed.deeds.get();
    Listing around =
        listed == null || listed.entries().containsKey(name)
            ? null
            : Deeds.nearest(name, feed.catalog::get);
    Deed deed = around == null ? null : registry.tenures.deeds().of(around.apex());
    return deed == null || deed.holder().equals(feed.origin) ? null : deed;
  }

  /**
   * A suffix within another of the same island bars no zone above, once its zones are known. A
   * catch-all does not count while the island's entry lists the suffix: its zone is usually a
   * resolver's, and would deny our names.
   */
  private boolean isInner(Claim claim, @Nullable Claim above) {
    if (above == null
        || !claim.listed()
        || (claim.state() == Claim.State.UNCHARTED && !isOurs(claim))
        || !(above.listed() || registry.tenures.awaited().containsKey(above.suffix()))
        || !claim.island().equals(above.island())) {
      return false;
    }
    Deeds wishes = registry.topology().wishes();
    return wishes.at(claim.suffix()) == null || hasOuter(claim.suffix());
  }

  private boolean hasOuter(Name suffix) {
    Deeds deeds = registry.tenures.deeds();
    return Stream.iterate(deeds.above(suffix), Objects::nonNull, deed -> deeds.above(deed.suffix()))
        .anyMatch(outer -> !LocalZones.CATCH_ALLS.contains(outer.suffix()));
  }
}
