package interisland.node.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryStore;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Listing;
import interisland.replication.partial.wire.PartialTable;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.JsonNode;

/**
 * No message of the old links survives a conversion, and nothing that one would have brought is
 * lost.
 */
class LinkStepsTest {
  private static final String ISLANDS = "interisland.node.convert.RichSample#ISLANDS";
  private static final int CORRESPONDENTS = 3;
  private static final int OUTBOX = 4;

  @TempDir Path folder;

  private static List<Page.Row> rows(Store store, ByteWriter prefix) {
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(store, prefix.toBytes(), rows::add);
    return rows;
  }

  private static JsonNode now(Converted made, Page.Row old) {
    return Format4.tree(requireNonNull(made.store().get(old.key())));
  }

  @ParameterizedTest
  @FieldSource(ISLANDS)
  void streamsBeginAgainBetweenTheSameEpochs(String name) throws IOException {
    try (Converted made = Converted.of(name, folder)) {
      List<Page.Row> correspondents = made.old().table(Keyspace.POST, CORRESPONDENTS);
      assertThat(correspondents).isNotEmpty();
      for (Page.Row row : correspondents) {
        JsonNode before = Format4.tree(row.value());
        JsonNode after = now(made, row);
        for (String kept :
            List.of("ourEpoch", "theirEpoch", "outgoingRenewed", "incomingRenewed")) {
          assertThat(after.required(kept)).isEqualTo(before.required(kept));
        }
        assertThat(after.path("channels"))
            .hasSize(6)
            .allMatch(channel -> channel.path("delivered").asLong(0) == 0);
      }
    }
  }

  @Test
  void ofWhatWaitedForTheLinkOnlyTheHistoryStays() throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      List<Page.Row> waiting = made.old().table(Keyspace.POST, OUTBOX);
      assertThat(waiting).isNotEmpty();
      assertThat(rows(made.store(), Keyspace.POST.key(OUTBOX)))
          .map(Page.Row::value)
          .doesNotContainAnyElementsOf(waiting.stream().map(Page.Row::value).toList());

      assertThat(rows(made.old().store(), FeedTable.CURSORS.key()))
          .isNotEmpty()
          .allSatisfy(row -> assertThat(now(made, row)).isEqualTo(Format4.tree(row.value())));
      assertThat(rows(made.old().store(), FeedTable.SUBSCRIBERS.key()))
          .isNotEmpty()
          .allMatch(row -> now(made, row).required("suspended").asBoolean());
      assertThat(rows(made.old().store(), PartialTable.WATCHES.key())).isNotEmpty();
      assertThat(rows(made.store(), PartialTable.WATCHES.key())).isEmpty();
    }
  }

  @Test
  void aReplicaEndsItsSessionsAndItsNamesAgeUntilTheyAreConfirmed() throws IOException {
    try (Converted made = Converted.of("tharsis", folder)) {
      assertThat(rows(made.old().store(), FeedTable.FEEDS.key()))
          .anyMatch(row -> Format4.tree(row.value()).path("open").asBoolean())
          .noneMatch(row -> now(made, row).required("open").asBoolean());

      assertThat(rows(made.old().store(), FeedTable.FEEDS.key("earth")))
          .singleElement()
          .extracting(row -> now(made, row).path("beatAt").path("time").asLong())
          .isEqualTo(made.old().zones().confirmedAt("earth"));

      Name library = Name.of("library.earth");
      Zone before = requireNonNull(made.old().zones().get(library));
      Zone after = requireNonNull(made.zones().get(library));
      assertThat(before.info().confirmedAt()).isEqualTo(ZoneInfo.WITH_REPLIES);
      assertThat(after.info().confirmedAt())
          .isEqualTo(made.old().zones().confirmedAt(ZoneInfo.replySource("earth")));
      assertThat(after.info().withheld()).isFalse();

      ByteWriter awaited = Keyspace.PARTIAL.key(RequestsStep.OUTSTANDING).text("earth");
      assertThat(made.island().partials().awaited("earth", 0, 1000).names())
          .map(each -> each.name())
          .isNotEmpty()
          .isEqualTo(
              rows(made.old().store(), awaited).stream()
                  .map(row -> Name.fromWire(row.key(), awaited.size()))
                  .toList());
      assertThat(rows(made.store(), PartialTable.TO_ASK_AGAIN.key("earth")))
          .map(row -> new String(row.value(), ISO_8859_1))
          .anyMatch(review -> review.contains("OUTSTANDING"))
          .anyMatch(review -> review.contains("HELD"))
          .anyMatch(review -> review.contains("DOUBTED"));
    }
  }

  /** The samples have no unfinished batch, so these rows are laid out as 0.4 wrote them. */
  @Test
  void anUnfinishedBatchOfTheDirectoryIsDropped() {
    Store store = new MemoryStore();
    store.put(
        Keyspace.DIRECTORY.key(4).text("earth").u64(0).u64(9).u32(2).toBytes(),
        Cbor.encode(Map.of("from", 0, "to", 9, "count", 2, "arrived", 1)));
    store.put(
        Keyspace.DIRECTORY.key(5).text("earth").u64(0).u64(9).u32(2).u32(0).toBytes(), new byte[1]);

    new BatchesStep().rewriteRelay(store, store);

    assertThat(rows(store, new ByteWriter().u8(Keyspace.DIRECTORY.code()))).isEmpty();
  }

  /** Converts a long list that adds zone 7 and removes zone 3, and whose intake is in this pass. */
  private static Store withLongList(String pass) {
    byte[] table =
        new ByteWriter()
            .varint(1)
            .varint(14)
            .varint(20)
            .varint(0)
            .u8(1)
            .sized(Name.of("new.earth").wire())
            .varint(1)
            .varint(900)
            .u8(1)
            .varint(1)
            .varint(7)
            .varint(8)
            .toBytes();
    ByteWriter list =
        new ByteWriter().u8(0).u8(0).varint(1).varint(2).varint(3).sized(new byte[64]);
    Store store = new MemoryStore();
    store.put(FeedTable.LONG_LISTS.key("earth").toBytes(), list.varint(0).sized(table).toBytes());
    store.put(
        FeedTable.FEEDS.key("earth").toBytes(),
        Cbor.encode(Map.of("intake", Map.of("pass", pass))));
    ZoneTables zones = new ZoneTables();
    new SessionsStep()
        .rewrite(
            new Format4("mars", 1, 1, 1, store, zones.snapshot()), new Conversion(store, zones));
    return store;
  }

  @Test
  void aLongListThatHasBegunToTakeEffectGoesOn() {
    byte[] row = withLongList("ENTER").get(FeedTable.LONG_LISTS.key("earth").toBytes());
    var list = (FeedMessage.Bulletin) FeedMessage.decode(requireNonNull(row));
    var shape = new Listing.Shape(Name.of("new.earth"), 1, 900, true);
    assertThat(list.entries()).containsExactly(new FeedMessage.Entry(7, shape, 20, -1));
    assertThat(list.delisted()).containsExactly(3L);
    assertThat(list.beat().number()).isEqualTo(2);
  }

  @Test
  void oneThatIsStillBeingCheckedIsDropped() {
    Store store = withLongList("CHECK");
    assertThat(rows(store, FeedTable.LONG_LISTS.key())).isEmpty();
    assertThat(Format4.tree(rows(store, FeedTable.FEEDS.key()).getFirst().value()).has("intake"))
        .isFalse();
  }
}
