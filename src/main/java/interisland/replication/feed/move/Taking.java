package interisland.replication.feed.move;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.origin.serial.Ceiling;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.serial.UnseenSerials;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.replication.feed.model.Unreported;
import interisland.replication.feed.publish.Hiding;
import interisland.replication.feed.publish.HubQuestions;
import interisland.replication.feed.publish.Partings;
import interisland.replication.feed.registry.Breaks;
import interisland.replication.feed.registry.FollowerTable;
import interisland.replication.feed.registry.Papers;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Tenures;
import interisland.replication.feed.registry.ZoneSettings;
import interisland.replication.feed.state.Followers;
import interisland.replication.feed.state.Strand;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings this island's own zones in step with the directory's deeds. A zone stays current only
 * while the island has held its name without a break. It runs only while a command is applied.
 */
public record Taking(Context context, Registry registry, Hiding hiding) {
  /** Follows the directory's deeds, and returns whether any has changed or has come with papers. */
  public boolean follow() {
    Tenures tenures = registry.tenures;
    Deeds before = tenures.deeds();
    Deeds after = registry.topology().deeds();
    boolean founding = tenures.isUnfounded();
    boolean changed = tenures.adopt(after);
    Map<Deed, byte[]> papers = new LongPapers(context, tenures).take();
    if (!changed && papers.isEmpty() && !context.directory().hasPapers()) {
      return false;
    }
    context.directory().takePapers().forEach(papers::putIfAbsent);
    if (!founding) {
      outdateLostZones(before, after);
    }
    SortedSet<Name> suffixes = new TreeSet<>();
    Stream.concat(before.all().stream(), after.all().stream())
        .forEach(deed -> suffixes.add(deed.suffix()));
    for (Name suffix : suffixes) {
      Deed old = before.of(suffix);
      Deed deed = after.of(suffix);
      if (deed != null && deed.suffix().equals(suffix) && !deed.equals(old)) {
        new UnseenSerials(context.store()).seen(deed);
        new MissingPapers(context, registry).dropBefore(deed);
      }
      if (deed != null && deed.holder().equals(context.island())) {
        if (founding && deed.generation() == 0) {
          continue; // a founder's suffix is open, or awaits resume
        }
        byte[] sealed = deed.suffix().equals(suffix) ? papers.get(deed) : null;
        boolean useless = sealed != null && sealed.length == 0;
        take(suffix, old, deed, sealed == null || useless ? null : read(suffix, sealed));
        if (useless) {
          tenures.despairOfPapers(suffix);
        }
      } else if (deed != null && old != null && !deed.continues(old)) {
        tenures.awaitList(suffix);
        tenures.endWaitForPapers(suffix);
      }
    }

    return true;
  }

  private void outdateLostZones(Deeds before, Deeds after) {
    for (Zone zone : context.editor().snapshot().all()) {
      if (context.isHeldByDeed(zone) && !isKept(zone.apex(), before, after)) {
        registry.tenures.outdate(zone.apex());
      }
    }
    List.copyOf(registry.tenures.awaited().keySet()).stream()
        .filter(apex -> !isKept(apex, before, after))
        .forEach(registry.tenures::endWait);
  }

  private boolean isKept(Name name, Deeds before, Deeds after) {
    Deed old = before.of(name);
    Deed deed = after.of(name);
    return old != null
        && deed != null
        && deed.holder().equals(context.island())
        && deed.continues(old);
  }

  private static Papers read(Name suffix, byte[] bytes) {
    try {
      return Papers.read(bytes);
    } catch (MalformedException _) {
      return Papers.unknown(suffix);
    }
  }

