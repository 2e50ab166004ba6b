package interisland.replication.feed.move;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.Directory;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Title;
import interisland.origin.serial.Ceiling;
import interisland.origin.serial.LastShown;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.UnseenSerials;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.publish.Hiding;
import interisland.replication.feed.publish.Partings;
import interisland.replication.feed.registry.FollowerTable;
import interisland.replication.feed.registry.Papers;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.ZoneSettings;
import interisland.replication.feed.state.Strand;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Signs over the suffixes that this island holds and an authority has offered to another. */
public record Giving(Context context, Registry registry) {
  private static final int MOST_DEEDS = 500;

  /** Each deed takes a few looks at every zone. */
  private static final int MOST_ZONE_LOOKS = 100_000;

  /** Whether there is a deed to sign. It changes nothing. */
  public boolean isDue() {
    return !due(1).isEmpty();
  }

  /** Longer suffixes go first, so that the deed of a shorter one leaves them out. */
  private List<Deed> due(int most) {
    List<Deed> deeds = new ArrayList<>();
    Set<Name> above = new HashSet<>();
    for (Title title : registry.topology().offered()) {
      if (!above.contains(title.suffix()) && isReady(title)) {
        deeds.add(deed(title));
      }
      if (deeds.size() == most) {
        break;
      }
      for (Name name = title.suffix(); !name.isRoot(); name = name.parent()) {
        above.add(name.parent());
      }
    }
    return deeds;
  }

  /**
   * Whether this island may sign the suffix over now. An island that may have forgotten orders
   * about those names has nothing sure to hand over. Nor has one whose primary has yet to confirm a
   * zone, or that awaits the suffix's own papers. A taker that runs 0.5 would keep nothing for the
   * zones' subscribers.
   */
  private boolean isReady(Title title) {
    String taker = requireNonNull(title.newestOffer()).taker();
    return registry.topology().isIsland(taker)
        && context.directory().keyring().knows(taker)
        && !context.transport().isOutdated(taker)
        && !registry.tenures.mustAwaitPapers(title.suffix())
        && isSureOf(title.suffix());
  }

  private boolean isSureOf(Name suffix) {
    OwnSuffixes suffixes = context.suffixes();
    List<Zone> leaving = currentZones(goesWith(suffix));
    // A forgotten hide cannot concern a suffix that has no zone, such as a new site's.
    Predicate<Name> inDoubt =
        leaving.isEmpty() && !context.directory().awaitsJoins()
            ? suffixes::awaitsOrder
            : suffixes::awaitsResume;
    return !inDoubt.test(suffix)
        && suffixes.awaiting().stream().filter(goesWith(suffix)).noneMatch(inDoubt)
        && leaving.stream().noneMatch(OwnSerials::awaitsPrimary);
  }

