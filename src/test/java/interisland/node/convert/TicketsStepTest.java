package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.dns.Name;
import interisland.ticket.StoredTickets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TicketsStepTest {
  @TempDir Path folder;

  @Test
  void everyTicketKeepsItsIdItsPlaceInItsInboxAndItsAge() throws IOException {
    List<String> ids = new ArrayList<>();
    for (String island : RichSample.ISLANDS) {
      try (Converted made = Converted.of(island, folder)) {
        List<StoredTickets.Kept> kept = StoredTickets.of(made.store());
        List<StoredTickets.Kept> answered = kept.stream().filter(each -> each.seq() > 0).toList();
        kept.forEach(each -> ids.add(each.id()));

        assertThat(kept.stream().filter(each -> each.seq() == 0).map(each -> each.number()))
            .containsExactlyInAnyOrderElementsOf(old(made, 4).map(row -> last(row)).toList());
        assertThat(answered.stream().map(each -> List.of(each.seq(), each.number())))
            .containsExactlyInAnyOrderElementsOf(
                old(made, 7)
                    .map(row -> List.of(last(row), new ByteReader(row.value()).varint()))
                    .toList());
        assertThat(answered.stream().map(each -> List.of(each.answeredAt(), each.number())))
            .containsExactlyElementsOf(
                old(made, 8)
                    .skip(1)
                    .map(row -> new ByteReader(row.value()))
                    .map(in -> List.of(in.varint(), in.varint()))
                    .toList());
        for (int table : TicketsStep.DROPPED) {
          byte[] prefix = Keyspace.TICKET.key(table).toBytes();
          assertThat(Page.read(made.store(), prefix, Store.after(prefix), 1).rows()).isEmpty();
        }
      }
    }
    // The sample's last ticket was issued after its backups.
    List<String> shown =
        RichSample.promised().findParents("ticket").stream()
            .filter(each -> !each.get("name").asString().equals("log.library.earth."))
            .map(each -> each.get("ticket").asString())
            .toList();
    assertThat(shown).isNotEmpty();
    assertThat(ids).containsAll(shown);
  }

  @Test
  void aReplyWhoseTicketsWereNotYetLookedAtStaysQueued() throws IOException {
    try (Converted made = Converted.of("tharsis", folder)) {
      Store store = made.old().store();
      StoredQueue wakes = new StoredQueue(store, Keyspace.TICKET.key(9).toBytes());
      wakes.clear();
      wakes.add(
          new ByteWriter().sized(Name.of("gone.earth").wire()).u8(1).sized(new byte[3]).toBytes());
      TicketsStep.convert(store);
      assertThat(StoredTickets.firstWake(store)).isEqualTo("gone.earth. NO_ZONE");
    }
  }

  private static Stream<Page.Row> old(Converted made, int table) {
    return made.old().table(Keyspace.TICKET, table).stream();
  }

  /** The number that ends a row's key. */
  private static long last(Page.Row row) {
    return ByteBuffer.wrap(row.key()).getLong(row.key().length - Long.BYTES);
  }
}
