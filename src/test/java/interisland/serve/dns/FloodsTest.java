package interisland.serve.dns;

import static interisland.serve.dns.Floods.MAX_PER_PERIOD;
import static interisland.serve.dns.Floods.PERIOD_NANOS;
import static interisland.serve.dns.Floods.THINNING;
import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.ticket.Host;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FloodsTest {
  private final Floods floods = new Floods(7);

  private long admitted(int host, int misses, int period) {
    var address = Host.of(host(host).address());
    return IntStream.range(0, misses)
        .filter(_ -> floods.admits(address, period * PERIOD_NANOS))
        .count();
  }

  @Test
  void aBusyResolverIsNeverHeldBack() {
    for (int period = -3; period < 3; period++) {
      assertThat(admitted(1, MAX_PER_PERIOD, period)).isEqualTo(MAX_PER_PERIOD);
    }
  }

  @Test
  void aFloodIsThinnedUntilItSlowsDown() {
    assertThat(admitted(1, MAX_PER_PERIOD + 10 * THINNING, 0)).isEqualTo(MAX_PER_PERIOD + 10);
    assertThat(admitted(1, 1000 * THINNING, 1)).isEqualTo(1000);
    assertThat(admitted(1, 10 * THINNING, 2)).isEqualTo(10);
    assertThat(admitted(1, 1000, 3)).isEqualTo(1000);
  }

  @Test
  void anAddressWithTheSameHashCodeDoesNotHideAFlood() {
    floods.admits(new Host(1, 1L << 32), 0);
    Host twin = new Host(1, 1);
    assertThat(twin).hasSameHashCodeAs(new Host(1, 1L << 32));
    assertThat(IntStream.range(0, 2 * MAX_PER_PERIOD).filter(_ -> floods.admits(twin, 0)).count())
        .isEqualTo(MAX_PER_PERIOD + MAX_PER_PERIOD / THINNING);
  }

  @Test
  void noOtherAddressPaysForAFloodOrHidesIt() {
    admitted(0, 2 * MAX_PER_PERIOD, 0);
    for (int other = 1; other < 30_000; other++) {
      assertThat(admitted(other, 3, 1)).isEqualTo(3);
    }
    assertThat(admitted(0, THINNING, 1)).isOne();
  }
}
