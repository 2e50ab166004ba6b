package interisland.node.convert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.external.resolver.Outside;
import interisland.external.xfr.MirroredTable;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.StoredMap;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.file.RecordText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Rows of formats 1 to 3 that the sample lacks. Each test adds them, and runs its step again. */
class EarlyRowsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {1, 1L << 42})
  void noStampStaysFromBeforeElapsedTimeBegan(long began) throws IOException {
    try (Converted made = Converted.of("tharsis", folder)) {
      Store old = made.old().store();
      old.put(EarlyStampsStep.UPGRADED_AT, Cbor.encode(began));
      List<HeldRow> held = holdings(old);
      ByteReader answer = firstAnswer(old);

      new EarlyStampsStep().rewrite(made.old(), new Conversion(old, made.island().state().zones()));

      assertThat(holdings(old))
          .isNotEmpty()
          .isEqualTo(
              held.stream()
                  .map(it -> new HeldRow(it.key(), Math.max(it.usedAt(), began), it.rest()))
                  .toList());
      ByteReader raised = firstAnswer(old);
      assertThat(raised.varint()).isEqualTo(Math.max(answer.varint(), began));
      assertThat(raised.varint()).as("its ticket").isEqualTo(answer.varint());
      assertThat(old.get(EarlyStampsStep.UPGRADED_AT)).isNull();
    }
  }

  @Test
  void aSubscriberWhosePlacesAreUnknownKeepsAllHistory() throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      byte[] key = FeedTable.SUBSCRIBERS.key("earth").text("tharsis").toBytes();
      for (Store store : List.of(made.old().store(), made.store())) {
        var subscriber = Format4.tree(requireNonNull(store.get(key)));
        store.put(key, Cbor.encode(subscriber.put("opening", true).put("placeless", true)));
        store.deletePrefix(FeedTable.CURSORS.key("earth").text("tharsis").toBytes());
      }

      new PlacesStep()
          .rewrite(made.old(), new Conversion(made.store(), made.island().state().zones()));

      var cursors =
          new StoredMap<>(
              made.store(), FeedTable.CURSORS.key("earth").text("tharsis"), Cursor.class);
      assertThat(cursors.keys()).hasSameElementsAs(new Catalog(made.store(), "earth").ids());
      assertThat(cursors.rows().values())
          .allMatch(it -> it.awaitsPosition() && it.holdsHistory() && it.keptFrom() == 0);
      made.island().feeds().reload();
      assertThat(made.island().feeds().status().subscribers()).isNotEmpty();
    }
  }

  @Test
  void aLocalNameLeavesAResolversZone() throws IOException {
    Name local = Name.of("printer.local.");
    Name other = Name.of("www.example.org.");
    try (Converted made = Converted.of("earth", folder)) {
      Outside outside = made.island().outside();
      int serial = addRootResolver(made, List.of(local, other));

      new LocalNamesStep().amend(made.old(), made.island());

      Zone root = requireNonNull(made.zones().get(Name.ROOT));
      assertThat(root.names()).containsExactly(other);
      assertThat(outside.namesAt(Name.ROOT)).containsExactly(other);
      assertThat(Serials.of(requireNonNull(root.soa()))).isEqualTo(serial + 1);
    }
  }

  /** Copies the rows of the sample's resolver to the root, and gives that zone's serial. */
  private static int addRootResolver(Converted made, List<Name> names) {
    Zone model = requireNonNull(made.zones().get(Name.of("example.")));
    var ways =
        new MirroredTable<>(made.store(), Keyspace.OUTSIDE.key(0), Name.class, JsonNode.class);
    ways.reload();
    ways.put(Name.ROOT, ways.get(model.apex()));
    var entries =
        new MirroredTable<>(
            made.store(),
            Keyspace.OUTSIDE.key(3).raw(Name.ROOT.wire()),
            Name.class,
            JsonNode.class);
    byte[] entry = made.old().table(Keyspace.OUTSIDE, 3).getFirst().value();
    ZoneEditor zones = made.island().state().zones();
    zones.installPartial(Name.ROOT, model.info(), model.head());
    zones.advance(Name.ROOT, RecordText.parse(". 60 IN SOA a. b. 7 60 60 60 60"), model.head());
    for (Name name : names) {
      entries.put(name, Cbor.decode(entry, JsonNode.class));
      zones.hold(Name.ROOT, name, new Verdict(Verdict.Kind.ABSENT, List.of(), List.of()));
    }
    made.island().outside().reload();
    return 7;
  }

  private record HeldRow(ByteBuffer key, long usedAt, ByteBuffer rest) {}

  private static List<HeldRow> holdings(Store store) {
    List<HeldRow> all = new ArrayList<>();
    Page.walk(
        store,
        EarlyStampsStep.HELD_NAMES,
        row -> {
          ByteReader in = new ByteReader(row.value());
          all.add(
              new HeldRow(
                  ByteBuffer.wrap(row.key()),
                  in.varint(),
                  ByteBuffer.wrap(in.raw(in.remaining()))));
        });
    return all;
  }

  private static ByteReader firstAnswer(Store store) {
    return new ByteReader(new StoredQueue(store, EarlyStampsStep.ANSWERED_TICKETS).first());
  }
}
