package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClaimTest {
  @Test
  void aCheckpointKeepsEachStateOfAClaim() {
    List<Claim> claims =
        Stream.of(Claim.State.values())
            .map(state -> new Claim(Name.of("earth"), "earth", state))
            .toList();
    Origins origins =
        new Origins(claims, List.of(new Caveat(Name.of("shop.earth."), "earth")), Map.of());
    byte[] saved = origins.write(new ByteWriter()).toBytes();
    assertThat(Origins.read(new ByteReader(saved))).isEqualTo(origins);
  }
}
