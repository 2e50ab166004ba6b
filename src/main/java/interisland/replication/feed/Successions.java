package interisland.replication.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.time.MissionClock;
import interisland.dns.Name;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.LocalZones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The zones that are between two origins. Each has an {@linkplain Claim#awaited awaited} claim, so
 * its names miss, and are neither refused nor answered from the zone above. Only an island that has
 * lost a suffix can make a zone under it awaited. It acts from format 4, on the state loop.
 */
final class Successions {
  /**
   * A zone that its old origin has removed is awaited until the new origin lacks it this much
   * later. It is then taken to have ended.
   */
  static final long GRACE_MS = 600_000;

  private static final long STILL_THERE = -1;
  private static final long OVERDUE_MS = 3_600_000;
  private static final int MANY_NAMES = 1000;
  private static final long PAUSE_MS = 1000;
  private static final int LISTINGS_A_MS = 10;

  /**
   * A suffix that an island lost, kept until its list shows nothing more under it.
   *
   * @param blind that list is unknown or too old, so any zone may be under the suffix
   */
  record Loss(Name suffix, String island, long at, boolean blind) {}

  /**
   * A zone that its new origin does not have yet.
   *
   * @param removedAt when its old origin removed it, or {@link #STILL_THERE}
   * @param seenAt the elapsed time at which a review first saw that removal
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Gap(Name apex, long removedAt, @Nullable Long seenAt) {}

  /** All that is stored. */
  record State(List<Loss> losses, List<Gap> gaps) {
    static final State NONE = new State(List.of(), List.of());
  }

  private record Moment(long time, long elapsed) {}

  private final Context context;
  private final Registry registry;
  private final FeedListener listener;

  private long nextLookNanos;

  Successions(Context context, Registry registry, FeedListener listener) {
    this.context = context;
    this.registry = registry;
    this.listener = listener;
    nextLookNanos = context.replica().loop().nanos();
  }

  private State state() {
    return Objects.requireNonNullElse(registry.settings.successions, State.NONE);
  }

  /** Notes who has lost what, while their replicas are still here. */
  void suffixesMoved(List<Claim> before) {
    if (before.isEmpty()) {
      return;
    }
    Map<Name, String> owners = new HashMap<>();
    before.forEach(claim -> owners.put(claim.suffix(), claim.island()));
    SortedSet<Name> suffixes = new TreeSet<>(owners.keySet());
    suffixes.addAll(registry.topology().suffixes().keySet());
    List<Loss> losses = new ArrayList<>(state().losses);
    List<Gap> gaps = new ArrayList<>(state().gaps);
    for (Name suffix : suffixes) {
      String old = Objects.requireNonNullElse(FeedTopology.owner(owners, suffix), Claim.NOBODY);
      String owner = owner(suffix);
      boolean ends = owner.equals(Claim.NOBODY) && !registry.topology().isIsland(old);
      if (!old.equals(owner) && !ends) {
        losses.removeIf(loss -> loss.suffix.equals(suffix) && loss.island.equals(old));
        losses.add(loss(suffix, old, context.replica().time()));
        if (owners.containsKey(suffix)) {
          // The old origin may have removed a zone here before it heard, which leaves no mark.
          gaps.add(new Gap(suffix, context.replica().time(), null));
        }
      }
    }
    losses.replaceAll(loss -> loss(loss.suffix, loss.island, loss.at));
    // None is closed here, since only a review may take the marks of moves out of our own list.
    adopt(new State(losses, gaps(gaps, losses, logged(), true)));
  }

  /** Whether a review would change anything. It is for the leader, and looks only now and then. */
  boolean isReviewDue() {
    long nanos = context.replica().loop().nanos();
    if (nanos - nextLookNanos < 0) {
      return false;
    }
    long listings = registry.feeds.values().stream().mapToLong(feed -> feed.catalog.size()).sum();
    nextLookNanos = nanos + (PAUSE_MS + listings / LISTINGS_A_MS) * 1_000_000;
    MissionClock clock = context.replica().clock();
    return areClaimsOutdated()
        || (registry.settings.successions != null
            && (!reviewed(new Moment(clock.now(), clock.elapsed())).equals(state())
                || !spentMarks().isEmpty()));
  }

  /** Which suffixes are inner changes as their islands' formats become known. */
  private boolean areClaimsOutdated() {
    Zones zones = context.editor().snapshot();
    SortedSet<Name> awaited = awaited();
    return registry.settings.claims.stream()
        .filter(claim -> !awaited.contains(claim.suffix()))
        .anyMatch(claim -> isInner(claim) == claim.equals(zones.claim(claim.suffix())));
  }

  /** Brings the state in step with the lists. Returns the own listings that must go. */
  List<Name> review() {
    adopt(reviewed(logged()));
    return spentMarks();
  }

  /** A zone has changed. The names that it now has below an awaited one no longer miss. */
  void committed(Name apex, Ledger.Owners owners) {
    if (registry.settings.successions == null) {
      return;
    }
    SortedSet<Name> changed = new TreeSet<>(owners.upTo(MANY_NAMES + 1));
    for (Name name : changed.size() > MANY_NAMES ? awaited() : changed) {
      Claim claim = awaitedAt(name);
      if (claim != null && name.isWithin(apex) && !apex.isWithin(claim.suffix())) {
        listener.zoneChanged(name);
      }
    }
  }

  private @Nullable Claim awaitedAt(Name name) {
    Claim claim = context.editor().snapshot().claim(name);
    return claim != null && claim.awaited() ? claim : null;
  }

  /** A suffix that has come to this island long ago, and under which a zone is still awaited. */
  @Nullable Loss overdue() {
    if (registry.settings.successions == null) {
      return null;
    }
    List<Name> missing =
        awaited().stream()
            .filter(apex -> context.zone(apex) == null && owner(apex).equals(context.island()))
            .toList();
    return state().losses.stream()
        .filter(loss -> context.since(loss.at) > OVERDUE_MS)
        .filter(loss -> missing.stream().anyMatch(apex -> apex.isWithin(loss.suffix)))
        .findFirst()
        .orElse(null);
  }

  /** Follows the lists that can tell where a name's zone is. */
  void followFor(Name name) {
    follow(owner(name));
    state().losses.stream()
        .filter(loss -> name.isWithin(loss.suffix))
        .forEach(loss -> follow(loss.island));
  }

  /**
   * Whether our list must say that a zone which we no longer have has moved. An island that has not
   * heard of the new suffix would otherwise answer from the zone above.
   */
  boolean needsMark(Name apex) {
    Claim claim = awaitedAt(apex);
    boolean awaited = claim != null && claim.suffix().equals(apex);
    Listing listing = listing(context.island(), apex);
    return !registry.isHidden(apex)
        && (!owner(apex).equals(context.island())
            || (awaited && listing != null && listing.hasMoved()));
  }

  /** Whether a name that none of our zones has is in one that has left us, or is still to come. */
  boolean isMoving(Name name) {
    Claim claim = context.editor().snapshot().claim(name);
    if (claim != null && claim.island().equals(context.island())) {
      return claim.awaited();
    }
    for (Name apex = name; ; apex = apex.parent()) {
      Listing listing = listing(context.island(), apex);
      if (listing != null || apex.isRoot()) {
        return listing != null && listing.hasMoved();
      }
    }
  }

  private List<Name> spentMarks() {
    Feed own = registry.feeds.get(context.island());
    return own == null
        ? List.of()
        : own.catalog.all().stream()
            .filter(Listing::hasMoved)
            .map(Listing::apex)
            .filter(
                apex ->
                    !needsMark(apex)
                        && !registry.vetting.holds(apex)
                        && !context.suffixes().isClosed(apex))
            .toList();
  }

  private Moment logged() {
    return new Moment(context.replica().time(), context.replica().elapsed());
  }

  private State reviewed(Moment now) {
    List<Loss> losses = state().losses;
    return new State(
        losses.stream()
            .filter(this::isOpen)
            .map(loss -> loss(loss.suffix, loss.island, loss.at))
            .toList(),
        gaps(state().gaps, losses, now, false));
  }

  private Loss loss(Name suffix, String island, long at) {
    // A list from before the move may lack a zone, and a refusal would end its tickets for good.
    long needed = isBare(suffix) ? at : 0;
    boolean unknown = registry.topology().isIsland(island) && heardAt(island, at) < needed;
    return new Loss(suffix, island, at, unknown && !owner(suffix).equals(island));
  }

  /** Whether the suffix's owner has no zone at it, and can have none above it. */
  private boolean isBare(Name suffix) {
    String owner = owner(suffix);
    return !has(owner, suffix)
        && (suffix.isRoot()
            || !owner(suffix.parent()).equals(owner)
            || (registry.topology().suffixes().containsKey(suffix) && !hasOuter(suffix)));
  }

  private boolean isOpen(Loss loss) {
    return isUnheard(loss) || lost(loss).containsValue(STILL_THERE);
  }

  /** Whether the island may have zones under the suffix that its list here does not show yet. */
  private boolean isUnheard(Loss loss) {
    return registry.topology().isIsland(loss.island) && heardAt(loss.island, loss.at) < loss.at;
  }

  private List<Gap> gaps(List<Gap> known, List<Loss> losses, Moment moment, boolean withReplicas) {
    long now = moment.time;
    SortedMap<Name, Long> removals = new TreeMap<>();
    Map<Name, Gap> before = new HashMap<>();
    for (Gap gap : known) {
      before.put(gap.apex, gap);
      removals.put(gap.apex, gap.removedAt == STILL_THERE ? now : gap.removedAt);
    }
    for (Loss loss : losses) {
      SortedMap<Name, Long> lost = lost(loss);
      if (withReplicas) {
        // A reply can bring a partial replica before any list has named it.
        zonesOf(loss).forEach(apex -> lost.putIfAbsent(apex, now));
      }
      lost.forEach((apex, time) -> removals.merge(apex, time, Successions::later));
    }
    List<Loss> unheard = losses.stream().filter(this::isUnheard).toList();
    List<Gap> gaps = new ArrayList<>();
    removals.forEach(
        (apex, time) -> {
          String owner = owner(apex);
          Gap old = before.get(apex);
          Long seenAt = old != null && old.removedAt == time ? old.seenAt : null;
          long since = Objects.requireNonNullElse(seenAt, moment.elapsed);
          boolean mayCome =
              time == STILL_THERE
                  // A clock that steps forward ends no wait, as its tickets would end for good.
                  || (old != null && isTimedHere(owner) && moment.elapsed < since + GRACE_MS)
                  || heardAt(owner, now) < time + GRACE_MS
                  || awaitsZoneAbove(owner, apex)
                  || unheard.stream().anyMatch(loss -> mayHold(loss, apex, time));
          if (mayCome && !has(owner, apex)) {
            gaps.add(new Gap(apex, time, time == STILL_THERE ? null : since));
          }
        });
    return gaps;
  }

  /** The gap that stands for a suffix itself shows no zone, so it does not wait for that island. */
  private static boolean mayHold(Loss loss, Name apex, long removedAt) {
    return apex.isWithin(loss.suffix) && !(apex.equals(loss.suffix) && removedAt == loss.at);
  }

  /** The zone may have been merged into the one above, whose list travels ahead of its changes. */
  private boolean awaitsZoneAbove(String owner, Name apex) {
    Feed feed = registry.feeds.get(owner);
    return awaitedAt(apex) != null
        && feed != null
        && !feed.own
        && Remnants.awaited(context, feed, apex, Remnants.Heir.UNKNOWN) != null;
  }

  private static long later(long one, long other) {
    return one == STILL_THERE || other == STILL_THERE ? STILL_THERE : Math.max(one, other);
  }

  /** The zones that went with a suffix, and when their old origin removed each. */
  private SortedMap<Name, Long> lost(Loss loss) {
    SortedMap<Name, Long> lost = new TreeMap<>();
    Feed feed = registry.feeds.get(loss.island);
    if (feed != null && registry.topology().isIsland(loss.island)) {
      for (Listing listing : feed.catalog.all()) {
        if (went(loss, listing.apex())) {
          lost.put(
              listing.apex(),
              listing.hasMoved() ? Math.max(listing.confirmedAt(), loss.at) : STILL_THERE);
        }
      }
    }
    if (loss.island.equals(context.island())) {
      zonesOf(loss).forEach(apex -> lost.put(apex, STILL_THERE)); // the hidden ones too
    }
    return lost;
  }

  private List<Name> zonesOf(Loss loss) {
    return context.editor().snapshot().all().stream()
        .filter(zone -> zone.info().origin().equals(loss.island) && went(loss, zone.apex()))
        .map(Zone::apex)
        .toList();
  }

  private boolean went(Loss loss, Name apex) {
    return apex.isWithin(loss.suffix) && !owner(apex).equals(loss.island);
  }

  private boolean has(String island, Name apex) {
    if (island.equals(context.island())) {
      Zone zone = context.zone(apex);
      return zone != null && zone.info().origin().equals(island);
    }
    Listing listing = listing(island, apex);
    return listing != null && !listing.hasMoved();
  }

  private boolean isTimedHere(String owner) {
    return owner.equals(context.island()) || owner.equals(Claim.NOBODY);
  }

  /** The time up to which we know an island's zones, or -1. */
  private long heardAt(String island, long now) {
    if (isTimedHere(island)) {
      return now;
    }
    Feed feed = registry.feeds.get(island);
    // A heartbeat from a fast clock counts only from its arrival.
    return feed != null && feed.listed()
        ? Math.min(feed.state.beat.time(), context.editor().snapshot().confirmedAt(island))
        : -1;
  }

  private @Nullable Listing listing(String island, Name apex) {
    Feed feed = registry.feeds.get(island);
    return feed == null ? null : feed.catalog.get(apex);
  }

  private String owner(Name name) {
    return Objects.requireNonNullElse(registry.topology().owner(name), Claim.NOBODY);
  }

  private void follow(String island) {
    if (registry.topology().isIsland(island) && !registry.feeds.containsKey(island)) {
      registry.follow(island);
    }
  }

  private void adopt(State next) {
    SortedSet<Name> changed = awaited();
    registry.settings.successions = next.equals(State.NONE) ? null : next;
    next.gaps.forEach(gap -> follow(owner(gap.apex)));
    next.losses.stream()
        .filter(loss -> owner(loss.suffix).equals(context.island()))
        .forEach(loss -> follow(loss.island));
    Zones before = context.editor().snapshot();
    showClaims();
    Zones after = context.editor().snapshot();
    changed.removeIf(
        apex -> after.get(apex) != null || Objects.equals(before.claim(apex), after.claim(apex)));
    changed.forEach(listener::zoneChanged);
  }

  /** Gives the zones the islands' claims, and the awaited ones. */
  void showClaims() {
    SortedMap<Name, Claim> claims = new TreeMap<>();
    registry.settings.claims.stream()
        .filter(claim -> !isInner(claim))
        .forEach(claim -> claims.put(claim.suffix(), claim));
    awaited().forEach(apex -> claims.put(apex, new Claim(apex, owner(apex), false, true)));
    context.editor().setClaims(List.copyOf(claims.values()));
  }

  /** A suffix within another of the same island bars no zone above, once its zones are known. */
  private boolean isInner(Claim claim) {
    return claim.listed()
        && !claim.suffix().isRoot()
        && owner(claim.suffix().parent()).equals(claim.island())
        && hasOuter(claim.suffix());
  }

  /** A catch-all does not count. Its zone is usually a resolver's, and would deny our names. */
  private boolean hasOuter(Name suffix) {
    return registry.settings.claims.stream()
        .map(Claim::suffix)
        .anyMatch(
            outer -> suffix.parent().isWithin(outer) && !LocalZones.CATCH_ALLS.contains(outer));
  }

  private SortedSet<Name> awaited() {
    SortedSet<Name> apexes = new TreeSet<>();
    state().gaps.forEach(gap -> apexes.add(gap.apex));
    state().losses.stream().filter(Loss::blind).forEach(loss -> apexes.add(loss.suffix));
    return apexes;
  }
}