  private void take(Name suffix, @Nullable Deed old, Deed deed, @Nullable Papers papers) {
    OwnSuffixes suffixes = context.suffixes();
    Tenures tenures = registry.tenures;
    boolean gained = old == null || !deed.continues(old);
    if (!gained && (papers == null || !tenures.awaitsPapers(suffix))) {
      return; // papers can come twice, and abridged ones after the whole
    }
    passUnseenSerials(suffix, old, deed, papers, gained);
    if (papers != null) {
      // An island that was formed from an export has had the deed without knowing what it promised.
      boolean unchecked = !gained;
      boolean open = inherit(suffix, papers, gained);
      if (gained || (!suffixes.wasRestored() && suffixes.awaitsPublish(suffix))) {
        suffixes.arrived(suffix, !open || papers.abridged());
      }
      if (unchecked) {
        endWaitForUnknownZone(suffix);
      }
      // A copy that was kept for export has its sequences already.
      Set<Name> kept = Set.copyOf(suffixes.outdatedZones());
      Map<Name, ZoneSettings> settings = new HashMap<>();
      Objects.requireNonNullElse(papers.settings(), List.<ZoneSettings>of()).stream()
          .filter(ZoneSettings::hasValidBound)
          .forEach(each -> settings.put(each.apex(), each));
      papers.apexes().stream()
          .filter(apex -> deed.equals(registry.topology().deeds().of(apex.name())))
          .map(
              apex ->
                  unchecked && wasMerged(apex.name(), papers)
                      ? new Papers.Apex(apex.name(), null, apex.ceiling())
                      : apex)
          .forEach(apex -> await(apex, settings.get(apex.name()), unchecked));
      inheritBreaks(deed, papers, gained);
      FollowerTable named = papers.followed();
      List<FollowerTable.Followed> followed = named == null ? List.of() : named.all();
      dropUnnamedFollowers(deed, followed);
      followed.stream()
          .filter(each -> deed.equals(registry.topology().deeds().of(each.apex())))
          .forEach(each -> expectFollowers(each, unchecked && !kept.contains(each.apex())));
      noteGiversSerials(papers, followed);
      if (papers.abridged()) {
        tenures.awaitPapers(suffix);
      } else {
        tenures.endWaitForPapers(suffix);
      }
    } else if (old != null || deed.generation() > 0 || suffixes.wasRestored()) {
      suffixes.arrived(suffix, true);
      if (!deed.giver().equals(Deed.NOBODY)) {
        tenures.awaitPapers(suffix);
      }
      if (old != null && (!deed.giver().equals(Deed.NOBODY) || isFromLivingIsland(old))) {
        await(Papers.unknown(suffix).apexes().getFirst(), null, false);
      }
    }
  }

  /** Late papers leave alone a break that an order has made here meanwhile. */
  private void inheritBreaks(Deed deed, Papers papers, boolean gained) {
    Breaks breaks = registry.tenures.breaks;
    for (int i = 0; i < papers.apexes().size(); i++) {
      Papers.Apex apex = papers.apexes().get(i);
      Name name = apex.name();
      if (!deed.equals(registry.topology().deeds().of(name))) {
        continue;
      }
      if (apex.promise() == null || apex.promise().isAny()) {
        breaks.ordered(name);
      } else if (gained
          || registry.tenures.awaited().containsKey(name)
          || breaks.inherited(name) != null) {
        breaks.inherit(name, papers.lastBreak(i));
      }
    }
  }

  /** Without papers, any zone was awaited at the suffix. They now say which zones are. */
  private void endWaitForUnknownZone(Name suffix) {
    if (registry.tenures.awaitsUnknownZone(suffix)) {
      registry.tenures.endWait(suffix);
    }
  }

  /** A ceiling has the serial that was last listed, unless the giver never listed the zone. */
  private void noteGiversSerials(Papers papers, List<FollowerTable.Followed> followed) {
    Map<Name, Integer> serials = new HashMap<>();
    papers.apexes().stream()
        .filter(apex -> apex.ceiling() != null)
        .forEach(apex -> serials.put(apex.name(), requireNonNull(apex.ceiling()).serial()));
    followed.stream()
        .filter(zone -> zone.serial() != null)
        .forEach(zone -> serials.put(zone.apex(), zone.serial()));
    Followers followers = registry.takeOwn().followers;
    serials.forEach(
        (apex, serial) -> {
          if (!isListed(apex)) {
            followers.noteGiversSerial(apex, serial);
          }
        });
  }

  private boolean isListed(Name apex) {
    Listing listing = registry.takeOwn().catalog.get(apex);
    return listing != null && !listing.hasMoved();
  }

