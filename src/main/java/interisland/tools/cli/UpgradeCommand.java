package interisland.tools.cli;

import interisland.node.convert.Launcher;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code interisland upgrade}. The last 0.6 has the converter, so it carries the order out. */
@Command(
    name = "upgrade",
    description = {
      "Switch an island or a relay from version 0.4 to this one. There is no way back.",
      "All its gateways must be running this package. Give it for a relay on the relay's machine."
          + " With --dir alone, it switches every party of the lab."
    })
final class UpgradeCommand implements Callable<Integer> {
  @Mixin final Target target = new Target();
  @Mixin final Output output = new Output();

  @Override
  public Integer call() {
    return Main.handOverTo(Launcher.LAST_0_6);
  }
}
