package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.Branches;
import interisland.replication.feed.registry.Heartbeats;
import interisland.replication.feed.registry.Tenures;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.CaveatChanges;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Timeline;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.LocalZones;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps our own zone list, and makes its heartbeats. It runs only while a command is applied. */
public final class Publisher {
  private static final int MAX_CHANGES_READ = 10_000;

  private final Context context;
  private final Heartbeats heartbeats;
  private final Stamper stamper;

  /** Zones that were added, replaced or removed in this log entry. */
  private final SortedSet<Name> replaced = new TreeSet<>();

  /**
   * Hidden and closed zones that changed in this log entry. No subscriber will ever release their
   * history.
   */
  private final SortedSet<Name> unreleased = new TreeSet<>();

  /** The private names that this log entry changed in a root or {@code arpa} zone. */
  private final Set<Name> privateChanges = new TreeSet<>();

  /** Those zones, if it changed too many names to look at each. */
  private final Set<Name> muchChanged = new HashSet<>();

  /** Whether a listed zone got a shorter staleness bound, or turned fresh, in this log entry. */
  private boolean ageChanged;

  private final Predicate<Name> hidden;

  private final Supplier<Tenures> tenures;
  private final Supplier<Partings> partings;

  public Publisher(
      Context context,
      Heartbeats heartbeats,
      Predicate<Name> hidden,
      Supplier<Tenures> tenures,
      Supplier<Partings> partings) {
    this.partings = partings;
    this.tenures = tenures;
    this.hidden = hidden;
    this.context = context;
    this.heartbeats = heartbeats;
    stamper = new Stamper(context);
  }

  /** A full disk can cut a log entry short, and what it had noted is then no part of the state. */
  public void reload() {
    stamper.reload();
    ageChanged = false;
    privateChanges.clear();
    muchChanged.clear();
    replaced.clear();
    unreleased.clear();
  }

  public void replaced(Feed own, Name apex) {
    tenures.get().caveats.review(apex);
    Listing listing = own.catalog.get(apex);
    boolean staysMarked = listing != null && listing.hasMoved() && needsMark(apex);
    if (!staysMarked && (listing != null || ownZone(apex) != null || needsMark(apex))) {
      replaced.add(apex);
    }
  }

  /** Stamps a transaction. A zone that is not listed gets its stamp with its listing. */
  public void committed(Feed own, Name apex, Head before, Ledger.Owners owners) {
    tenures.get().reservations.committed(apex, owners);
    Listing listing = own.catalog.get(apex);
    if (listing == null || listing.hasMoved()) {
      tenures.get().changedUnlisted(apex, before);
    } else if (own.epoch() == context.replica().epoch()) {
      Branches.note(own, apex, stamper.next(own));
      if (LocalZones.CATCH_ALLS.contains(apex)) {
        Set<Name> changed = owners.upTo(MAX_CHANGES_READ);
        if (changed.size() < MAX_CHANGES_READ) {
          changed.stream()
              .filter(name -> LocalZones.covers(apex, name))
              .forEach(privateChanges::add);
        } else {
          muchChanged.add(apex);
        }
      }
    }
  }

  /** Ends the present run, as the island may have gone back in time. */
  public void interrupted(Feed own) {
    stamper.interrupt(own);
  }

  /**
   * Begins a run, so that islands ask again about their {@link
   * interisland.replication.feed.subscribe.ForgottenZones}.
   */
  void hid(Feed own) {
    stamper.branch(own);
    tenures.get().caveats.reviewAll();
    beat(own);
  }

  /**
   * Whether subscribers must hear at once: the bound is shorter, or a stale zone is fresh again.
   */
  private boolean changesStaleness(Listing listing, ZoneInfo info) {
    long now = context.replica().time();
    return info.staleAfterMs() < listing.shape().staleAfterMs()
        || (listing.confirmedAt() != ZoneInfo.WITH_ORIGIN
            && info.isStaleAt(now - listing.confirmedAt())
            && !info.isStaleAt(now - info.credibleAt(now)));
  }

