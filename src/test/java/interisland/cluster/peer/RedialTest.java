package interisland.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.peer.Redial.Outcome;
import org.junit.jupiter.api.Test;

class RedialTest {
  private final Redial redial = new Redial();
  private long nanos = -5_000_000;

  /** Makes an attempt as soon as one is allowed, and gives the milliseconds that it waited. */
  private int attempt(Outcome outcome) {
    int waited = 0;
    for (; !redial.begin(nanos); nanos += 1_000_000) {
      waited++;
    }
    assertThat(redial.begin(nanos + Long.MAX_VALUE / 2)).as("a second at once").isFalse();
    redial.ended(outcome, nanos);
    return waited;
  }

  @Test
  void aPortThatStaysClosedIsTriedSeldomUntilAMemberCalls() {
    assertThat(attempt(Outcome.PORT_CLOSED)).isZero();
    for (int i = 1; i < Redial.PATIENCE; i++) {
      assertThat(attempt(Outcome.PORT_CLOSED)).isEqualTo(Redial.USUAL_MS);
    }
    assertThat(attempt(Outcome.PORT_CLOSED)).isEqualTo(Redial.SLOW_MS);
    redial.hurry();
    assertThat(attempt(Outcome.PORT_CLOSED)).isZero();
    assertThat(attempt(Outcome.FINISHED)).isEqualTo(Redial.USUAL_MS);
    assertThat(attempt(Outcome.FINISHED)).isZero();
  }

  @Test
  void aBrokenPathIsAlwaysTriedSoonAndAWrongCertificateNever() {
    attempt(Outcome.BROKEN);
    for (int i = 0; i < 2 * Redial.PATIENCE; i++) {
      assertThat(attempt(Outcome.BROKEN)).isEqualTo(Redial.USUAL_MS);
    }
    attempt(Outcome.BAD_HANDSHAKE);
    redial.hurry();
    assertThat(attempt(Outcome.FINISHED)).isEqualTo(Redial.SLOW_MS);
  }
}
