package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.ZoneEditor;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryStepTest {
  private static final Name APEX = Name.of("earth.");

  /** The sample's transactions are all small, so two larger ones are put into its old tables. */
  @Test
  void blocksAndPiecesAreFoundAgain(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      Store store = made.store();
      ZoneEditor zones = made.island().state().zones();
      Ledger ledger = new StoredLedger(store, zones);
      long before = ledger.draft(APEX).head().sequence();
      List<Rr> block = add(ledger, "few", 20);
      List<Rr> pieces = add(ledger, "many", 3000);
      for (int table : List.of(0, 1)) {
        Page.walk(
            store,
            Keyspace.LEDGER.key(Keyspace.FILED + table).toBytes(),
            row -> {
              byte[] old = row.key().clone();
              old[1] = (byte) (2 + table);
              made.old().store().put(old, row.value());
              store.put(old, row.value());
              store.delete(row.key());
            });
      }

      new HistoryStep().rewrite(made.old(), new Conversion(store, zones));

      assertThat(ledger.history(APEX, before, 1).getFirst().delta().adds())
          .hasSameElementsAs(block);
      assertThat(
              IntStream.range(0, ledger.history(APEX, before + 1, 1).getFirst().pieces())
                  .mapToObj(index -> ledger.piece(APEX, before + 2, index).delta().adds())
                  .flatMap(List::stream)
                  .sorted())
          .isEqualTo(pieces.stream().sorted().toList());
      byte[] oldTables = Keyspace.LEDGER.key(2).toBytes();
      assertThat(Page.read(store, oldTables, Keyspace.LEDGER.key(4).toBytes(), 1).rows()).isEmpty();
    }
  }

  private static List<Rr> add(Ledger ledger, String label, int count) {
    List<Rr> records =
        IntStream.range(0, count)
            .mapToObj(i -> new Rr(Name.of(label + i + "." + APEX), 65_300, 60, new byte[100]))
            .toList();
    Draft draft = ledger.draft(APEX);
    draft.apply(
        new Delta(Serials.with(draft.soa(), Serials.of(draft.soa()) + 1), List.of(), records));
    ledger.commit(draft);
    return records;
  }
}
