package interisland.tools.cli;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.node.convert.Launcher;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code interisland upgrade}. The last 0.6 has the converter, so it carries the order out. It
 * takes the last 0.7 for the newest program, so the switch from that is awaited here.
 */
@Command(
    name = "upgrade",
    description = {
      "Switch an island or a relay from version 0.4 to this one. There is no way back.",
      "All its gateways must be running this package. Give it for a relay on the relay's machine."
          + " With --dir alone, it switches every party of the lab."
    })
final class UpgradeCommand implements Callable<Integer> {
  private static final int PAUSE_MS = 200;
  private static final int PAUSES = 300;

  @Mixin final Target target = new Target();
  @Mixin final Output output = new Output();
  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ApiClient> islands = islands();
    awaitLastSwitch(islands.stream().filter(UpgradeCommand::runsLast07).toList());
    List<String> words = spec.root().commandLine().getParseResult().originalArgs();
    int status = Launcher.LAST_0_6.runInView(words.toArray(String[]::new));
    if (status == 0) {
      awaitLastSwitch(islands);
    }
    return status;
  }

  /** None for a relay, or for options that the last 0.6 will refuse. */
  private List<ApiClient> islands() {
    try {
      return target.isWholeLab() ? target.islands() : List.of(target.anonymous());
    } catch (IOException | UncheckedIOException | Refusal | MalformedException _) {
      return List.of();
    }
  }

  private void awaitLastSwitch(List<ApiClient> islands) throws InterruptedException {
    for (ApiClient island : islands) {
      for (int pauses = 0; island.each().stream().noneMatch(UpgradeCommand::isPast07); pauses++) {
        if (pauses == PAUSES) {
          output.note("The island runs the last 0.7 until every member runs with this package");
          break;
        }
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  private static boolean runsLast07(ApiClient island) {
    return !island.headersAmong(Launcher.HEADER_OF_0_7).isEmpty();
  }

  private static boolean isPast07(ApiClient node) {
    return node.probe(Launcher.HEADER_OF_0_7).filter(headers -> headers.isEmpty()).isPresent()
        && node.isReady(node.servers().getFirst().resolve("/healthz"));
  }
}
