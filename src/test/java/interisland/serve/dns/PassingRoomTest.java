package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.ticket.Host;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The way through a peer is a queue, in simulated milliseconds. */
class PassingRoomTest {
  private static final int MS = 1000;

  private final PassingRoom room = new PassingRoom();

  @Test
  void aBurstMayWaitButLittleOfALastingOverload() {
    Allowance allowance = new Allowance(0);
    assertThat(IntStream.range(0, 5000).filter(_ -> allowance.take(0))).hasSize(Allowance.BURST);
    assertThat(IntStream.range(0, 5000).filter(_ -> allowance.take(1_000_000_000))).hasSize(500);
  }

  @Test
  void aHostThatFloodsLeavesRoomForOthers() {
    PassingRoom shared = new PassingRoom();
    Host flooder = new Host(0, 1);
    long taken = IntStream.range(0, 10_000).filter(_ -> shared.takeFor(flooder, false)).count();

    assertThat(taken).isEqualTo(PassingRoom.MOST / 2);
    assertThat(shared.takeFor(new Host(0, 2), false)).isTrue();
    shared.giveBack(flooder, 0);
    shared.giveBack(flooder, 0);
    assertThat(shared.takeFor(flooder, false)).isTrue();
  }

  @Test
  void aReturningNodeQueuesNoMoreThanComeBackInTimeEvenAfterACalm() {
    assertThat(waitsMs(2, 3)).hasSize(2 * MS);
    assertThat(waitsMs(7, 3)).hasSize(3 * MS).allMatch(ms -> ms <= 35);
  }

  @Test
  void aQuickPeerSoonGetsAllOfALargeLoad() {
    assertThat(waitsMs(400, 500)).hasSizeGreaterThan(398 * MS);
  }

  @Test
  void aNodeThatIsOnlyBrieflyBehindPassesAWholeBurst() {
    assertThat(room.take(2 * PassingRoom.MOST, false)).isEqualTo(PassingRoom.MOST);
  }

  private List<Integer> waitsMs(int offeredEachMs, int answeredEachMs) {
    Deque<Integer> queue = new ArrayDeque<>();
    List<Integer> waits = new ArrayList<>();
    for (int now = 0; now < MS; now++) {
      queue.addAll(Collections.nCopies(room.take(offeredEachMs, true), now));
      for (int i = 0; i < answeredEachMs && !queue.isEmpty(); i++) {
        waits.add(now + 1 - queue.remove());
        room.giveBack(waits.getLast() * 1_000_000L);
      }
    }
    return waits;
  }
}
