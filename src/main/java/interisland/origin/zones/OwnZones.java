package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.federation.Federation;
import interisland.origin.serial.Numbering;
import interisland.origin.serial.OwnSerials;
import interisland.origin.zones.Uploads.Upload;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds and removes the zones that an island is the origin of. The state loop owns it. */
public final class OwnZones implements StateModule<OwnZoneCommand> {
  public static final long MIN_STALE_AFTER_MS = 1000;
  public static final long USUAL_STALE_AFTER_MS = Duration.ofDays(2).toMillis();
  public static final long MAX_STALE_AFTER_MS = Duration.ofDays(36_500).toMillis();

  private static final int UPLOADS = 0;
  private static final int PARTS = Keyspace.FILED_BRIEFLY;
  static final int LOADED = 5;
  static final int NO_UPDATES = 6;

  private static final long LOOK_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();

  private final StateContext replica;
  private final OwnSerials serials;
  private final LastUpdates lastUpdates;
  private final Supplier<Federation> federation;
  private final Consumer<Name> infoChanged;
  private final Predicate<Name> followsPrimary;
  private final Uploads uploads;
  private @Nullable LocalPlaces localPlaces;
  private @Nullable Predicate<Name> isAwaited;
  private Set<OwnZoneCommand.Abandon> lastSeen = Set.of();
  private long lookedAt;

  public OwnZones(
      StateContext replica,
      Ledger ledger,
      Supplier<Federation> federation,
      Consumer<Name> infoChanged,
      Predicate<Name> followsPrimary) {
    this.followsPrimary = followsPrimary;
    this.replica = replica;
    lookedAt = replica.loop().nanos();
    serials = new OwnSerials(replica, ledger);
    lastUpdates = new LastUpdates(replica.store());
    uploads = new Uploads(replica, apex -> key(UPLOADS, apex), apex -> key(PARTS, apex));
    this.federation = federation;
    this.infoChanged = infoChanged;
  }

  /** Call it before the log runs. The predicate says whether a deed awaits a zone. */
  public void connect(LocalPlaces places, Predicate<Name> awaited) {
    isAwaited = awaited;
    localPlaces = places;
  }

