package interisland.external.xfr;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.health.AlarmKind;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.base.time.SetBack;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.external.xfr.UpstreamCommand.AddSecondary;
import interisland.external.xfr.UpstreamCommand.Advance;
import interisland.external.xfr.UpstreamCommand.Catalogued;
import interisland.external.xfr.UpstreamCommand.Confirmed;
import interisland.external.xfr.UpstreamCommand.Enrol;
import interisland.external.xfr.UpstreamCommand.Failed;
import interisland.external.xfr.UpstreamCommand.Follow;
import interisland.external.xfr.UpstreamCommand.Install;
import interisland.external.xfr.UpstreamCommand.Notified;
import interisland.external.xfr.UpstreamCommand.RemoveSecondary;
import interisland.external.xfr.UpstreamCommand.Report;
import interisland.external.xfr.UpstreamCommand.Unfollow;
import interisland.federation.Federation;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.zones.FollowedPlaces;
import interisland.origin.zones.Uploads;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated side of an island's dealings with ordinary servers: which zones follow which
 * primary, and which secondaries hear of changes. The state loop owns it.
 */
public final class Upstream implements StateModule<UpstreamCommand> {
  public static final int MAX_SOURCES = 1_000_000;
  private static final Logger LOG = LoggerFactory.getLogger(Upstream.class);

  /**
   * How a source stands.
   *
   * @param soa null until it has been copied whole from this primary
   */
  public record Standing(
      Source source,
      @Nullable Rr soa,
      long confirmedAt,
      long staleAfterMs,
      @Nullable RefreshFailure trouble) {}

  private final StateContext replica;

  private final Supplier<Federation> federation;
  private final MirroredTable<Name, Source> sources;

  /**
   * The sources whose primary has gone back since they were last compared whole. Its serials may
   * have been used again, for other records.
   */
  private final MirroredTable<Name, Boolean> doubted;

  /** When each source's primary was last asked for a whole copy. */
  private final MirroredTable<Name, Long> copiedAt;

  /** The zones that have had a step since then which could not be compared. */
  private final MirroredTable<Name, Boolean> unverified;

  final OwnSuffixes suffixes;
  private final FollowedPlaces places;
  final FollowedZones zones;
  final IgnoredMembers ignored;
  final Departures departures;
  final Catalogs catalogs;
  private final Secondaries secondaries;
  private final Troubles troubles;

  private int sourceCount;
  private Consumer<Source> due = _ -> {};
  private Runnable allDue = () -> {};

  /** Rises each time that the state is replaced. */
  private long reloads;

  /** {@code infoChanged} hears when a zone's age or bound changes. */
  public Upstream(
      StateContext replica,
      Ledger ledger,
      Supplier<Federation> federation,
      OwnSuffixes suffixes,
      FollowedPlaces places,
      Consumer<Name> infoChanged) {
    this.places = places;
    this.suffixes = suffixes;
    this.replica = replica;

    this.federation = federation;

    Store store = replica.store();
    sources = new MirroredTable<>(store, keyspace().key(0), Name.class, Source.class);
    zones =
        new FollowedZones(
            replica,
            ledger,
            places,
            infoChanged,
            suffixes::wasRestored,
            keyspace().key(1),
            keyspace().key(5),
            keyspace().key(6),
            keyspace().key(14),
            new Uploads(replica, apex -> key(12, apex), apex -> key(Keyspace.FILED_BRIEFLY, apex)));
    catalogs = new Catalogs(replica, keyspace().key(2), keyspace().key(8), keyspace().key(16));
    departures = new Departures(replica, keyspace().key(7), keyspace().key(11));
    doubted = new MirroredTable<>(store, keyspace().key(9), Name.class, Boolean.class);
    copiedAt = new MirroredTable<>(store, keyspace().key(17), Name.class, Long.class);
    unverified = new MirroredTable<>(store, keyspace().key(18), Name.class, Boolean.class);
    ignored = new IgnoredMembers(store, keyspace().key(10));
    secondaries = new Secondaries(store, keyspace().key(3));
    troubles = new Troubles(replica, keyspace().key(4));
    places.onReceived(this::received);
  }