  /**
   * Has the zones under a suffix pass the serials that a removed island may have given them. That
   * includes those which began here before it was known, as from the island's first files.
   *
   * @param old the last deed that this island saw, which tells what papers of 0.6 do not
   */
  private void passUnseenSerials(
      Name suffix, @Nullable Deed old, Deed deed, @Nullable Papers papers, boolean gained) {
    UnseenSerials unseen = new UnseenSerials(context.store());
    long known = gained ? 0 : unseen.at(suffix);
    Long told = papers == null ? null : papers.leap();
    unseen.set(
        suffix,
        told != null ? told : unseen.leapOf(gained && papers != null && old != null ? old : deed));
    long leap = unseen.at(suffix);
    if (leap <= known || (gained && context.suffixes().wasRestored())) {
      return; // a rebuilding's leap is longer
    }
    OwnSerials serials = new OwnSerials(context.replica(), context.ledger());
    for (Zone zone : context.editor().snapshot().all()) {
      if (registry.tenures.isCurrent(zone)
          && SerialGuard.isNumberedBy(context.island(), zone)
          && deed.equals(registry.topology().deeds().of(zone.apex()))
          && deed.suffix().equals(suffix)
          && !registry.tenures.beganAfterMove(zone.apex(), null)
          && (papers == null || papers.ceiling(zone.apex()) == null)) {
        serials.passUnseen(zone, leap);
      }
    }
  }

  /** Whether a rebuilt island has a zone's names in the zone above, which had none at the move. */
  private boolean wasMerged(Name name, Papers papers) {
    Zone above = context.editor().snapshot().enclosing(name);
    List<Name> overlapped = papers.overlapped();
    Ceiling ceiling = above == null ? null : papers.ceiling(above.apex());
    return above != null
        && ceiling != null
        && overlapped != null
        && !above.apex().equals(name)
        && above.whole()
        && registry.tenures.isCurrent(above)
        && Papers.hasNamesAt(above, name)
        && !overlapped.contains(name)
        && registry.tenures.beganAfterMove(above.apex(), ceiling);
  }

  /** Whether the last holder may still have zones under the suffix, though it signed no deed. */
  private boolean isFromLivingIsland(Deed old) {
    return !old.holder().equals(context.island()) && registry.topology().isIsland(old.holder());
  }

  /** A zone that was listed ahead of its papers took every island for a follower. */
  private void dropUnnamedFollowers(Deed deed, List<FollowerTable.Followed> followed) {
    Map<Name, List<String>> named = new HashMap<>();
    followed.forEach(each -> named.put(each.apex(), each.islands()));
    Followers followers = registry.takeOwn().followers;
    for (Name apex : followers.zones()) {
      if (registry.tenures.isAheadOfPapers(apex)
          && deed.equals(registry.tenures.deeds().of(apex))) {
        followers.of(apex).stream()
            .filter(island -> !named.getOrDefault(apex, List.of()).contains(island))
            .forEach(island -> new Partings(context, registry).dropFollower(apex, island));
      }
    }
  }

  /**
   * Has a zone go on from the giver's last version, for the islands that held it whole.
   *
   * @param late whether the papers have come after the deed, so that the zone may be here already
   */
  private void expectFollowers(FollowerTable.Followed zone, boolean late) {
    if (zone.sequence() < 0 || zone.sequence() >= Catalog.MAX_NUMBER / 2) {
      return;
    }
    Name apex = zone.apex();
    Followers followers = registry.takeOwn().followers;
    List<String> islands =
        zone.islands().stream()
            .flatMap(key -> new HubQuestions(context, registry).resolveOwn(apex, key).stream())
            .filter(
                key ->
                    !context.island().equals(key)
                        && (Unreported.of(key) != null || registry.topology().isIsland(key)))
            .toList();
    Zone added = context.zone(apex);
    if (registry.tenures.awaited().containsKey(apex)) {
      OwnSerials serials = new OwnSerials(context.replica(), context.ledger());
      serials.inheritSequence(apex, zone.sequence());
      Tails.Tail tail = registry.takeOwn().tails.get(apex);
      if (tail != null && tail.last() == zone.sequence()) {
        serials.expectBack(apex, tail.head()); // 0.6 noted that nowhere else
      }
      followers.set(apex, Cursor.NONE, islands, zone.strand());
      if (islands.isEmpty() && !zone.islands().isEmpty()) {
        followers.keepStrand(apex, zone.strand()); // this island follows it again if it moves on
      }
    } else if (late
        && added != null
        && added.whole()
        && registry.tenures.isCurrent(added)
        && !isListed(apex)
        && !wasListedAhead(added, zone)) {
      goOnFrom(zone, added, islands);
    }
  }