  /** Whether the list is wrong in having, or in lacking, a zone or a mark at the apex. */
  boolean isMislisted(Feed own, Name apex) {
    Listing listing = own.catalog.get(apex);
    return listing == null
        ? ownZone(apex) != null || needsMark(apex)
        : listing.hasMoved() ? !needsMark(apex) : ownZone(apex) == null;
  }

  private boolean needsMark(Name apex) {
    return ownZone(apex) == null
        && (closes(apex)
            || (tenures.get().awaited().containsKey(apex)
                && !hidden.test(apex)
                && !context.suffixes().isClosed(apex)));
  }

  /**
   * Whether a mark at this name stands for all that is closed below it. Other islands would
   * otherwise deny those names, or answer them from the zone above.
   */
  boolean closes(Name apex) {
    OwnSuffixes suffixes = context.suffixes();
    return suffixes.isClosed(apex)
        && (suffixes.isSuffix(apex)
            || (suffixes.bars(apex)
                && !suffixes.isClosed(apex.parent())
                && !hidden.test(apex)
                && context.island().equals(tenures.get().deeds().holder(apex))));
  }

  public void changed(Feed own, Name apex) {
    Listing listing = own.catalog.get(apex);
    if (listing != null && !listing.hasMoved()) {
      own.ownList.outdate(listing.id());
      own.touched.add(listing.id());
      Zone zone = context.zone(apex);
      ageChanged |= zone != null && changesStaleness(listing, zone.info());

    } else if (staysHome(apex)) {
      unreleased.add(apex);
    } else {
      replaced(own, apex);
    }
  }

  /** Makes a heartbeat if the list no longer says which deeds the island holds. */
  public void listDeeds(Feed own) {
    NavigableMap<Name, Boolean> outline = privateOutline(own, false);
    if (deeds(outline).equals(own.deeds.get())) {
      tenures.get().state.privateOutline = outline;
    } else {
      beat(own);
    }
  }

  private ListedDeeds deeds(Map<Name, Boolean> outline) {
    return ListedDeeds.of(tenures.get().deeds(), context.island(), this::ownZone)
        .withPrivate(PrivateNames.listed(outline));
  }

  private NavigableMap<Name, Boolean> privateOutline(Feed own, boolean thorough) {
    NavigableMap<Name, Boolean> before = lastOutline(own);
    PrivateNames names = new PrivateNames(this::ownZone);
    return names.outline(
        before,
        privateChanges,
        zone ->
            replaced.contains(zone.apex())
                || muchChanged.contains(zone.apex())
                || (thorough && names.lacksSomeOf(zone, before.keySet())));
  }

  /** Data of 0.6 has no outline, so each listed name counts as folded. */
  private NavigableMap<Name, Boolean> lastOutline(Feed own) {
    NavigableMap<Name, Boolean> outline = new TreeMap<>(tenures.get().state.privateOutline);
    ListedDeeds last = own.deeds.get();
    if (outline.isEmpty() && last != null) {
      last.privateNames().forEach(name -> outline.put(name, true));
    }
    return outline;
  }

  /**
   * Makes a heartbeat if the entry replaced a zone, changed a caveat, or began a run or an epoch.
   * The list's numbers must name the ledger's histories before the leader next reads either.
   */
  public void finishEntry(Feed own) {
    for (Name apex : unreleased) {
      Zone zone = context.zone(apex);
      if (zone != null && zone.whole() && zone.info().origin().equals(context.island())) {
        context.ledger().release(apex, tenures.get().unopened.unneededThrough(zone));
      }
    }
    unreleased.clear();
    tenures.get().reservations.endServed().forEach(apex -> replaced(own, apex));
    if (listCaveats(own)
        || !replaced.isEmpty()
        || own.epoch() != context.replica().epoch()
        || stamper.hasBegunRun()
        || ageChanged) {
      beat(own);
    } else if (!privateChanges.isEmpty() || !muchChanged.isEmpty()) {
      listDeeds(own);
    }
    privateChanges.clear();
    muchChanged.clear();
    ageChanged = false;
    stamper.finishEntry();
  }

