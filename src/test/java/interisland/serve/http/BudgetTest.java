package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final InetAddress ONE = InetAddress.ofLiteral("10.0.0.1");
  private static final InetAddress OTHER = InetAddress.ofLiteral("10.0.0.2");

  private final Budget budget = new Budget(800);

  @Test
  void oneHostShutsOutNeitherAnotherNorTheOperator() {
    Budget.Share large = budget.share(ONE, false);
    large.add(150);
    assertThatThrownBy(() -> budget.share(ONE, false).add(1)).hasMessageContaining("10.0.0.1");
    assertThatThrownBy(() -> budget.share(OTHER, false).add(251))
        .hasMessageContaining("without a token");
    budget.share(OTHER, false).add(250);
    budget.share(ONE, true).add(400);
    large.close();
    budget.share(ONE, false).add(150);
  }

  @Test
  void oneCallWithATokenMayBeOfAnySize() {
    Budget.Share large = budget.share(ONE, true);
    large.add(300);
    large.add(5000);
    budget.share(ONE, true).add(400);
    assertThatThrownBy(() -> budget.share(ONE, true).add(1)).hasMessageContaining("with a token");
    large.close();
    budget.share(ONE, true).add(5000);
  }
}