  /**
   * Refuses a new site's suffix that could not be signed over at once, or that a forgotten site may
   * have. It changes nothing.
   */
  public void requireGivable(Name suffix) {
    if (!isSureOf(suffix)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island was restored, and cannot give out %s yet. Add the site once `resume` has"
                  + " taken effect; `interisland status` shows what is awaited")
              .formatted(suffix));
    }
  }

  private Deed deed(Title title) {
    Title.Offer offer = requireNonNull(title.newestOffer());
    Deed held = requireNonNull(registry.topology().deeds().of(title.suffix()));
    long since = offer.taker().equals(context.island()) ? held.since() : offer.generation();
    return new Deed(title.suffix(), offer.generation(), since, offer.taker(), context.island());
  }

  /**
   * Signs deeds that are {@linkplain #isDue due}, and says whether there were any. Many go
   * together, as each change to the directory takes time by its size. Only in a command.
   */
  public boolean sign(Hiding hiding, boolean apart) {
    int zones = context.editor().snapshot().all().size();
    Map<Deed, byte[]> enclosed = new LinkedHashMap<>();
    Map<Deed, byte[]> whole = new LinkedHashMap<>();
    Predicate<byte[]> isLong = bytes -> apart || bytes.length > Directory.MAX_PAPERS_BYTES;
    for (Deed deed : due(Math.clamp(MOST_ZONE_LOOKS / (zones + 1), 1, MOST_DEEDS))) {
      if (deed.holder().equals(context.island())) {
        enclosed.put(deed, new byte[0]);
        continue;
      }
      for (Zone zone : currentZones(goesWith(deed.suffix()))) {
        registry.tenures.handOver(zone.apex(), deed);
        new Partings(context, registry).leaveUnlisted(zone);
      }
      Papers papers = papers(deed.suffix(), hiding);
      tellEarlierHolders(deed, papers);
      byte[] bytes = papers.toBytes();
      whole.put(deed, bytes);
      enclosed.put(deed, isLong.test(bytes) ? papers.toAbridgedBytes(deed.suffix()) : bytes);
    }
    if (!enclosed.isEmpty()) {
      context.directory().convey(enclosed);
    }
    whole.forEach((deed, bytes) -> keep(deed, bytes, isLong.test(bytes)));
    return !enclosed.isEmpty();
  }

  /**
   * A taker that lists a zone ahead of its papers begins a strand at our last version. Earlier
   * holders would take that for a sign of a {@code hide}, and drop their tails.
   */
  private void tellEarlierHolders(Deed deed, Papers papers) {
    List<Control.Run> strands = new ArrayList<>();
    for (FollowerTable.Followed zone : requireNonNull(papers.followed()).all()) {
      Strand strand = zone.strand();
      if (strand != null && strand.began() != strand.reached() && !registry.isHidden(zone.apex())) {
        strands.add(new Control.Run(zone.apex(), strand.began(), strand.reached()));
      }
    }
    for (String island :
        requireNonNull(registry.topology().federation.title(deed.suffix())).islands()) {
      if (registry.topology().isIsland(island)
          && !List.of(context.island(), deed.holder()).contains(island)) {
        strands.stream()
            .gather(Gatherers.windowFixed(Control.MAX_PLACES))
            .forEach(
                some ->
                    context.send(
                        island, new Control(context.island(), 0, new Control.HandedOn(some))));
      }
    }
  }

  private void keep(Deed deed, byte[] whole, boolean isLong) {
    new MissingPapers(context, registry).keep(deed, whole, isLong);
    if (isLong) {
      new LongPapers(context, registry.tenures)
          .send(deed.holder(), deed.suffix(), deed.generation(), whole);
    }
  }

  private Papers papers(Name suffix, Hiding hiding) {
    Predicate<Name> goes = goesWith(suffix);
    OwnSerials serials = new OwnSerials(context.replica(), context.ledger());
    SortedMap<Name, Papers.@Nullable Promise> promises = new TreeMap<>();
    // A local zone may go on from the serials of one that was published at its apex.
    Stream.concat(serials.removed().stream(), context.suffixes().local().all())
        .filter(goes)
        .forEach(apex -> promises.put(apex, null));
    for (Zone zone : currentZones(goes)) {
      promises.put(
          zone.apex(),
          zone.whole()
              ? new Papers.Promise(Papers.brief(zone.head().digest()), context.island())
              : Papers.Promise.ANY);
    }
    registry
        .tenures
        .awaited()
        .forEach(
            (apex, promise) -> {
              if (goes.test(apex)) {
                promises.put(apex, promise);
              }
            });
    if (promises.get(suffix) == null && cutsZone(suffix, promises.isEmpty())) {
      promises.put(suffix, Papers.Promise.partOfZoneAt(context.island()));
    }
    // A removed island left no papers, but its zones may have been shown here.
    LastShown.apexes(context.store()).stream()
        .filter(goes)
        .forEach(apex -> promises.putIfAbsent(apex, null));
    List<Papers.Apex> apexes = new ArrayList<>();
    promises.forEach(
        (apex, promise) -> apexes.add(new Papers.Apex(apex, promise, ceiling(serials, apex))));
    UnseenSerials unseen = new UnseenSerials(context.store());
    Deed held = requireNonNull(registry.topology().deeds().of(suffix));
    // Version 0.6 noted no leap when it took a suffix.
    long leap = Math.max(unseen.at(suffix), unseen.leapOf(held));
    return new Papers(
        context.suffixes().awaitsPublish(suffix)
            || context.suffixes().closed().stream().anyMatch(goes),
        hiding.patternsWithin(suffix).stream().filter(each -> goes.test(each.base())).toList(),
        apexes,
        followed(serials, apexes),
        settings(goes),
        promises.keySet().stream().filter(this::isOverlapped).toList(),
        false,
        leap,
        apexes.stream()
            .map(apex -> registry.tenures.breaks.toHandOver(registry.takeOwn(), apex.name(), held))
            .toList());
  }

  /**
   * Whether a zone above has the name, or is awaited and so may have it. A delegation counts, as it
   * may hide records.
   */
  private boolean isOverlapped(Name apex) {
    for (Name name = apex; !name.isRoot(); name = name.parent()) {
      Zone above = context.zone(name.parent());
      if (registry.tenures.awaited().containsKey(name.parent())
          || (above != null && above.whole() && isCurrent(above) && above.exists(apex))) {
        return true;
      }
    }
    return false;
  }

  private List<ZoneSettings> settings(Predicate<Name> goes) {
    return Stream.concat(
            currentZones(goes).stream().map(zone -> ZoneSettings.of(context, zone)),
            registry.tenures.awaited().keySet().stream()
                .filter(goes)
                .flatMap(apex -> registry.tenures.settings(apex).stream()))
        .filter(ZoneSettings::differFromUsual)
        .toList();
  }

  private FollowerTable followed(OwnSerials serials, List<Papers.Apex> apexes) {
    List<FollowerTable.Followed> followed = new ArrayList<>();
    for (Papers.Apex apex : apexes) {
      Zone zone = context.zone(apex.name());
      List<String> islands = new ArrayList<>(registry.holders(apex.name()).keySet());
      if (registry.tenures.awaited().containsKey(apex.name())
          && ZonePattern.anyMatches(registry.settings.patterns, apex.name())) {
        islands.add(context.island()); // we pass on a zone that we subscribe to, and never added
      }
      long sequence =
          zone != null && isCurrent(zone)
              ? zone.head().sequence()
              : serials.inheritedSequence(apex.name());
      // Islands that subscribe later rely on the sequence too, if the zone comes back here.
      if (apex.promise() != null && (sequence > 0 || !islands.isEmpty())) {
        followed.add(
            new FollowerTable.Followed(
                apex.name(),
                sequence,
                strand(apex.name()),
                islands,
                registry.takeOwn().followers.giversSerial(apex.name())));
      }
    }
    return FollowerTable.of(followed);
  }

  private @Nullable Strand strand(Name apex) {
    Feed own = registry.takeOwn();
    Listing listing = own.catalog.get(apex);
    Zone listed = listing == null ? null : own.held(listing.id());
    Strand strand = own.followers.strand(apex);
    return listed == null ? strand : Strand.leaving(strand, listed.head().digest());
  }

  /**
   * Whether the suffix takes names from a zone that stays here, so that they need a new zone. If no
   * zone goes with the suffix ({@code alone}), the names that were denied count too.
   */
  private boolean cutsZone(Name suffix, boolean alone) {
    Deeds deeds = registry.topology().deeds();
    Zones zones = context.editor().snapshot();
    Zone above = zones.enclosing(suffix);
    while (above != null
        && context.suffixes().local().has(above.apex())
        && !above.apex().isRoot()) {
      above = zones.enclosing(above.apex().parent());
    }
    return above != null
        && above.whole()
        && isCurrent(above)
        && ((alone && Objects.equals(deeds.of(above.apex()), deeds.of(suffix)))
            || requireNonNull(above.verdict(suffix)).kind() != Verdict.Kind.ABSENT);
  }

  private boolean isCurrent(Zone zone) {
    return context.isHeldByDeed(zone) && !context.suffixes().isOutdated(zone.apex());
  }

  private List<Zone> currentZones(Predicate<Name> goes) {
    return context.editor().snapshot().all().stream()
        .filter(zone -> isCurrent(zone) && goes.test(zone.apex()))
        .toList();
  }

  private @Nullable Ceiling ceiling(OwnSerials serials, Name apex) {
    Zone zone = context.zone(apex);
    boolean numbered = (zone != null && zone.soa() != null) || serials.lastSerial(apex).isPresent();
    return numbered ? serials.handOver(apex) : null;
  }

  /** The names that a deed of this suffix would govern. */
  private Predicate<Name> goesWith(Name suffix) {
    Deeds deeds = registry.topology().deeds();
    Deed held = deeds.of(suffix);
    return name -> name.isWithin(suffix) && Objects.equals(deeds.of(name), held);
  }
}
