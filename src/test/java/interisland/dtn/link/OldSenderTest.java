package interisland.dtn.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OldSenderTest {
  private static final long ROUND_TRIP_MS = 5000;

  private final OldSender sender = new OldSender();
  private long now;

  @Test
  void oneThatNeverAnswersIsShunnedAfterTwoRoundTripsAndForAWhile() {
    refuseFor(2 * ROUND_TRIP_MS, true);
    assertThat(isShunned()).isFalse();
    refuseFor(2000, true);
    assertThat(isShunned()).isTrue();
    now += 301_000;
    assertThat(isShunned()).isFalse();
  }

  @Test
  void anAnswerEndsThat() {
    refuseFor(60_000, true);
    sender.forgive();
    assertThat(isShunned()).isFalse();
  }

  @Test
  void oneWithNoOtherWayIsNeverShunned() {
    refuseFor(60_000, false);
    assertThat(isShunned()).isFalse();
  }

  private void refuseFor(long ms, boolean hasOtherWays) {
    for (long end = now + ms; now < end; now += 100) {
      var _ = sender.refused(now, ROUND_TRIP_MS, () -> hasOtherWays);
    }
  }

  private boolean isShunned() {
    return sender.isShunned(now, ROUND_TRIP_MS);
  }
}
