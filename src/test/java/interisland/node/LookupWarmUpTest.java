package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.zone.lookup.Responder.Outcome;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LookupWarmUpTest {
  @Test
  void itsLookupsTakeTheUsualPaths() throws IOException {
    MockLookups lookups = new MockLookups(new SplittableRandom(0));

    LookupWarmUp.run(lookups);

    assertThat(lookups.outcomes)
        .containsExactlyInAnyOrder(Outcome.ANSWERED, Outcome.STALE, Outcome.MISS);
  }
}
