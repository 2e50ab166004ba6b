package interisland.tools.cli;

import interisland.node.site.NewParty;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code interisland keys renew-peers}. */
@Command(
    name = "renew-peers",
    description =
        "Replace island_secret and peer_tls, to shut out a machine that has the old ones.")
final class RenewPeersCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SECRETS", description = "An island's secrets file.")
  private Path file = Path.of("");

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    NewParty.renewPeerSecrets(file, new SecureRandom());
    output.result(
        Map.of("renewed", file.toString()),
        () ->
            "Copy this file to every gateway now. Each takes it within a second, and from then on"
                + " hears only those that have it.");
    return 0;
  }
}
