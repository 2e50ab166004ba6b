package interisland.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptsStepTest {
  @Test
  void aReceiptKeepsItsConnectionAndOutcome(@TempDir Path folder) throws IOException {
    try (Converted made = Converted.of("luna", folder)) {
      byte[] key = Keyspace.UPDATE.key(4).u64(29_000_000).raw(new byte[16]).toBytes();
      byte[] outcome = {1, 2, 3};
      made.old().store().put(key, new ByteWriter().u64(7).u64(1234).raw(outcome).toBytes());

      new ReceiptsStep()
          .rewrite(made.old(), new Conversion(made.store(), made.island().state().zones()));

      assertThat(made.store().get(key)).isEqualTo(new ByteWriter().u64(7).raw(outcome).toBytes());
    }
  }
}
