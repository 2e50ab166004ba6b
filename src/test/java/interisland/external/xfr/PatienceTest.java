package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PatienceTest {
  @Test
  void aBurstOfNotifiesDoesNotUseItUp() {
    Patience patience = new Patience();
    Name apex = Name.of("earth.");
    IOException busy = new IOException("connection refused");
    for (long second = 0; second < 100; second++) {
      assertThat(patience.waitsOut(apex, busy, second * 1_000_000_000)).isTrue();
    }
    assertThat(patience.waitsOut(apex, busy, Patience.LEAST.toNanos())).isFalse();
  }
}
