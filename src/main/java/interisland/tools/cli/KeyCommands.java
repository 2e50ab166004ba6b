package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.node.site.NewParty;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code interisland keys}. */
@Command(
    name = "keys",
    description =
        "Show or rotate the key by which other parties know this one, or those of its gateways.",
    subcommands = {
      KeyCommands.Show.class,
      KeyCommands.Rotate.class,
      KeyCommands.Retire.class,
      RenewPeersCommand.class
    })
final class KeyCommands {
  private KeyCommands() {}

  @Command(name = "show", description = "Show the keys, and what a rotation waits for.")
  static final class Show extends Order {
    @Override
    JsonNode send() throws IOException {
      return get("directory");
    }

    @Override
    String describe(JsonNode status) {
      return rotation(status);
    }
  }

  @Command(
      name = "rotate",
      description = "Make a new key, and announce it under the old. The rest follows unaided.")
  static final class Rotate extends Order {
    @Option(
        names = "--relay-secrets",
        paramLabel = "FILE",
        description = "For a relay, on its machine: add the key to this secrets file.")
    private @Nullable Path secrets;

    @Override
    JsonNode send() throws IOException {
      return secrets == null
          ? post("keys/rotate")
          : Json.MAPPER
              .createObjectNode()
              .put("added", NewParty.addRelayKey(secrets, new SecureRandom()).text());
    }

    @Override
    String describe(JsonNode status) {
      return secrets == null
          ? rotation(status)
          : status.path("added").asString()
              + "\nThe relay announces this key once it reads the file. Its /v1/status shows the progress.";
    }
  }

  @Command(
      name = "retire",
      description = "Retire the old key now, as when it may have been stolen.")
  static final class Retire extends Order {
    @Option(names = "--force", description = "Even if some parties have not confirmed the new key.")
    private boolean force;

    @Override
    JsonNode send() throws IOException {
      return post("keys/retire", "force", force);
    }

    @Override
    String describe(JsonNode status) {
      return rotation(status);
    }
  }

  private static String rotation(JsonNode status) {
    return status
            .path("keys")
            .valueStream()
            .map(key -> key.asString() + "\n")
            .collect(Collectors.joining())
        + switch (status.path("rotation").asString()) {
          case "announced" ->
              "The last key is announced. Still to confirm it: "
                  + Order.list(status.path("waiting_for"))
                  + ".";
          case "switched" ->
              "All parties know the last key, and it is in use. The old one retires at "
                  + status.path("retires_at").asString()
                  + ".";
          default -> "No rotation is under way.";
        };
  }
}
