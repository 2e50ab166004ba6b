package interisland.tools.lab;

import interisland.node.config.Scenario;
import interisland.node.site.Credentials;
import interisland.node.site.NewParty;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that is chosen at random for a lab. With the scenario and the ports, it fixes every config.
 *
 * @param startMs the mission time of the scenario's second zero
 * @param emulators how many processes share the links
 * @param httpKey if there is one, gateways serve HTTP over TLS
 */
record Blueprint(
    long startMs,
    Credentials credentials,
    List<NewParty> parties,
    int emulators,
    @Nullable HttpKey httpKey) {

  static Blueprint draw(Scenario scenario, int emulators, @Nullable HttpKey httpKey) {
    SecureRandom random = new SecureRandom();
    Credentials credentials = Credentials.generate("lab", random);
    List<NewParty> parties = new ArrayList<>();
    for (Scenario.Island island : scenario.islands()) {
      parties.add(
          NewParty.island(
              island.name(), parties.size() + 1L, island.suffixes(), credentials, random));
    }
    for (String relay : scenario.relays()) {
      parties.add(NewParty.relay(relay, parties.size() + 1L, random));
    }
    return new Blueprint(
        Instant.now().getEpochSecond() * 1000, credentials, parties, emulators, httpKey);
  }

  /** A dot keeps these apart from any node's name. */
  List<String> emulatorNames() {
    return IntStream.rangeClosed(1, emulators)
        .mapToObj(number -> number == 1 ? "emulator" : "emulator." + number)
        .toList();
  }
}