  /** The zone, if it is this island's own. Any thread may call. */
  public static Zone require(Zones zones, Name apex, String island) {
    Zone zone = zones.get(apex);
    if (zone == null) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "there is no zone " + apex + " here; `interisland zone add` adds one");
    }
    if (!zone.info().origin().equals(island)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone "
              + apex
              + " belongs to the island "
              + zone.info().origin()
              + "; change it there");
    }
    return zone;
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.OWN_ZONES;
  }

  @Override
  public Class<OwnZoneCommand> commands() {
    return OwnZoneCommand.class;
  }

  @Override
  public Object apply(OwnZoneCommand command) {
    return switch (command) {
      case OwnZoneCommand.Add add -> add(add);
      case OwnZoneCommand.Part part -> add(part);
      case OwnZoneCommand.Install install -> install(install);
      case OwnZoneCommand.Abandon abandon -> abandon(abandon);
      case OwnZoneCommand.SetBound bound -> setBound(bound.apex(), bound.staleAfterMs());
      case OwnZoneCommand.SetUpdates(Name apex, boolean taken) -> setUpdates(apex, taken);
      case OwnZoneCommand.AllowSteps(Name apex) -> allowSteps(apex);
      case OwnZoneCommand.Remove(Name apex) -> remove(apex);
    };
  }

  @Override
  public void reload() {
    uploads.reload();
  }

  /** Abandons each upload that has not grown between two looks. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // the next look tries again
  public void lead() {
    if (replica.loop().nanos() - lookedAt < LOOK_PAUSE_NANOS) {
      return;
    }
    lookedAt = replica.loop().nanos();
    Set<OwnZoneCommand.Abandon> before = lastSeen;
    lastSeen = new LinkedHashSet<>();
    byte[] table = Keyspace.OWN_ZONES.key(UPLOADS).toBytes();
    replica
        .store()
        .scanPrefix(
            table,
            (key, row) -> {
              ByteReader in = new ByteReader(key);
              in.raw(table.length);
              Upload upload = Cbor.decode(row, Upload.class);
              return lastSeen.add(
                  new OwnZoneCommand.Abandon(
                      Name.fromWire(in.sized()), upload.id(), upload.parts()));
            });
    lastSeen.stream().filter(before::contains).forEach(replica::propose);
  }

  private int abandon(OwnZoneCommand.Abandon order) {
    Upload upload = new Upload(order.upload(), order.parts());
    if (upload.equals(uploads.stored(order.apex()))) {
      uploads.drop(order.apex());
    }
    return 0;
  }

  /** See {@link Uploads#propose}. */
  public Uploads.Proposal propose(Zone zone) {
    return uploads.propose(zone);
  }

  /** Ends once this node has built an upload whose last part it has applied. */
  public CompletableFuture<?> built(Name apex) {
    return uploads.built(apex);
  }

  private int add(OwnZoneCommand.Add add) {
    checkBound(add.staleAfterMs());
    var _ =
        add(
            new OwnZoneCommand.Part(
                add.apex(), add.upload(), add.index(), add.part(), add.last(), add.keepSerial()));
    return add.last()
        ? install(
            new OwnZoneCommand.Install(
                add.apex(),
                add.upload(),
                add.index() + 1,
                add.staleAfterMs(),
                add.keepSerial(),
                null))
        : 0;
  }

  private int add(OwnZoneCommand.Part part) {
    Name apex = part.apex();
    Upload before = new Upload(part.upload(), part.index());
    checkFollows(apex, before, part.local());
    uploads.add(apex, before, part.part(), part.last(), numbering(apex, part.keepSerial()));
    return 0;
  }

  private int install(OwnZoneCommand.Install install) {
    checkBound(install.staleAfterMs());
    Upload upload = new Upload(install.upload(), install.parts());
    checkFollows(install.apex(), upload, install.local());
    if (upload.parts() == 0) {
      throw new Refusal(Refusal.Reason.INVALID, "an upload needs at least one part");
    }
    if (install.unawaited() && requireNonNull(isAwaited).test(install.apex())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the deed of "
              + install.apex()
              + " came while this file was on its way; add it again, so that the two are compared");
    }
    return create(
        uploads.result(install.apex(), upload, numbering(install.apex(), install.keepSerial())),
        install);
  }

  private void checkFollows(Name apex, Upload before, boolean local) {
    if (local) {
      Federation.requireUnreserved(apex);
      requireNonNull(localPlaces).requireFree(apex);
    } else {
      federation.get().requireOrigin(apex, replica);
    }
    if (followsPrimary.test(apex)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "the zone " + apex + " is copied from another server");
    }
    Zone held = replica.zones().snapshot().get(apex);
    boolean own = held != null && held.info().origin().equals(replica.island());
    if (held != null
        && !own
        && !local
        && (localPlaces == null || !localPlaces.mayReplaceReplica(apex))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island's replica of %s may have changes that %s has lost. It goes with that island's next zone list."
                  + " If `forked-history` is raised, `zone export` the replica if you need it, and `adopt %2$s`")
              .formatted(apex, held.info().origin()));
    }
    if (own) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the zone " + apex + " is already here; `interisland zone load` changes it");
    }
    if (before.parts() > 0 && !before.equals(uploads.stored(apex))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "this upload of " + apex + " paused too long, or another has begun");
    }
  }

  /**
   * The numbering that keeps a returning zone past its last serial, or null if it is to keep its
   * own.
   */
  private @Nullable Numbering numbering(Name apex, boolean keepSerial) {
    return keepSerial ? null : serials.numbering(apex);
  }

  private int create(Ledger.Copy copy, OwnZoneCommand.Install install) {
    Zone built = copy.built();
    Name apex = built.apex();
    boolean moved = serials.isInherited(apex);
    Runnable hide = install.hidden() ? requireNonNull(localPlaces).hiding(apex) : () -> {};
    serials.begin(
        copy,
        new ZoneInfo(replica.island(), install.staleAfterMs(), ZoneInfo.WITH_ORIGIN),
        () -> {
          hide.run();
          lastUpdates.forget(apex);
          if (install.local()) {
            requireNonNull(localPlaces).take(apex);
          }
        });
    // A zone that comes from another origin may have its updates in it, whatever its file says.
    if (install.base() != null || !moved) {
      lastUpdates.added(own(apex), install.base());
    }
    uploads.drop(apex);
    return serial(built);
  }

  private int setBound(Name apex, long staleAfterMs) {
    checkBound(staleAfterMs);
    Zone zone = own(apex);
    ZoneInfo info = zone.info();
    replica.zones().setInfo(apex, new ZoneInfo(info.origin(), staleAfterMs, info.confirmedAt()));
    infoChanged.accept(apex);
    return serial(zone);
  }

  private int setUpdates(Name apex, boolean taken) {
    Zone zone = editable(apex);
    lastUpdates.setUpdates(zone, taken);
    return serial(zone);
  }

  private int allowSteps(Name apex) {
    Zone zone = own(apex);
    serials.allowSteps(apex);
    return serial(zone);
  }

  private int remove(Name apex) {
    Zone zone = editable(apex);
    serials.end(zone);
    lastUpdates.forget(apex);
    return serial(zone);
  }

  private Zone own(Name apex) {
    return require(replica.zones().snapshot(), apex, replica.island());
  }

  private Zone editable(Name apex) {
    Zone zone = own(apex);
    // Only what another server vouches for has an age at its own origin.
    if (!zone.whole() || zone.info().confirmedAt() != ZoneInfo.WITH_ORIGIN) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone " + apex + " is copied from another server, so this order is not for it");
    }
    return zone;
  }

  public static void checkBound(long staleAfterMs) {
    if (staleAfterMs < MIN_STALE_AFTER_MS || staleAfterMs > MAX_STALE_AFTER_MS) {
      throw new Refusal(
          Refusal.Reason.INVALID, "a staleness bound must be from 1 second to 100 years");
    }
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }

  static ByteWriter key(int table, Name apex) {
    return Keyspace.OWN_ZONES.key(table).sized(apex.wire());
  }
}