  /**
   * Whether the zone is copied from a primary, and so takes no changes here. Any thread may call.
   */
  public boolean follows(Name apex) {
    Source source = sources.get(apex);
    return source != null && !source.catalog();
  }

  /** Any thread may call. */
  @Nullable Source source(Name apex) {
    return sources.get(apex);
  }

  public Collection<Source> sources() {
    return sources.all().values();
  }

  public Collection<Secondary> secondaries() {
    return secondaries.all();
  }

  public boolean hasSecondary(Name apex) {
    return secondaries.all().stream().anyMatch(secondary -> secondary.takes(apex));
  }

  /**
   * The secondaries, or none until the first `resume`, since a backup may have some that were
   * removed. Any thread may call.
   */
  Collection<Secondary> secondariesInForce() {
    return suffixes.awaitsFirstOrder() ? List.of() : secondaries.all();
  }

  /** Whether a catalog lists a zone at or below this name that it may not add. */
  public boolean ignoresMemberWithin(Name suffix) {
    return ignored.hasWithin(suffix);
  }

  /** Whether this address may transfer the zone without TSIG. Any thread may call. */
  public boolean admitsWithoutKey(InetAddress client, Name apex) {
    return secondariesInForce().stream()
        .anyMatch(each -> each.noKey() && each.server().isAt(client) && each.takes(apex));
  }

  /** Any thread may call, with a snapshot of the zones. */
  public Standing standing(Source source, Zones snapshot) {
    Name apex = source.apex();
    Catalogs.Catalog catalog = catalogs.get(apex);
    Zone zone = source.catalog() ? null : zones.checked(apex, snapshot);
    return catalog != null
        ? new Standing(
            source, catalog.soa(), catalog.confirmedAt(), source.staleAfterMs(), troubles.of(apex))
        : new Standing(
            source,
            zone == null ? null : zone.soa(),
            zone == null ? 0 : zone.info().confirmedAt(),
            zone == null ? source.staleAfterMs() : zone.info().staleAfterMs(),
            troubles.of(apex));
  }

  /** The listeners hear of each source that should be checked at once, and when all should be. */
  void onDue(Consumer<Source> one, Runnable all) {
    due = one;
    allDue = all;
  }

  boolean isDoubted(Name apex) {
    return doubted.get(apex) != null;
  }

  boolean isLacking(Name apex) {
    return places.isLacking(apex);
  }

  boolean isUnverified(Name apex) {
    return unverified.get(apex) != null;
  }

  @Nullable Long copiedAt(Name apex) {
    return copiedAt.get(apex);
  }

  /** Has the zone checked at once, if it follows a primary. */
  public void makeDue(Name apex) {
    Source source = sources.get(apex);
    if (source != null) {
      due.accept(source);
    }
  }

  long reloads() {
    return reloads;
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.UPSTREAM;
  }

  @Override
  public Class<UpstreamCommand> commands() {
    return UpstreamCommand.class;
  }

  @Override
  public void reload() {
    sources.reload();
    zones.reload();
    catalogs.reload();
    departures.reload();
    secondaries.reload();
    troubles.reload();
    doubted.reload();
    copiedAt.reload();
    unverified.reload();
    ignored.reload();
    sourceCount = sources.all().size();
    reloads++;
  }

  @Override
  public void setBack(SetBack step) {
    sources().forEach(source -> zones.redate(source.apex(), step));
  }

  /**
   * Has every source compared whole with its primary's copy, as after a restore. A primary may have
   * gone back unseen, and have used its serials again.
   */
  public void compareWhole() {
    for (Source source : sources()) {
      if (source.catalog()) {
        doubted.put(source.apex(), true);
      } else {
        zones.markRestored(source.apex());
      }
    }
  }

  /** The island was restored, so each catalog may have members that it has forgotten. */
  public void restored() {
    compareWhole();
    sources().stream()
        .filter(Source::catalog)
        .forEach(each -> suffixes.setUnread(each.apex(), true));
  }

