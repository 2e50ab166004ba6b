package interisland.ownzone;

import static java.util.Objects.requireNonNull;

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

  private record Upload(long id, int parts) {}

  /** The records of an upload so far. It spreads the work over the parts, and can be rebuilt. */
  private record Building(Upload upload, ZoneEditor.Builder builder) {}

  private final Replica replica;
  private final Endings endings;
  private final Supplier<Federation> federation;
  private final Consumer<Name> infoChanged;
  private final Predicate<Name> followsPrimary;
  private @Nullable Building building;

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
      case OwnZoneCommand.SetBound bound -> setBound(bound.apex(), bound.staleAfterMs());
      case OwnZoneCommand.Remove(Name apex) -> remove(apex);
    };
  }

  @Override
  public void reload() {
    building = null;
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
      throw new Refusal(Refusal.Reason.CONFLICT, "another upload of " + apex + " has begun");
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
    for (int table : new int[] {UPLOADS, PARTS}) {
      replica.store().deletePrefix(key(table, apex).toBytes());
    }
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
