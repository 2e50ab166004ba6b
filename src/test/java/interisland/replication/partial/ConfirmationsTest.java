package interisland.replication.partial;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.ticket.Island;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a refusal nor a reply from another zone confirms the denial that an old copy gives. */
class ConfirmationsTest {
  private static final String NAME = "www.child.earth.";
  private static final String ADDRESS = NAME + " 30 IN A 192.0.2.80";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatWasMergedIntoItsParentConfirmsNothing(boolean parentIsWhole) {
    merge(parentIsWhole);
    String ticket = mars.ask(host(1), NAME, true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isFalse();

    mars.replica.entry(() -> mars.ledger.remove(Name.of("child.earth.")));
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.records(NAME)).containsExactly(ADDRESS);
  }

  @Test
  void norDoesItByLateReplies() {
    merge(false);
    world.link(false);
    List<String> tickets =
        IntStream.range(0, 400)
            .mapToObj(i -> mars.ask(host(1), "n" + i + ".child.earth.", true))
            .toList();
    world.link(true);
    world.scheduler.runFor(5000);
    assertThat(tickets).noneMatch(mars::isAnswered);

    mars.replica.entry(() -> mars.ledger.remove(Name.of("child.earth.")));
    world.scheduler.runFor(5000);
    assertThat(mars.tickets.open()).isZero();
  }

  @Test
  void theZoneAboveAnApexStillConfirmsForOneRequest() {
    earth.create("earth.");
    earth.create("child.earth.");
    mars.copy(earth, "earth.");
    String ticket = mars.ask(host(1), "child.earth.", true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.requestsSent()).isOne();
  }

  @Test
  void aRefusalIsPassedOn() {
    earth.create("child.earth.");
    mars.copy(earth, "child.earth.");
    String data = "61".repeat(50_000);
    for (int type = 65280; type < 65292; type++) {
      earth.edit("child.earth.", "+%s 30 IN TYPE%d \\# 50000 %s".formatted(NAME, type, data));
    }
    String ticket = mars.ask(host(1), NAME, true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.slip(ticket).homeless()).isTrue();
    assertThat(mars.partials.requestsSent()).isOne();

    earth.create("child.earth.");
    mars.copy(earth, "child.earth.");
    String next = mars.ask(host(1), NAME, true);
    world.settle();
    assertThat(next).isNotEqualTo(ticket);
    assertThat(mars.isAnswered(next)).isTrue();
    assertThat(mars.slip(next).homeless()).isFalse();
  }

  private void merge(boolean parentIsWhole) {
    earth.create("earth.", ADDRESS);
    earth.create("child.earth.");
    mars.copy(earth, "child.earth.");
    if (parentIsWhole) {
      mars.copy(earth, "earth.");
    }
    earth.replica.entry(() -> earth.ledger.remove(Name.of("child.earth.")));
  }
}