  static boolean isBehind(@Nullable RefreshFailure trouble) {
    return trouble != null && trouble.kind().alarm == AlarmKind.PRIMARY_BEHIND;
  }

  /**
   * The zone or catalog whose restore has left it unknown how far this source got, or null if there
   * is none. An order to rewind that one accepts the doubt.
   */
  @Nullable Name unconfirmedSinceRestore(Source source) {
    Name apex = source.apex();
    if (source.catalog()) {
      return isDoubted(apex) && suffixes.unreadCatalogs().contains(apex) ? apex : null;
    }
    Zone zone = zones.get(apex);
    if (zones.isRewound(apex)) {
      return null;
    }
    if (zone != null) {
      return zone.info().behind() ? apex : null;
    }
    return suffixes.unreadCatalogs().stream()
        .filter(source::isMemberOf)
        .findFirst()
        .orElse(zones.isRestored(apex) && suffixes.wasRestored() ? apex : null);
  }

  @Override
  public Object apply(UpstreamCommand command) {
    switch (command) {
      case Follow follow -> {
        requireUncatalogued(follow.source().apex());
        follow(follow.source());
      }
      case Unfollow(Name apex, boolean drop) when isMovedMember(apex) -> disown(apex, drop);
      case Unfollow unfollow -> {
        requireUncatalogued(unfollow.apex());
        unfollow(unfollow.apex(), unfollow.drop());
      }
      case UpstreamCommand.Rewind rewind -> {
        return rewind(rewind.zones(), rewind.catalogs());
      }
      case AddSecondary add -> secondaries.add(add.secondary());
      case RemoveSecondary remove -> secondaries.remove(remove.address());
      case Notified notified -> notified.zones().forEach(this::makeDue);
      case UpstreamCommand.CheckAll _ -> allDue.run();
      case UpstreamCommand.HadFollowed had -> had.serials().forEach(zones::hadFollowed);
      case Install install ->
          install(install.source(), install.confirmedAt(), () -> zones.install(install));
      case UpstreamCommand.CopyPart part -> {
        requireCurrent(part.source());
        zones.keep(part);
      }
      case UpstreamCommand.InstallParts install ->
          install(install.source(), install.confirmedAt(), () -> zones.install(install, null));
      case UpstreamCommand.Supersede(var copy, int serial) ->
          install(copy.source(), copy.confirmedAt(), () -> zones.install(copy, serial));
      case Advance advance -> advance(advance, () -> zones.advance(advance));
      case UpstreamCommand.Part part -> advance(part.advance(), () -> zones.advance(part));
      case UpstreamCommand.Seen(Source catalog, int serial) -> {
        if (!catalog.equals(sources.get(catalog.apex()))) {
          throw FollowedZones.overtaken();
        }
        catalogs.see(catalog.apex(), serial);
      }
      case UpstreamCommand.Lacking(Source source, List<Name> names, long at) -> {
        requireCurrent(source);
        if (!isLatest(source, at)) {
          throw FollowedZones.overtaken();
        }
        doubted.put(source.apex(), true);
        places.setLacking(source.apex(), names);
      }
      case Enrol enrol -> enrol(enrol);
      case UpstreamCommand.Bequeath bequeath -> bequeath(bequeath);
      case UpstreamCommand.Holding holding -> {
        requireCurrent(holding.catalog());
        catalogs.revise(holding.catalog().apex(), holding.revision());
        departures.hold(holding.catalog().apex(), holding.held());
      }
      case Catalogued done -> {
        requireCurrent(done.catalog());
        catalogs.revise(done.catalog().apex(), done.revision());
        catalogs.put(done.catalog().apex(), done.soa(), done.confirmedAt(), done.ignored());
        departures.hold(done.catalog().apex(), done.held());
        troubles.set(done.catalog(), null);
        endDoubt(done.catalog().apex());
        settleCatalogs();
      }
      case Report report -> {
        report.confirmed().forEach(this::confirm);
        report.failed().forEach(this::fail);
        report.copied().forEach((apex, at) -> copiedAt.put(apex, source(apex) == null ? null : at));
        report.copied().keySet().stream()
            .filter(this::isUnverified)
            .forEach(apex -> unverified.put(apex, null));
        report
            .unverified()
            .forEach(apex -> unverified.put(apex, source(apex) == null ? null : true));
      }
    }
    return List.of();
  }

