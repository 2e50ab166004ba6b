package interisland.ticket;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnfoldedTicketsTest {
  private static final Era FIRST = new Era(1, 1, 0, List.of(), null);
  private static final Era SECOND = new Era(1, 2, 0, List.of(), null);

  private final UnfoldedTickets unfolded = new UnfoldedTickets(0);

  private static byte[] fingerprint(int differingByte) {
    byte[] bytes = new byte[TicketIds.INDEX_BYTES];
    bytes[differingByte] = 1;
    return bytes;
  }

  @Test
  void aTicketIsKnownFromItsShowingToItsFoldAndOnlyInItsEra() {
    UnfoldedTickets.Batch batch = unfolded.newBatch(FIRST, 1);
    batch.add(fingerprint(0), new Host(3, 4));
    assertThat(unfolded.isShown(FIRST, fingerprint(0))).isFalse();
    batch.show();
    for (int at = 0; at < TicketIds.INDEX_BYTES; at++) {
      assertThat(unfolded.isShown(FIRST, fingerprint(at))).isEqualTo(at == 0);
    }
    assertThat(unfolded.isShown(SECOND, fingerprint(0))).isFalse();

    List<Host> hosts = new ArrayList<>();
    batch.release(hosts::add);
    assertThat(hosts).containsExactly(new Host(3, 4));
    assertThat(unfolded.isShown(FIRST, fingerprint(0))).isFalse();
  }

  @Test
  void aBatchOfAnEarlierEraLeavesTheNextAlone() {
    UnfoldedTickets.Batch earlier = unfolded.newBatch(FIRST, 1);
    earlier.add(fingerprint(0), new Host(0, 1));
    UnfoldedTickets.Batch later = unfolded.newBatch(SECOND, 1);
    later.add(fingerprint(1), new Host(0, 1));
    earlier.show();
    later.show();
    assertThat(unfolded.isShown(SECOND, fingerprint(0))).isFalse();
    earlier.release(_ -> {});
    assertThat(unfolded.isShown(SECOND, fingerprint(1))).isTrue();
  }

  @Test
  void aRepeatBeforeTheFoldWritesNothingEvenOnAFullDisk() {
    Island.World world = new Island.World();
    Island mars = new Island(world, "mars");
    world.link(false);
    mars.ask("first.earth");
    world.settle();
    mars.replica.stalled = true;
    String id = mars.ask(host(2), "www.earth", false);
    assertThat(mars.ask(host(2), "www.earth", false)).isEqualTo(id);
    mars.replica.diskNearlyFull = true;
    assertThat(mars.ask(host(2), "www.earth", false)).isEqualTo(id);
    assertThat(mars.tickets.issued()).isOne();
    assertThat(mars.replica.await(mars.tickets.journaled())).hasSize(1);
  }
}
