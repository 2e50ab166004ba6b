package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Routes;
import interisland.node.config.Blackout;
import interisland.node.config.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FederationSketchTest {
  @TempDir Path folder;

  @Test
  void everyIslandIsReachedEvenWithoutTheDeadRelays() throws IOException {
    FederationSketch sketch = new FederationSketch(100, 3, 10, 1, 0.01, 1, 60, 7);
    Scenario scenario = Scenario.read(sketch.write(folder));
    assertThat(scenario.islands()).hasSize(100);
    assertThat(300 + scenario.relays().size()).isEqualTo(sketch.processes());
    Set<String> dead =
        scenario.unannounced().stream()
            .map(Blackout::from)
            .filter(scenario.relays()::contains)
            .collect(Collectors.toSet());
    assertThat(dead).hasSize(sketch.hubs());
    Routes routes = new Routes(scenario.plan(0));
    for (Scenario.Island island : scenario.islands().subList(1, 100)) {
      assertThat(routes.route("earth", island.name(), 0, 0, dead)).as(island.name()).isPresent();
      assertThat(routes.route(island.name(), "earth", 0, 0, dead)).as(island.name()).isPresent();
    }
  }

  @Test
  void theSeedFixesTheScenario() throws IOException {
    FederationSketch sketch = new FederationSketch(10, 1, 1, 1, 0, 0.5, 1, 3);
    assertThat(sketch.write(folder.resolve("one")))
        .hasSameTextualContentAs(sketch.write(folder.resolve("other")));
  }
}
