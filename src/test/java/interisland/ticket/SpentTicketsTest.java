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
  void aConfirmationThatOnlyAClientMissesIsNotSpentInFormat3() {
    mars.replica.useFormat(3);
    earth.create("earth.", "a.earth. 60 IN CNAME b.mars.");
    mars.create("mars.", "b.mars. 60 IN CNAME gone.earth.");
    mars.copy(earth, "earth.");
    Name alias = Name.of("a.earth.");
    assertThat(new Question(alias, Type.A, true).isMissedBy(mars.lookUp("a.earth."), "mars"))
        .isTrue();

    String id = mars.ask(Island.host(1), "a.earth.", true);
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();
    var again = mars.replica.await(mars.desk.issue(Island.host(1), alias, Type.A, true));
    assertThat(again.id()).isEqualTo(id);
    assertThat(again.spent()).isFalse();
  }
}