  private void follow(Source source) {
    Name apex = source.apex();
    Source old = sources.get(apex);

    if (!source.catalog()) {
      federation.get().requireOrigin(apex, replica);
    }
    if ((old != null && old.catalog() != source.catalog())
        || (!source.catalog() && zones.isOtherwiseHeld(apex))) {
      throw new Refusal(Refusal.Reason.CONFLICT, apex + " is in other use here; remove that first");
    }
    if (old == null && sourceCount >= MAX_SOURCES) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY, "an island follows at most " + MAX_SOURCES + " zones");
    }
    sources.put(apex, source);
    sourceCount += old == null ? 1 : 0;
    catalogs.forget(apex);
    troubles.set(source, null);
    if (!source.catalog()) {
      zones.attach(source, old);
      awaitFirstCopy(apex);
      if (zones.get(apex) == null && suffixes.awaitsOrder(apex)) {
        zones.markRestored(apex); // the order repeats one that came after the backup
      }
    }
    due.accept(source);
  }

  private void unfollow(Name apex, boolean drop) {
    Source old = sources.get(apex);
    if (old == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, apex + " follows no primary here");
    }
    if (!old.catalog()) {
      zones.detach(apex, drop);
      places.release(apex);
    }
    sources.put(apex, null);
    sourceCount--;
    catalogs.forget(apex);
    departures.forget(apex);
    departures.left(apex);
    endDoubt(apex);
    copiedAt.put(apex, null);
    unverified.put(apex, null);
    if (old.catalog()) {
      suffixes.setUnread(apex, false);
      ignored.of(apex).forEach(member -> ignored.remove(member.apex(), apex));
    }
    troubles.set(old, null);
  }

  private List<Name> rewind(List<ZonePattern> patterns, boolean withCatalogs) {
    List<Name> rewound = new ArrayList<>();
    for (Source source : sources()) {
      Name apex = source.apex();
      if (!ZonePattern.anyMatches(patterns, apex) || (source.catalog() && !withCatalogs)) {
        continue;
      }
      if (source.catalog()
          && !RefreshFailure.advisesRewind(troubles.of(apex))
          && patterns.contains(new ZonePattern(apex))
          && departures.confirm(apex)) {
        catalogs.forget(apex);
        rewound.add(apex);
      } else if (RefreshFailure.awaitsRewind(troubles.of(apex))) {
        if (source.catalog()) {
          catalogs.rewind(apex);
        } else if (isBehind(troubles.of(apex))) {
          zones.takeAnySerial(apex);
        } else {
          zones.allowSkipping(apex);
        }
        rewound.add(apex);
      } else if (source.catalog()
          ? patterns.contains(new ZonePattern(apex)) && suffixes.setUnread(apex, false)
          : zones.showUnconfirmed(apex)) {
        rewound.add(apex);
      }
    }
    rewound.forEach(this::makeDue);
    return rewound;
  }

  private void install(Source source, long confirmedAt, Runnable change) {
    requireCurrent(source);
    federation.get().requireOrigin(source.apex(), replica);
    if (zones.isOtherwiseHeld(source.apex())) {
      throw new Refusal(Refusal.Reason.CONFLICT, source.apex() + " is in other use here");
    }
    change.run();
    if (confirmedAt != 0) {
      endDoubt(source.apex());
    }
    troubles.set(source, null);
    settleCatalogs();
  }

  /** Ends a restore's doubt about each catalog that has been read, and whose members are here. */
  private void settleCatalogs() {
    for (Name catalog : suffixes.unreadCatalogs()) {
      if (!isDoubted(catalog)
          && sources().stream()
              .noneMatch(each -> each.isMemberOf(catalog) && zones.get(each.apex()) == null)) {
        suffixes.setUnread(catalog, false);
      }
    }
  }

  private void advance(Advance advance, IntSupplier change) {
    requireCurrent(advance.source());
    int serial = change.getAsInt();
    if (advance.confirmedAt() != 0) {
      endDoubt(advance.source().apex());
      confirm(new Confirmed(advance.source().apex(), serial, advance.confirmedAt()));
    }
  }

  /** Why a catalog may not add this zone, or null if it may. */
  @Nullable String obstacle(Source member) {
    String foreign = foreign(member.apex());
    if (foreign != null) {
      return foreign;
    }
    Source old = sources.get(member.apex());
    if (zones.isOtherwiseHeld(member.apex())
        || (old != null
            ? !old.isMemberOf(requireNonNull(member.member()).catalog())
            : zones.get(member.apex()) != null)) {
      return "the zone " + member.apex() + " is here already";
    }
    if (old == null && sourceCount >= MAX_SOURCES) {
      return "an island follows at most " + MAX_SOURCES + " zones";
    }
    return null;
  }

  /** Why this island may not be the zone's origin, or null if it may. */
  private @Nullable String foreign(Name apex) {
    try {
      federation.get().requireOrigin(apex, replica);
      return null;
    } catch (Refusal refusal) {
      return refusal.getMessage();
    }
  }

  private void enrol(Enrol enrol) {
    requireCurrent(enrol.catalog());
    catalogs.revise(enrol.catalog().apex(), enrol.revision());
    Name catalog = enrol.catalog().apex();
    int left = 0;
    for (Name apex : enrol.removed()) {
      ignored.remove(apex, catalog);
      Source member = sources.get(apex);
      if (member != null && member.isMemberOf(catalog)) {
        release(apex, catalog);
        left++;
      }
    }
    int kept = sourceCount;
    for (Source member : enrol.added()) {
      if (obstacle(member) == null) {
        join(member);
      } else {
        ignored.add(member);
      }
    }
    departures.count(catalog, left, sourceCount - kept);
  }

  private void bequeath(UpstreamCommand.Bequeath order) {
    List<Name> inherited = order.members().stream().filter(apex -> heir(apex) != null).toList();
    enrol(new Enrol(order.catalog(), inherited, List.of(), order.revision()));
  }

  /** The member's entry in another catalog, to which it may pass. */
  private @Nullable Source heir(Name apex) {
    return foreign(apex) != null ? null : ignored.at(apex).stream().findFirst().orElse(null);
  }

  private void join(Source member) {
    Name catalog = requireNonNull(member.member()).catalog();
    Source old = sources.get(member.apex());
    follow(member);
    ignored.remove(member.apex(), catalog);
    if (old == null || !old.isMemberOf(catalog)) {
      departures.joined(catalog, member.apex());
    }
  }

  /**
   * Drops a member that has left a catalog. If another catalog lists it, it passes to that one, and
   * is served throughout.
   */
  private void release(Name apex, Name catalog) {
    Source heir = heir(apex);
    if (heir == null) {
      LOG.info("{} has left the catalog {}, and is removed", apex, catalog);
      unfollow(apex, true);
      return;
    }
    Name next = requireNonNull(heir.member()).catalog();
    LOG.info("{} has left the catalog {} for {}", apex, catalog, next);
    departures.left(apex);
    join(heir);
    departures.count(next, 0, 1);
    readAgain(next);
  }

  private void confirm(Confirmed confirmed) {
    Name apex = confirmed.apex();
    Source source = sources.get(apex);
    Standing standing = source == null ? null : standing(source, replica.zones().snapshot());
    if (standing == null
        || standing.soa == null
        || isDoubted(apex)
        || suffixes.bars(apex)
        || Serials.of(standing.soa) != confirmed.serial()) {
      return;
    }
    long at = Math.max(lastConfirmed(standing), confirmed.at());
    Catalogs.Catalog catalog = catalogs.get(apex);
    if (catalog != null) {
      catalogs.put(apex, catalog.soa(), at, catalog.ignored());
    } else {
      zones.confirm(standing.source, at);
    }
    troubles.set(standing.source, null);
  }

  /** Notes a failed check, unless a later check has confirmed the zone meanwhile. */
  private void fail(Failed failed) {
    Source source = sources.get(failed.apex());
    if (source != null && isLatest(source, failed.at())) {
      troubles.set(source, failed.trouble());
      if (!source.catalog()) {
        zones.mendDate(failed.apex());
        awaitFirstCopy(failed.apex());
        if (places.mayReserve(failed.apex())) {
          places.reserve(failed.apex());
        }
      }
      if (isBehind(failed.trouble())) {
        doubted.put(failed.apex(), true);
      }
      if (passesForFresh(source, failed.trouble(), replica.time())) {
        zones.outdate(failed.apex());
      }
    }
  }

  /**
   * The time of the last confirmation, or 0 if a wrong clock put it in the future, where it would
   * outrank later news.
   */
  private long lastConfirmed(Standing standing) {
    return standing.confirmedAt > replica.time() ? 0 : standing.confirmedAt;
  }

  /**
   * Whether a zone is not stale, though its primary is known to have another version. An address
   * that lags behind a silent one shows no such thing.
   */
  boolean passesForFresh(Source source, RefreshFailure trouble, long now) {
    Zone zone = source.catalog() ? null : zones.get(source.apex());
    return trouble.kind() == RefreshFailure.Kind.BEHIND
        && zone != null
        && zone.info().confirmedAt() != 0
        && !replica.zones().snapshot().isStale(zone, now);
  }

  /** Whether a failed check must keep the zone above from denying this one's names. */
  boolean lacksPlace(Source source) {
    Name apex = source.apex();
    return !source.catalog()
        && (places.mayReserve(apex) || (zones.get(apex) == null && !places.isLacking(apex)));
  }

  private void awaitFirstCopy(Name apex) {
    if (zones.get(apex) == null) {
      places.setLacking(apex, List.of(apex));
    }
  }

  /** What is here is the primary's version, or has no primary any more. */
  private void endDoubt(Name apex) {
    doubted.put(apex, null);
    places.setLacking(apex, List.of());
  }

  /** Whether no check that began later has confirmed the source. */
  private boolean isLatest(Source source, long beganAt) {
    return lastConfirmed(standing(source, replica.zones().snapshot())) <= beganAt;
  }

  /** A member goes unasked once it has moved. An operator's own order to follow a zone stands. */
  private void received(Name apex) {
    if (isMovedMember(apex)) {
      disown(apex, true);
    }
  }

  private boolean isMovedMember(Name apex) {
    return catalogOf(apex) != null && (suffixes.isOutdated(apex) || foreign(apex) != null);
  }

  /** Makes a member that has moved away one that its catalog lists and may not add. */
  private void disown(Name apex, boolean drop) {
    Source member = requireNonNull(sources.get(apex));
    unfollow(apex, drop);
    ignored.add(member);
    readAgain(requireNonNull(member.member()).catalog());
  }

  /** The catalog's alarm is out of date, and so is any check of it that is under way. */
  private void readAgain(Name catalog) {
    catalogs.revise(catalog, catalogs.revision(catalog));
    doubted.put(catalog, true);
    makeDue(catalog);
  }

  /** The followed catalog that the zone is a member of. */
  private @Nullable Name catalogOf(Name apex) {
    Source source = sources.get(apex);
    Source.Membership member = source == null ? null : source.member();
    return member != null && sources.get(member.catalog()) != null ? member.catalog() : null;
  }

  private void requireUncatalogued(Name apex) {
    Name catalog = catalogOf(apex);
    if (catalog != null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          apex + " is a member of the catalog " + catalog + "; change it there");
    }
  }

  private void requireCurrent(Source source) {
    if (!source.equals(sources.get(source.apex())) || suffixes.bars(source.apex())) {
      throw FollowedZones.overtaken();
    }
  }

  private static ByteWriter key(int table, Name apex) {
    return Keyspace.UPSTREAM.key(table).sized(apex.wire());
  }
}
