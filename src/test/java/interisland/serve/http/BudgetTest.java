package interisland.serve.http;

import static interisland.serve.Standing.INSIDER;
import static interisland.serve.Standing.KEYED;
import static interisland.serve.Standing.OUTSIDER;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final InetAddress ONE = InetAddress.ofLiteral("10.0.0.1");
  private static final InetAddress OTHER = InetAddress.ofLiteral("10.0.0.2");

  private final Budget budget = new Budget(800);

  @Test
  void waitingCallsLeaveRoomForLookups() {
    Budget.Share waiting = budget.share(ONE, INSIDER);
    waiting.add(300);
    waiting.requireRoomToWait();
    Budget.Share next = budget.share(OTHER, INSIDER);
    next.add(1);
    assertThatThrownBy(next::requireRoomToWait).hasMessageContaining("without wait_s");
    next.close();
    budget.share(OTHER, INSIDER).add(100);
    budget.share(OTHER, KEYED).requireRoomToWait();
  }

  @Test
  void oneHostShutsOutNeitherAnotherNorTheOperator() {
    Budget.Share large = budget.share(ONE, INSIDER);
    large.add(150);
    assertThatThrownBy(() -> budget.share(ONE, INSIDER).add(1)).hasMessageContaining("10.0.0.1");
    assertThatThrownBy(() -> budget.share(OTHER, INSIDER).add(251))
        .hasMessageContaining("without a token");
    budget.share(OTHER, INSIDER).add(250);
    budget.share(ONE, KEYED).add(400);
    large.close();
    budget.share(ONE, INSIDER).add(150);
  }

  @Test
  void outsidersLeaveMostOfTheirHalfToTheIslandsHosts() {
    budget.share(ONE, OUTSIDER).add(30);
    assertThatThrownBy(() -> budget.share(ONE, OUTSIDER).add(1)).hasMessageContaining("10.0.0.1");
    budget.share(OTHER, OUTSIDER).add(80);
    InetAddress third = InetAddress.ofLiteral("10.0.0.3");
    assertThatThrownBy(() -> budget.share(third, OUTSIDER).add(1)).hasMessageContaining("outside");
    budget.share(third, INSIDER).add(290);
  }

  @Test
  void oneCallWithATokenMayBeOfAnySize() {
    Budget.Share large = budget.share(ONE, KEYED);
    large.add(300);
    large.add(5000);
    budget.share(ONE, KEYED).add(400);
    assertThatThrownBy(() -> budget.share(ONE, KEYED).add(1)).hasMessageContaining("with a token");
    large.close();
    budget.share(ONE, KEYED).add(5000);
  }
}
