package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.ticket.Requester;
import interisland.zone.lookup.Expectation;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InboxHoldsTest {
  private static final long LIMIT = InboxHolds.LIMIT.toNanos();

  private final InboxHolds holds = new InboxHolds();

  /** Reads a page that lacks these entries' names, and gives those that it waits for. */
  private List<Long> held(int inbox, long nanos, long... missing) {
    InboxHolds.Page page =
        holds.read(new Requester(InetAddress.getLoopbackAddress(), "inbox " + inbox), nanos);
    List<Long> held =
        LongStream.of(missing)
            .filter(seq -> page.holds(seq, Expectation.SILENT, 0))
            .boxed()
            .toList();
    page.finish(LongStream.rangeClosed(1, 1000));
    return held;
  }

  @Test
  void aReaderFurtherOnDoesNotStartTheWaitAgain() {
    assertThat(held(0, 0, 1)).containsExactly(1L);
    holds
        .read(new Requester(InetAddress.getLoopbackAddress(), "inbox 0"), 1)
        .finish(LongStream.of(2));

    assertThat(held(0, LIMIT, 1)).isEmpty();
  }

  @Test
  void aNameThatNeverComesHoldsItsInboxUpOnlyOnce() {
    assertThat(held(0, 0, 1)).containsExactly(1L);
    assertThat(held(0, LIMIT - 1, 1, 2)).containsExactly(1L, 2L);
    assertThat(held(0, LIMIT, 1, 2)).containsExactly(2L);
    assertThat(held(1, LIMIT, 1)).containsExactly(1L);
    assertThat(held(0, LIMIT + 1, 1, 2)).containsExactly(2L);
    assertThat(held(0, 3 * LIMIT, 1, 2)).isEmpty();

    assertThat(held(0, 3 * LIMIT)).isEmpty();
    assertThat(held(0, 3 * LIMIT, 1)).as("it came, and went again").containsExactly(1L);
  }

  @Test
  void aReaderWhoseNamesKeepComingIsHeldForEachPage() {
    for (long seq = 1; seq < 30; seq++) {
      assertThat(held(0, seq * LIMIT / 3, seq)).containsExactly(seq);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1000", "30000, 1", "70000, 1"})
  void readersWhoTakeTurnsAllReadOnAfterTheLimit(int inboxes, int entries) {
    long[] missing = LongStream.rangeClosed(1, entries).toArray();
    assertThat(IntStream.range(0, inboxes).filter(i -> !held(i, 0, missing).isEmpty()).count())
        .isEqualTo(Math.min(inboxes, InboxHolds.MAX_INBOXES));
    assertThat(IntStream.range(0, inboxes).filter(i -> !held(i, LIMIT, missing).isEmpty()).count())
        .isZero();
  }
}
