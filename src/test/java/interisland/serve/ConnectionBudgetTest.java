package interisland.serve;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.heap.HeapBudget;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private final ConnectionBudget budget = new ConnectionBudget(new HeapBudget(4L << 30), 100 << 20);
  private final List<String> evicted = new ArrayList<>();

  private HeapBudget.Account open(String name, int host, Standing standing, long mebibytes) {
    var account =
        budget.open(InetAddress.ofLiteral("10.0.0." + host), standing, () -> evicted.add(name));
    account.add(mebibytes << 20);
    return account;
  }

  @Test
  void theAddressThatHoldsMostLosesItsLargestConnection() {
    open("small", 1, Standing.INSIDER, 25);
    var large = open("large", 1, Standing.INSIDER, 35);
    var other = open("other", 2, Standing.INSIDER, 40);
    assertThat(evicted).isEmpty();
    other.add(1);
    assertThat(evicted).containsExactly("large");
    large.add(500 << 20);
    other.set(75 << 20);
    assertThat(evicted).containsExactly("large");
  }

  @Test
  void noStandingPaysForAnother() {
    var keyed = open("keyed", 1, Standing.OUTSIDER, 90);
    budget.keyShown(keyed);
    var insider = open("insider", 2, Standing.INSIDER, 40);
    open("first", 1, Standing.OUTSIDER, 60);
    open("second", 1, Standing.OUTSIDER, 60);
    assertThat(evicted).containsExactly("first");
    assertThat(keyed.isTight()).isTrue();
    assertThat(insider.isTight()).isFalse();
  }

  @Test
  void aClosedConnectionGivesAllBack() {
    open("closed", 1, Standing.INSIDER, 100).close();
    open("next", 1, Standing.INSIDER, 100);
    assertThat(evicted).isEmpty();
  }
}