  /** Brings the listed caveats up to date for the next heartbeat, and says whether any changed. */
  private boolean listCaveats(Feed own) {
    CaveatChanges changes = tenures.get().caveats.takeChanges(own.caveats, this::staysHome);
    own.list(changes, true);
    return !changes.isEmpty();
  }

  public void beat(Feed own) {
    var _ = listCaveats(own);
    long epoch = context.replica().epoch();
    if (own.epoch() != epoch) {
      own.catalog.all().forEach(listing -> replaced.add(listing.apex()));
      context.editor().snapshot().all().forEach(zone -> replaced(own, zone.apex()));
    }
    if (context.replica().time() < own.heartbeat.time()) {
      // The clock was set back, so a listed confirmation may lie in the future.
      own.catalog.all().stream()
          .filter(old -> !old.hasMoved() && old.confirmedAt() > context.replica().time())
          .forEach(old -> own.ownList.outdate(old.id()));
    }
    List<Listing> listed = new ArrayList<>();
    List<Long> delisted = new ArrayList<>();
    for (long id : own.ownList.outdated()) {
      Listing old = requireNonNull(own.catalog.get(id));
      if (!replaced.contains(old.apex())) {
        Listing now = listing(id, requireNonNull(ownZone(old.apex())));
        if (!now.equals(old)) {
          listed.add(now);
        }
      }
    }
    long firstZone = own.ownList.lastZoneId() + 1;
    for (Name apex : replaced) {
      Listing old = own.catalog.get(apex);
      if (old != null) {
        delisted.add(old.id());
      }
      Zone zone = ownZone(apex);
      if (zone != null) {
        zone = partings.get().numberedForListing(zone);
        listed.add(listing(own.ownList.newZoneId(), zone));
      } else if (needsMark(apex)) {
        long id = own.ownList.newZoneId();
        long now = context.replica().time();
        listed.add(Listing.markAt(id, apex, epoch, now));
      }
    }
    tenures.get().state.privateOutline = privateOutline(own, true);
    ListedDeeds deeds = deeds(tenures.get().state.privateOutline);
    replaced.clear();
    Catalog.Change change = new Catalog.Change(listed, delisted);
    partings.get().beforeListing(change);
    long number = own.heartbeat.signed().number() + 1;
    Timeline.News news = stamper.news(own, own.epoch() != epoch, firstZone);
    ListedDeeds deedsBefore = own.deeds.get();
    var _ = own.list(deeds);
    new Seaming(context, own, hidden).beforeListing(change, deedsBefore);
    byte[] listRoot = ListedDeeds.root(own.catalog.rootAfter(change), own.deeds.get());
    byte[] root = own.timeline.rootWith(listRoot, news);
    own.timeline.take(
        news,
        Math.max(context.replica().time(), own.timeline.heard()),
        own.heartbeat.nextVersion());
    heartbeats.take(
        own,
        new SignedHeartbeat(epoch, number, context.replica().time(), root, new byte[0]),
        change);
    own.ownList.allListed();
    partings.get().afterListing(change);
  }

  private Listing listing(long id, Zone zone) {
    ZoneInfo info = zone.info();
    return Listing.of(id, zone, info.credibleAt(context.replica().time()));
  }

  private @Nullable Zone ownZone(Name apex) {
    Zone zone = context.zone(apex);
    return zone != null && zone.info().origin().equals(context.island()) && !staysHome(apex)
        ? zone
        : null;
  }

  private boolean staysHome(Name apex) {
    return hidden.test(apex)
        || context.suffixes().isClosed(apex)
        || context.suffixes().local().has(apex);
  }
}
