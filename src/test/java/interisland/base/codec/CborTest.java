package interisland.base.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.List;
import org.junit.jupiter.api.Test;

class CborTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Order {
    record Ask(Name name, byte[] key, List<Rr> records, Long until) implements Order {
      public boolean isEmpty() {
        return records.isEmpty();
      }
    }

    record Stop() implements Order {}
  }

  @Test
  void sealedRecordsComeBackAsTheirOwnKind() {
    Rr record = new Rr(Name.of("a.earth."), 1, 60, new byte[] {1, 2, 3, 4});
    byte[] bytes =
        Cbor.encode(new Order.Ask(Name.of("A.Earth"), new byte[] {7}, List.of(record), 5L));
    Order.Ask ask = (Order.Ask) Cbor.decode(bytes, Order.class);
    assertThat(ask.name()).isEqualTo(Name.of("a.earth."));
    assertThat(ask.records()).containsExactly(record);
    assertThat(ask.until()).isEqualTo(5);
    assertThat(new String(bytes, US_ASCII)).doesNotContain("empty");
    assertThat(Cbor.decode(Cbor.encode(new Order.Stop()), Order.class)).isEqualTo(new Order.Stop());
  }

  record Loose(int count) {}

  record Strict(int count) {
    Strict {
      if (count < 0) {
        throw new IllegalArgumentException("negative");
      }
    }
  }

  @Test
  void whatAConstructorRefusesIsMalformed() {
    assertThat(Cbor.decode(Cbor.encode(new Loose(1)), Strict.class)).isEqualTo(new Strict(1));
    assertThatThrownBy(() -> Cbor.decode(Cbor.encode(new Loose(-1)), Strict.class))
        .isInstanceOf(MalformedException.class)
        .hasRootCauseMessage("negative");
  }

  @Test
  void junkIsMalformed() {
    assertThatThrownBy(() -> Cbor.decode(new byte[] {(byte) 0xbf, 1}, Order.class))
        .isInstanceOf(MalformedException.class);
  }
}
