package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.replication.partial.wire.Turn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RanksStepTest {
  @Test
  void onlyANameWithNoRankGetsOne(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      List<Page.Row> names = made.old().table(Keyspace.OUTSIDE, 3);
      Page.Row first = names.getFirst();
      made.old().store().put(first.key(), Cbor.encode(Format4.tree(first.value()).without("rank")));

      new RanksStep()
          .rewrite(made.old(), new Conversion(made.store(), made.island().state().zones()));

      byte[] ranked = made.store().get(first.key());
      assertThat(ranked).isNotNull();
      assertThat(Format4.tree(ranked).at("/rank/weight").asInt()).isEqualTo(Turn.HEAVIEST);
      assertThat(names.subList(1, names.size()))
          .allSatisfy(row -> assertThat(made.store().get(row.key())).isEqualTo(row.value()));
    }
  }
}
