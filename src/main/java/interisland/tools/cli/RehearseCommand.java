package interisland.tools.cli;

import interisland.base.store.RocksDisk;
import interisland.node.config.Scenario;
import interisland.tools.lab.Lab;
import interisland.tools.lab.LabStarter;
import interisland.tools.lab.Spawner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Runs a small lab and the client commands, so that the launcher can record the classes that they
 * load. The nodes share a second process, which is recorded apart. It also leaves the store's
 * native library in the folder, for the launcher to keep.
 */
@Command(name = "rehearse", hidden = true)
final class RehearseCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DIR")
  private Path folder = Path.of("");

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "JAVA")
  private List<String> java = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (RehearsalNodes nodes = new RehearsalNodes(java)) {
      rehearse(
          Spawner.through(
              command ->
                  command.getFirst().equals("node")
                      ? nodes.start(command.getLast())
                      : RehearsalNodes.inThread(command.toArray(String[]::new))));
    }
    RocksDisk.unpackLibrary(folder);
    return 0;
  }

  private void rehearse(Spawner spawner) throws IOException, InterruptedException {
    Path file = Main.home().resolve("examples/small.toml");
    Lab lab = LabStarter.up(Scenario.read(file), folder, 1, spawner, _ -> {});
    String dir = "--dir=" + folder;
    Main.run("check", file.toString());
    Main.run("update", "--zone=earth.", "--add=new.earth. 60 IN A 10.0.0.9", dir, "--island=earth");
    Main.run("lookup", "films.library.earth.", dir, "--island=tharsis");
    Main.run("status", dir);
    Main.run("lab", "status", dir);
    new RehearsalTraffic(lab.endpoints()).run();
  }
}
