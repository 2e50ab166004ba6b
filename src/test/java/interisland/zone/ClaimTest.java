package interisland.zone;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.dns.Name;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClaimTest {
  private final Claim listed = new Claim(Name.of("earth"), "earth", true);

  @Test
  void theFeedsDoNotStoreWhetherAClaimIsAwaited() {
    byte[] stored = Cbor.encode(listed);
    assertThat(new String(stored, ISO_8859_1)).contains("listed").doesNotContain("awaited");
    assertThat(Cbor.decode(stored, Claim.class)).isEqualTo(listed);
  }

  @Test
  void aCheckpointKeepsWhichClaimsAreAwaited() {
    Claim awaited = new Claim(Name.of("depot"), Claim.NOBODY, false, true);
    Origins origins = new Origins(List.of(listed, awaited), Map.of());
    byte[] saved = origins.write(new ByteWriter()).toBytes();
    assertThat(Origins.read(new ByteReader(saved))).isEqualTo(origins);
  }
}
