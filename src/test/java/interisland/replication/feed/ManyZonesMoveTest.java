package interisland.replication.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.registry.Papers;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.state.Carried;
import interisland.replication.feed.state.FeedRow;
import interisland.replication.feed.state.Followers;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.ZoneRows.Kind;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Earth gives Luna more zones than each log entry looks at. Mars subscribes to them all. */
class ManyZonesMoveTest {
  private static final List<String> ZONES =
      IntStream.range(0, 400).mapToObj(i -> "z" + i + ".depot.earth.").toList();

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars", "*.earth.");
  private final List<Island> all = List.of(earth, luna, mars);

  ManyZonesMoveTest() {
    earth.replica.entry(() -> ZONES.forEach(apex -> earth.create(apex, 1, 1)));
    sea.run(70_000);
  }

  private void offer() {
    sea.offer("depot.earth.", "luna");
    sea.run(70_000);
  }

  private void cutOffMars() {
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
  }

  private void carry(List<String> zones) {
    luna.replica.entry(() -> zones.forEach(apex -> luna.install(earth.zone(apex))));
    sea.run(3000);
  }

  private void assertArrived(List<String> zones) {
    for (String apex : zones) {
      assertThat(mars.shows(apex, luna.zone(apex).head())).as(apex).isTrue();
      assertThat(earth.suffixes.isOutdated(Name.of(apex))).as(apex).isFalse();
      assertThat(luna.zones().claim(Name.of(apex)).awaited()).as(apex).isFalse();
    }
  }

  @Test
  void eachZoneArrivesAtOnceAndWritesNothingForTheOthers() {
    offer();
    for (String apex : ZONES.subList(0, 30)) {
      List<Map<ByteBuffer, ByteBuffer>> before = all.stream().map(ManyZonesMoveTest::rows).toList();
      all.forEach(island -> island.replica.state.takeChanges());

      carry(List.of(apex));

      assertArrived(List.of(apex));
      for (int i = 0; i < all.size(); i++) {
        Map<ByteBuffer, ByteBuffer> changed = rows(all.get(i));
        changed.entrySet().removeAll(before.get(i).entrySet());
        assertThat(changed.values().stream().mapToInt(ByteBuffer::remaining).sum())
            .isLessThan(8000);
        assertThat(all.get(i).replica.state.takeChanges()).hasSizeLessThan(2000);
      }
    }
    assertThat(luna.zones().claim(Name.of(ZONES.getLast())).awaited()).isTrue();
    assertThat(mars.zone(ZONES.getLast()).info().withheld()).isTrue();
  }

  @Test
  void aListTellsOnlyOfItsOwnZonesWhileAFollowerIsAway() {
    cutOffMars();
    ZONES.forEach(earth::edit);
    offer();
    carry(ZONES.subList(0, 390));
    for (String apex : ZONES.subList(390, 400)) {
      long before = sea.bytes("luna", "earth");
      carry(List.of(apex));
      assertThat(sea.bytes("luna", "earth") - before).isLessThan(1000);
    }
    all.forEach(Island::restart);
    ZONES.forEach(luna::edit);

    sea.network.open = (_, _) -> true;
    sea.run(130_000);

    assertArrived(ZONES);
    assertEverySerialCame();
  }

  @Test
  void aMoveGoesOnFromTheRowsOfTheLastRelease() throws ReflectiveOperationException {
    cutOffMars();
    ZONES.subList(0, 200).forEach(earth::edit);
    offer();
    carry(ZONES.subList(100, 300));
    sea.network.open = (_, _) -> true;
    assertThat(sea.scheduler.runUntil(() -> mars.zone(ZONES.getFirst()).info().withheld(), 70_000))
        .isTrue();

    for (Island island : all) {
      island.replica.entry(() -> {});
      var before = zoneRows(island);
      assertThat(before).isNotEmpty();
      storeAsTheLastRelease(island);
      assertThat(storedZoneRows(island)).isEmpty();
      island.feeds.reload();
      island.replica.entry(() -> all.forEach(each -> island.feeds.follow(each.name)));
      assertThat(zoneRows(island)).isEqualTo(before);
      island.restart();
    }
    carry(ZONES.subList(0, 100));
    carry(ZONES.subList(300, 400));
    sea.run(130_000);

    assertArrived(ZONES);
    assertEverySerialCame();
  }

  @Test
  void theDeedsOfManySuffixesTakeFewLogEntries() {
    List<Party> parties = earth.directory.federation().parties();
    List<String> suffixes = ZONES.subList(0, 200);
    for (String suffix : suffixes) {
      parties = Archipelago.giving(new Federation(parties, List.of()), suffix, "luna");
    }
    long before = earth.replica.state.position();

    earth.order(new DirectoryCommand.Introduce(new Federation(parties, List.of()), false, false));

    assertThat(sea.scheduler.runUntil(() -> earth.suffixes.outdatedZones().size() == 200, 70_000))
        .isTrue();
    assertThat(earth.replica.state.position() - before).isLessThan(20);
    sea.run(70_000);
    carry(suffixes);
    assertArrived(suffixes);
  }

