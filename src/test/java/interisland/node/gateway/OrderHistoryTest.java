package interisland.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.federation.trust.Curves;
import interisland.origin.update.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderHistoryTest {
  @Test
  void theOldestOrdersGiveWayAndALateOutcomeBringsNoneBack() {
    OrderHistory history = Offline.island("earth", new MemoryStore(), Curves.REAL, 0).orders();
    for (int i = 0; i < OrderHistory.KEPT + 2; i++) {
      history.apply(
          new OrderCommand.Begun(
              new OrderCommand.Given("hide", "ops", "10.0.0.1", "earth-1"), Lease.NONE, List.of()));
    }
    history.apply(new OrderCommand.Ended(2, "done"));
    history.apply(new OrderCommand.Ended(3, "done"));
    assertThat(history.latest(Long.MAX_VALUE))
        .hasSize(OrderHistory.KEPT)
        .first()
        .returns(3L, OrderHistory.Entry::number)
        .returns("done", OrderHistory.Entry::outcome);
  }
}
