package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.config.NodeConfig;
import interisland.node.convert.RelayOrder;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Endpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code interisland upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Switch an island or a relay from version 0.4 to this one. There is no way back.",
      "All its gateways must be running this package. Give it for a relay on the relay's machine."
          + " With --dir alone, it switches every party of the lab."
    })
final class UpgradeCommand implements Callable<Integer> {
  @Mixin private final Target target = new Target();
  @Mixin private final Output output = new Output();

  /** For each party, whether this command has switched it. */
  private final Map<String, Boolean> parties = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<NodeConfig> ownRelay = target.ownRelay();
    List<Endpoints.Relay> labRelays = target.relays();
    if (ownRelay.isPresent()) {
      switchRelay(ownRelay.get().party().name(), ownRelay.get().data());
    } else if (target.isWholeLab()) {
      for (ApiClient island : target.islands()) {
        switchIsland(island);
      }
    } else if (labRelays.isEmpty()) {
      switchIsland(target.authorized());
    }
    for (Endpoints.Relay relay : labRelays) {
      if (relay.pid() == 0) {
        throw new Refusal(
            Refusal.Reason.CONFLICT, relay.name() + " runs on another host; give the order there");
      }
      switchRelay(relay.name(), Path.of(relay.data()));
    }
    output.result(
        Map.of("switched_now", parties),
        () ->
            parties.entrySet().stream()
                .map(
                    party ->
                        party.getKey()
                            + (party.getValue()
                                ? " has switched to this version."
                                : " runs this version already."))
                .collect(Collectors.joining("\n")));
    return 0;
  }

  private void switchIsland(ApiClient client) throws IOException, InterruptedException {
    IslandUpgrade island = new IslandUpgrade(client, output::note);
    boolean switched = island.carryOut();
    parties.put(island.name(), switched);
  }

  private void switchRelay(String name, Path data) throws IOException, InterruptedException {
    parties.put(name, RelayOrder.carryOut(name, data));
  }
}
