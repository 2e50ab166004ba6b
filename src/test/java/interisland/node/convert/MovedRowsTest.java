package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Wire;
import interisland.origin.zones.StoredUpload;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that keep their values, under other keys. */
class MovedRowsTest {
  @TempDir Path folder;

  @Test
  void everyHeldNameIsFoundAgain() throws IOException {
    try (Converted made = Converted.of("tharsis", folder)) {
      List<HeldName> before = new ArrayList<>();
      for (Page.Row row : made.old().table(Keyspace.PARTIAL, 4)) {
        Name apex = Name.fromWire(row.key(), 2);
        before.add(new HeldName(apex, Name.fromWire(row.key(), 2 + apex.length())));
        assertThat(made.store().get(Holdings.key(before.getLast()))).isEqualTo(row.value());
        assertThat(made.store().get(row.key())).isNull();
      }
      List<HeldName> after = new ArrayList<>();
      Page.walk(made.store(), Holdings.PREFIX, row -> after.add(Holdings.Holding.of(row).held()));
      assertThat(after).isNotEmpty().containsExactlyInAnyOrderElementsOf(before);
    }
  }

  /** The sample has no upload under way, so a part of each kind is put into its old tables. */
  @Test
  void everyPartOfAnUploadOrACopyIsFoundAgain() throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      Map<Keyspace, Integer> tables =
          Map.of(Keyspace.OWN_ZONES, 1, Keyspace.UPSTREAM, 13, Keyspace.FEED, 12);
      for (Store store : List.of(made.old().store(), made.store())) {
        tables.forEach(
            (keyspace, table) ->
                store.put(keyspace.key(table).text("x").u32(0).toBytes(), new byte[] {7}));
      }

      new UploadsStep()
          .rewrite(made.old(), new Conversion(made.store(), made.island().state().zones()));

      tables.forEach(
          (keyspace, table) -> {
            for (Page.Row row : made.old().table(keyspace, table)) {
              int indexAt = row.key().length - Integer.BYTES;
              int filed = keyspace == Keyspace.FEED ? Keyspace.FILED : Keyspace.FILED_BRIEFLY;
              ByteWriter prefix = keyspace.key(filed).raw(row.key(), 2, indexAt - 2);
              StoredUpload upload = new StoredUpload(made.island().state(), prefix);
              assertThat(upload.part(Wire.u32(row.key(), indexAt))).isEqualTo(row.value());
              assertThat(made.store().get(row.key())).isNull();
            }
          });
    }
  }
}