  /** Whether others may have seen the zone's sequences, though it has been hidden since. */
  private boolean wasListedAhead(Zone added, FollowerTable.Followed given) {
    long least =
        Strand.sequenceWithoutPapers(requireNonNull(registry.tenures.deeds().of(added.apex())));
    return added.head().sequence() >= least && given.sequence() < least;
  }

  /** Renumbers a zone that is here ahead of its papers and is not listed, but never backwards. */
  private void goOnFrom(FollowerTable.Followed given, Zone added, List<String> islands) {
    Name apex = added.apex();
    Followers followers = registry.takeOwn().followers;
    long first = registry.tenures.addedAt(apex);
    // Others may have seen a zone that has come back, whose sequence was lost on the way.
    new Partings(context, registry).renumber(added, Math.max(0, given.sequence() - first));
    followers.set(apex, Cursor.NONE, islands, given.strand());
  }

  /** Hides what the giver hid, and says whether the suffix may then be open. */
  private boolean inherit(Name suffix, Papers papers, boolean gained) {
    List<ZonePattern> patterns = papers.hidden();
    // An earlier stay of the suffix may have left patterns here, which later holders withdrew.
    boolean replaces = gained && !papers.closed();
    return patterns.stream().allMatch(each -> isConfinedTo(suffix, each))
        && hiding.inherit(patterns, each -> replaces && isConfinedTo(suffix, each))
        && !papers.closed();
  }

  /** Whether a pattern chooses no zone of ours but those under this suffix's own deed. */
  private boolean isConfinedTo(Name suffix, ZonePattern pattern) {
    Deeds deeds = registry.topology().deeds();
    Deed deed = requireNonNull(deeds.at(suffix));
    return deed.equals(deeds.of(pattern.base()))
        && context.suffixes().all().stream()
            .noneMatch(other -> !other.equals(suffix) && pattern.matches(other));
  }

  /**
   * Awaits a zone that the papers name, unless it is current here. With {@code unchecked}, a zone
   * that is here already stays current only if it began as the promised version.
   */
  private void await(Papers.Apex apex, @Nullable ZoneSettings settings, boolean unchecked) {
    Name name = apex.name();
    Zone zone = context.zone(name);
    boolean own = zone != null && context.isHeldByDeed(zone);
    Papers.Promise promise = apex.promise();
    if (promise == null && context.suffixes().local().has(name)) {
      return; // no zone moves, and the giver's serials are of another history
    }
    Ceiling ceiling = apex.ceiling();
    OwnSerials serials = new OwnSerials(context.replica(), context.ledger());
    if (zone != null && own && !context.suffixes().isOutdated(name)) {
      // A zone from a primary or a resolver cannot be compared.
      if (!unchecked
          || !SerialGuard.isNumberedBy(context.island(), zone)
          || registry.tenures.beganAfterMove(name, ceiling)) {
        return;
      }
      if (promise == null || promise.isAny()) {
        if (ceiling != null) {
          serials.takeOverLate(zone, ceiling);
        }
        return;
      }
    }
    if (zone != null
        && own
        && promise != null
        && (promise.matches(zone.head().digest())
            || registry.tenures.wasAddedAs(zone, promise, apex.ceiling()))
        && !serials.isBelowFloor(zone)) {
      // The island has this very version, as when a move is called off.
      if (context.suffixes().isOutdated(name) && registry.tenures.breaks.inherited(name) == null) {
        registry.tenures.breaks.inherit(name, ListedAt.UNKNOWN);
      }
      context.suffixes().current(name);
      registry.tenures.forgetHandOver(name);
      if (settings != null) {
        settings.applyLate(context, registry.takeOwn(), zone, promise);
      }
      registry.tenures.acknowledge(name, promise);
      return;
    }
    registry.tenures.outdate(name);
    if (ceiling != null) {
      boolean hadLocal = context.suffixes().local().everHad(name);
      serials.takeOver(name, hadLocal ? serials.pastLocal(name, ceiling) : ceiling);
    }
    // Names that come back to the zone which they left need no new zone.
    if (promise != null && !promise.isPartOfZoneAt(context.island())) {
      registry.tenures.await(name, promise, settings);
    }
  }
}
