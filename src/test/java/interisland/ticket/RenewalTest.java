package interisland.ticket;

import static interisland.ticket.Island.host;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The twin has all that a removed machine has, so the IDs it issues are those it can work out. */
class RenewalTest {
  private final Island.World world = new Island.World();
  private final Island mars = new Island(world, "mars");
  private final Island twin = new Island(new Island.World(), "mars");

  private static void use(Island island, String secret) {
    island.tickets.useSecret(secret.getBytes(UTF_8));
  }

  private void assertThatTheTwinCannotFetchTheNextTicket(String name) {
    String real = mars.ask(name);
    String guess = twin.ask(name);
    assertThat(mars.slip(real).question().name()).isEqualTo(Name.of(name));
    assertThatThrownBy(() -> mars.slip(guess)).hasMessageContaining("no such ticket");
  }

  @Test
  void laterIdsCannotBeWorkedOutAndEarlierOnesStay(@TempDir Path folder) {
    new Island(world, "earth").create("earth.");
    world.link(false);
    use(mars, "mars");
    String early = mars.ask("a.earth");
    assertThat(twin.ask("a.earth")).isEqualTo(early);

    use(mars, "renewed");
    assertThatTheTwinCannotFetchTheNextTicket("b.earth");
    String late = mars.ask("b.earth");
    mars.replica.restart(folder);
    assertThat(mars.ask("a.earth")).isEqualTo(early);
    assertThat(mars.ask("b.earth")).isEqualTo(late);
    assertThatTheTwinCannotFetchTheNextTicket("c.earth");

    world.link(true);
    world.settle();
    assertThat(mars.isAnswered(early)).isTrue();
    assertThat(mars.inbox(host(1)))
        .extracting(TicketReader.Slip::id)
        .hasSize(3)
        .contains(early, late);
  }

  @Test
  void aNodeThatComesLateWithAnOlderSecretDoesNotUndoARenewal() {
    use(mars, "third");
    assertThatTheTwinCannotFetchTheNextTicket("a.earth");
    use(mars, "mars");
    assertThatTheTwinCannotFetchTheNextTicket("b.earth");
    use(mars, "second");
    use(twin, "second");
    assertThatTheTwinCannotFetchTheNextTicket("c.earth");
  }
}