  @Test
  void aGiverThatSubscribesKeepsItsSessionAsEachCopyGoes() {
    earth.order(new FeedCommand.Subscribe(Archipelago.patterns("*.depot.earth.")));
    offer();
    carry(ZONES.subList(0, 390));
    sea.run(70_000);

    for (String apex : ZONES.subList(390, 400)) {
      long before = sea.bytes("earth", "luna");
      carry(List.of(apex));
      assertThat(earth.shows(apex, luna.zone(apex).head())).isTrue();
      assertThat(sea.bytes("earth", "luna") - before).isLessThan(500);
    }
  }

  private void assertEverySerialCame() {
    for (String apex : ZONES) {
      assertThat(mars.ledger.sequenceOf(Name.of(apex), 1)).as(apex).isPresent();
    }
    assertThat(mars.alarms()).isEmpty();
  }

  private static Map<ByteBuffer, ByteBuffer> rows(Island island) {
    island.feeds.flush();
    Map<ByteBuffer, ByteBuffer> rows = new HashMap<>();
    for (FeedTable table : FeedTable.values()) {
      rows.putAll(rows(island, table));
    }
    return rows;
  }

  private static Map<ByteBuffer, ByteBuffer> rows(Island island, FeedTable table) {
    Map<ByteBuffer, ByteBuffer> rows = new HashMap<>();
    Page.walk(
        island.replica.state.store(),
        table.key().toBytes(),
        row -> rows.put(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value())));
    return rows;
  }

  private static Map<ByteBuffer, ByteBuffer> zoneRows(Island island) {
    island.feeds.flush();
    return storedZoneRows(island);
  }

  private static Map<ByteBuffer, ByteBuffer> storedZoneRows(Island island) {
    Map<ByteBuffer, ByteBuffer> rows = rows(island, FeedTable.FEED_ZONES);
    rows.putAll(rows(island, FeedTable.TENURE_ZONES));
    return rows;
  }

  /** Moves each zone's facts into the fields in which 0.7 stored them. */
  private void storeAsTheLastRelease(Island island) throws ReflectiveOperationException {
    Store store = island.replica.state.store();
    for (Island origin : all) {
      byte[] key = FeedTable.FEEDS.key(origin.name).toBytes();
      byte[] saved = store.get(key);
      if (saved == null) {
        continue;
      }
      FeedRow row = Cbor.decode(saved, FeedRow.class);
      var own = new Taker(store, FeedTable.FEED_ZONES.key(origin.name).toBytes());
      set(row, "tails", own.take(Kind.TAILS, Tails.Tail.class));
      set(row, "followers", own.take(Kind.FOLLOWERS, Followers.Waiting.class));
      set(row, "forkedPartials", own.take(Kind.FORKED));
      set(row, "draining", own.take(Kind.DRAINING, Listing.class));
      set(row, "withdrawn", own.take(Kind.WITHDRAWN));
      set(row, "carried", own.take(Kind.CARRIED, Carried.class));
      set(
          row,
          "resumptions",
          new Resumptions(
              own.take(Kind.TOLD_TAILS, Long.class),
              own.take(Kind.TOLD_FIRST_COPIES, Long.class),
              own.take(Kind.TOLD_STRANDS, Long.class)));
      store.put(key, Cbor.encode(row));
    }
    byte[] key = FeedTable.SETTINGS.key().toBytes();
    var settings = Cbor.decode(requireNonNull(store.get(key)), Registry.Settings.class);
    Object tenures = get(settings, "tenures");
    var held = new Taker(store, FeedTable.TENURE_ZONES.key().toBytes());
    set(tenures, "awaited", held.take(Kind.AWAITED, Papers.Promise.class));
    set(tenures, "handedOver", held.take(Kind.HANDED_OVER));
    set(tenures, "handedOverBy", held.take(Kind.HANDED_OVER_BY, Deed.class));
    store.put(key, Cbor.encode(settings));
  }

  /** Takes rows out of the store. */
  private static final class Taker {
    private final Store store;
    private final byte[] prefix;

    Taker(Store store, byte[] prefix) {
      this.store = store;
      this.prefix = prefix;
    }

    <V> SortedMap<Name, V> take(Kind kind, Class<V> type) {
      byte[] table = new ByteWriter().raw(prefix).u8(kind.code()).toBytes();
      SortedMap<Name, V> facts = new TreeMap<>();
      Page.walk(
          store,
          table,
          row -> facts.put(Name.fromWire(row.key(), table.length), Cbor.decode(row.value(), type)));
      store.deletePrefix(table);
      return facts;
    }

    NavigableSet<Name> take(Kind kind) {
      return new TreeSet<>(take(kind, Boolean.class).keySet());
    }
  }

  private static Object get(Object row, String name) throws ReflectiveOperationException {
    return field(row, name).get(row);
  }

  private static void set(Object row, String name, Object value)
      throws ReflectiveOperationException {
    field(row, name).set(row, value);
  }

  private static Field field(Object row, String name) throws NoSuchFieldException {
    Field field = row.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
