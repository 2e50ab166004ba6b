package interisland.tools.lab;

import interisland.node.config.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Brings a scenario up on this machine: founds its islands, starts every process and then the
 * clock.
 */
public final class LabStarter {
  private LabStarter() {}

  /**
   * Returns once all nodes answer, or leaves nothing running. A stopped lab in the folder is
   * replaced.
   *
   * @param emulators how many processes share the links
   */
  public static Lab up(
      Scenario scenario, Path folder, int emulators, Spawner spawner, Consumer<String> progress)
      throws IOException, InterruptedException {
    Lab lab = new Lab(Files.createDirectories(folder));
    return lab.exclusively(
        () -> {
          try (Ports ports = new Ports()) {
            Blueprint blueprint = Blueprint.draw(scenario, emulators, null);
            LabLayout layout = new LabLayout(scenario, blueprint, ports, lab.folder());
            Share.write(lab, layout, _ -> true);
            progress.accept("Loading zones and founding " + scenario.islands().size() + " islands");
            Share.found(lab, layout, scenario);
            progress.accept("Starting " + layout.processes().size() + " processes");
            start(lab, layout.endpoints(), spawner);
            lab.clock().skipTo(blueprint.startMs());
            return lab;
          }
        });
  }

  private static void start(Lab lab, Endpoints endpoints, Spawner spawner)
      throws IOException, InterruptedException {
    boolean up = false;
    try {
      Started started = new Started(lab.wanted(), spawner);
      started.awaitReady(lab.wanted(), endpoints);
      lab.save(Lab.ENDPOINTS, endpoints.withPids(started.pids()));
      up = true;
    } finally {
      if (!up) {
        lab.stopAll();
      }
    }
  }
}
