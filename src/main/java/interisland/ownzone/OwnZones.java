package interisland.ownzone;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.Cbor;
import interisland.delta.CopyCodec;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.federation.Federation;
import interisland.health.Refusal;
import interisland.ledger.Ledger;
import interisland.state.Replica;
import interisland.state.Subject;
import interisland.store.Keyspace;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Adds and removes the zones that an island is the origin of. The state loop owns it. */
public final class OwnZones implements Subject<OwnZoneCommand> {
  public static final long MIN_STALE_AFTER_MS = 1000;
  public static final long MAX_STALE_AFTER_MS = Duration.ofDays(36_500).toMillis();

  private static final int UPLOADS = 0;
  private static final int PARTS = 1;
  static final int REMOVED = 2;
  static final int LEAPS = 3;

  /** About five minutes. */
  private static final int TURNS_A_LOOK = 3000;

  private record Upload(long id, int parts) {}

  /** The records of an upload so far. It spreads the work over the parts, and can be rebuilt. */
  private record Building(Upload upload, ZoneEditor.Builder builder) {}

  private final Replica replica;
  private final Endings endings;
  private final Supplier<Federation> federation;
  private final Consumer<Name> infoChanged;
  private final Predicate<Name> followsPrimary;
  private @Nullable Building building;
  private Set<OwnZoneCommand.Abandon> lastSeen = Set.of();
  private long turns;

  public OwnZones(
      Replica replica,
      Ledger ledger,
      Supplier<Federation> federation,
      Consumer<Name> infoChanged,
      Predicate<Name> followsPrimary) {
    this.followsPrimary = followsPrimary;
    this.replica = replica;
    endings = new Endings(replica, ledger);
    this.federation = federation;
    this.infoChanged = infoChanged;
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
      case OwnZoneCommand.Abandon abandon -> abandon(abandon);
      case OwnZoneCommand.SetBound bound -> setBound(bound.apex(), bound.staleAfterMs());
      case OwnZoneCommand.Remove(Name apex) -> remove(apex);
    };
  }

  @Override
  public void reload() {
    building = null;
  }

  /** Abandons each upload that has not grown between two looks. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // the next look tries again
  public void lead() {
    if (++turns % TURNS_A_LOOK != 0 || replica.format() < 2) {
      return;
    }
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
    if (upload.equals(read(UPLOADS, order.apex(), Upload.class))) {
      dropUpload(order.apex());
      building = building != null && building.upload().equals(upload) ? null : building;
    }
    return 0;
  }

  private void dropUpload(Name apex) {
    for (int table : new int[] {UPLOADS, PARTS}) {
      replica.store().deletePrefix(key(table, apex).toBytes());
    }
  }

  private int add(OwnZoneCommand.Add add) {
    Name apex = add.apex();
    checkBound(add.staleAfterMs());
    federation.get().requireOrigin(apex, replica.island());
    if (followsPrimary.test(apex)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "the zone " + apex + " is copied from another server");
    }
    if (replica.zones().snapshot().get(apex) != null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the zone " + apex + " is already here; `interisland zone load` changes it");
    }
    Upload before = new Upload(add.upload(), add.index());
    if (add.index() == 0) {
      replica.store().deletePrefix(key(PARTS, apex).toBytes());
    } else if (!before.equals(read(UPLOADS, apex, Upload.class))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "this upload of " + apex + " paused too long, or another has begun");
    }
    ZoneEditor.Builder builder = builderAt(add, before);
    decode(add, add.part(), builder);
    if (add.last()) {
      return create(builder.finish(), add.staleAfterMs());
    }
    Upload after = new Upload(add.upload(), add.index() + 1);
    replica.store().put(key(PARTS, apex).u32(add.index()).toBytes(), add.part());
    replica.store().put(key(UPLOADS, apex).toBytes(), Cbor.encode(after));
    building = new Building(after, builder);
    return 0;
  }

  private ZoneEditor.Builder builderAt(OwnZoneCommand.Add add, Upload upload) {
    Name apex = add.apex();
    Building known = building;
    building = null;
    if (known != null && known.upload().equals(upload)) {
      return known.builder();
    }
    ZoneEditor.Builder builder = replica.zones().newBuilder(apex);

    for (int index = 0; index < upload.parts(); index++) {
      decode(
          add, requireNonNull(replica.store().get(key(PARTS, apex).u32(index).toBytes())), builder);
    }
    return builder;
  }

  /** A zone that comes back must not show a serial older than its last. */
  private void decode(OwnZoneCommand.Add add, byte[] part, ZoneEditor.Builder builder) {
    CopyCodec.decode(
        part,
        record ->
            builder.add(
                record.type() == Type.SOA && !Boolean.TRUE.equals(add.keepSerial())
                    ? Serials.with(record, endings.firstSerial(add.apex(), Serials.of(record)))
                    : record));
  }

  private int create(Zone built, long staleAfterMs) {
    Name apex = built.apex();
    ZoneInfo info = new ZoneInfo(replica.island(), staleAfterMs, ZoneInfo.WITH_ORIGIN, false);
    endings.begin(built, info);
    dropUpload(apex);
    return serial(built);
  }

  private int setBound(Name apex, long staleAfterMs) {
    checkBound(staleAfterMs);
    Zone zone = own(apex);
    ZoneInfo info = zone.info();
    replica
        .zones()
        .setInfo(
            apex, new ZoneInfo(info.origin(), staleAfterMs, info.confirmedAt(), info.behind()));
    infoChanged.accept(apex);
    return serial(zone);
  }

  private int remove(Name apex) {
    Zone zone = editable(apex);
    endings.end(zone);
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
          "the zone " + apex + " is copied from another server, so it cannot be removed this way");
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

  private <T> @Nullable T read(int table, Name apex, Class<T> type) {
    byte[] row = replica.store().get(key(table, apex).toBytes());
    return row == null ? null : Cbor.decode(row, type);
  }

  static ByteWriter key(int table, Name apex) {
    return Keyspace.OWN_ZONES.key(table).sized(apex.wire());
  }
}
