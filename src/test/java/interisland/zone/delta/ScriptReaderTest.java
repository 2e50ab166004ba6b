package interisland.zone.delta;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Namesakes;
import org.junit.jupiter.api.Test;

class ScriptReaderTest {
  private record Bare(Rr soa) implements Held {
    @Override
    public Namesakes withTag(int tag) {
      return new Namesakes();
    }
  }

  @Test
  void aShortSegmentOfMillionsOfTransactionsIsRefused() {
    int scripts = 5_000_000;
    Columns columns = new Columns();
    columns.get(Column.HELD_OWNERS).raw(new byte[scripts]);
    columns.get(Column.NEW_OWNERS).raw(new byte[scripts]);
    ScriptReader reader = DeltaCodec.open(new Series().pack(columns.fields(), false));
    byte[] soa = new byte[22];
    Held held = new Bare(new Rr(Name.of("earth"), 6, 60, soa));
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < scripts / 5; i++) {
                var _ = reader.next(held);
              }
            })
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("expand");
  }
}
