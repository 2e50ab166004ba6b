package interisland.replication.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class LargeUnsubscribeTest {
  private static final int NAMES = 4000;

  /** Keeps 160 MB of verdicts as their zone turns partial, in a process of its own. */
  static final class ManyVerdicts {
    private ManyVerdicts() {}

    public static void main(String[] arguments) {
      Archipelago sea = new Archipelago("earth-mars");
      Archipelago.Island earth = sea.found("earth");
      Archipelago.Island mars = sea.found("mars", "earth.");
      Partials partials = mars.addPartials();
      earth.change("earth.", List.of(), "*.earth. 60 IN TYPE999 \\# 40000 " + "61".repeat(40_000));
      sea.awaitEqual("earth.", earth, mars);
      mars.replica.entry(
          () ->
              IntStream.range(0, NAMES)
                  .forEach(i -> partials.keep(partials.lookUp(Name.of(i + ".earth."), Type.A))));
      sea.network.open = (_, _) -> false;

      mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));

      assertThat(mars.zone("earth.").whole()).isFalse();
      assertThat(mars.zone("earth.").size()).isEqualTo(NAMES);
    }
  }

  @Test
  void theKeptNamesNeedNotFitTheHeap() throws IOException, InterruptedException {
    Process island =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:MaxDirectMemorySize=2g",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                ManyVerdicts.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(island.getInputStream().readAllBytes(), UTF_8);

    assertThat(island.waitFor()).as(output).isZero();
  }
}
