package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.ticket.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitingMissesTest {
  private static final long MILLISECOND = 1_000_000;

  private record Waiter(Host host, long since) {}

  private final WaitingMisses waiting = new WaitingMisses(1);
  private final Deque<Waiter> queue = new ArrayDeque<>();

  private boolean offer(int address, long now) {
    Host host = new Host(0, address);
    boolean taken = waiting.hasRoom(host, now);
    if (taken) {
      waiting.began(host);
      queue.add(new Waiter(host, now));
    }
    return taken;
  }

  private boolean isTold(int address, long now) {
    return !offer(address, now) && waiting.isWorthRefusing(new Host(0, address));
  }

  @Test
  void onlyTheFirstRefusalsOfEachStretchAreToldToAnAddressThatFloods() {
    for (int stretch = 0; stretch < 3; stretch++) {
      int told = 0;
      for (int i = 0; i < 2 * WaitingMisses.BURST; i++) {
        told += isTold(1, stretch * WaitingMisses.WAIT_NANOS) ? 1 : 0;
      }
      assertThat(told).isEqualTo(WaitingMisses.TOLD + WaitingMisses.TOLD_EACH);
    }
  }

  @Test
  void inAnOverloadByManyHostsEachThatMissesSeldomHasAReply() {
    for (int stretch = 0; stretch < 3; stretch++) {
      long now = stretch * WaitingMisses.WAIT_NANOS;
      for (int address = 0; address < 30_000; address++) {
        assertThat(offer(address, now) || isTold(address, now)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"25, 64", "80, 64", "25, 100000"})
  void atTwiceTheCapacityNoneWaitsLongAndNoneOfItIsLost(int servedEachMs, int addresses) {
    int sent = 0;
    for (long now = 0; now < 5000 * MILLISECOND; now += MILLISECOND) {
      for (int i = 0; i < 2 * servedEachMs; i++) {
        var _ = offer(sent++ % addresses, now);
      }
      assertThat(queue.size()).isGreaterThanOrEqualTo(servedEachMs);
      for (int i = 0; i < servedEachMs; i++) {
        Waiter served = queue.remove();
        assertThat(now - served.since).isLessThan(WaitingMisses.WAIT_NANOS * 11 / 10);
        waiting.ended(served.host, now);
      }
    }
  }

  @Test
  void addressesThatFillTheRoomShutNoOtherOut() {
    for (int i = 0; i < 10_000; i++) {
      var _ = offer(i % 4, 0);
    }
    assertThat(queue).hasSize(WaitingMisses.BURST);
    assertThat(offer(5, 0)).isTrue();
    assertThat(offer(0, 0)).isFalse();
  }
}
