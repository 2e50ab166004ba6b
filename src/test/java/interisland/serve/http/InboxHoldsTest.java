package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.zone.lookup.Expectation;
import org.junit.jupiter.api.Test;

class InboxHoldsTest {
  private static final long LIMIT = InboxHolds.LIMIT.toNanos();

  private final InboxHolds holds = new InboxHolds();

  @Test
  void aNameThatNeverComesHoldsItsInboxUpOnlyOnce() {
    Expectation soon = Expectation.of(1000);
    assertThat(holds.holds("a", soon, 0, 0)).isTrue();
    assertThat(holds.holds("a", Expectation.SILENT, 0, LIMIT - 1)).isTrue();
    assertThat(holds.holds("a", soon, 0, LIMIT)).isFalse();
    assertThat(holds.holds("b", soon, 0, LIMIT)).isTrue();
    assertThat(holds.holds("a", soon, 0, 3 * LIMIT)).isFalse();

    holds.end("a");
    assertThat(holds.holds("a", soon, 0, 3 * LIMIT)).as("it came, and went again").isTrue();
  }
}
