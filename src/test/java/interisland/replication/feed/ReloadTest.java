package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.feed.Archipelago.Island;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReloadTest {
  @Test
  void aHubThatHasRestartedSendsWhatItWouldHaveSentAnyway() {
    assertThat(sentByTheHub(true)).isNotEmpty().isEqualTo(sentByTheHub(false));
  }

  /** The hub owes Luna a hiding note, from when Luna can read it. */
  private static List<String> sentByTheHub(boolean restarts) {
    Archipelago sea = new Archipelago("earth-mars", "mars-luna");
    Island earth = sea.found("earth");
    Island mars = sea.found("mars", "earth.");
    Island luna = sea.found("luna", 3, "earth.", "mars.");
    earth.order(new FeedCommand.Hide(Archipelago.patterns("secret.earth.")));
    sea.run(70_000);
    sea.network.open = (from, _) -> !from.equals("earth");
    sea.run(10_000);
    luna.upgrade();
    if (restarts) {
      mars.restart();
    }
    sea.network.sent.clear();
    mars.edit("mars");
    sea.run(1000);
    return sea.network.sent.stream()
        .filter(message -> message.from().equals("mars"))
        .map(message -> message.channel() + " " + HexFormat.of().formatHex(message.bytes()))
        .toList();
  }
}
