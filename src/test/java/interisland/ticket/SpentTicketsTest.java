package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** A ticket is spent only where a second lookup can be expected to give the answer. */
class SpentTicketsTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @Test
  void aTicketIsSpentOnceItsNameHasCome() {
    earth.create("earth.", "a.earth. 60 IN A 10.0.0.1");
    TicketIssuer.Pending first = issue(false);
    assertThat(first.spent()).isFalse();
    world.settle();

    TicketIssuer.Pending again = issue(false);
    assertThat(again.id()).isEqualTo(first.id());
    assertThat(again.spent()).isTrue();
  }

  @Test
  void aConfirmationThatAClientStillMissesIsNotSpent() {
    earth.create("earth.", "a.earth. 60 IN CNAME b.mars.");
    mars.create("mars.", "b.mars. 60 IN CNAME gone.earth.");
    mars.copy(earth, "earth.");
    String id = mars.ask(Island.host(1), "a.earth.", true);
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();

    assertThat(issue(true).spent()).isFalse();
  }

  private TicketIssuer.Pending issue(boolean confirm) {
    return mars.replica.await(
        mars.desk.issue(Island.host(1), Name.of("a.earth."), Type.A, confirm));
  }
}
