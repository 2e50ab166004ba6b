package interisland.dtn.link.custody;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.dtn.link.frame.Packet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CustodyTest {
  @Test
  void aLateReportOfSpendingDoesNotStopACappedLink() {
    Custody custody = new Custody(new MemoryStore(), 10);
    Spending earlier = Spending.none("b").plus(1500, 0);
    Spending later = earlier.plus(1500, 0);
    for (Spending each : List.of(later, earlier)) {
      custody.apply(
          new Progress(List.of(), List.of(), List.of(), List.of(), List.of(), null, List.of(each)));
    }
    assertThat(custody.spending("b")).contains(later);
  }

  /** Another packet would take the index, and repairs would then be sums of the wrong bytes. */
  @Test
  void noCrashKeepsAFlightAndForgetsThatItsIndexWasUsed() {
    CustodyQueue lane = new CustodyQueue(5, "b", "a");
    int flightsKept = 0;
    for (int seed = 0; seed < 50; seed++) {
      MemoryStore store = new MemoryStore();
      Custody custody = new Custody(store, 10);
      long index = custody.add(lane, new Packet(1, 2, 5, false, 0, new byte[1]));
      Flight flight = new Flight("b", 1, 0, lane, index, 1, 0);
      custody.apply(new Progress(List.of(flight), List.of(), List.of()));
      custody.flush();
      store.crash(new SplittableRandom(seed));
      custody.reload();
      if (!custody.snapshot().flights().isEmpty()) {
        flightsKept++;
        assertThat(custody.next(lane)).isGreaterThan(index);
      }
    }
    assertThat(flightsKept).isBetween(1, 49);
  }
}
