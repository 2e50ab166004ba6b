package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.Founder;
import interisland.node.config.NodeConfig;
import interisland.node.config.PeerReach;
import interisland.node.recovery.FoundingNote;
import interisland.origin.serial.Leaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland form}. */
@Command(
    name = "form",
    description = "Give a gateway of a new island its first state. Run it once on each node.")
final class FormCommand implements Callable<Integer> {

  @Parameters(paramLabel = "CONFIG")
  private Path file = Path.of("");

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description = "On every node but the first: the number that the first one printed.")
  private @Nullable Long epoch;

  @Option(
      names = "--new",
      description =
          "The island has never run, though the mark that `init` left is gone or over a week old.")
  private boolean isNew;

  @Option(
      names = "--rebuilt",
      description =
          "The island has run before, so clients must not see its zone files' serials again.")
  private boolean rebuilt;

  @Option(
      names = "--leap",
      paramLabel = "N",
      description = "As --rebuilt, which raises every serial by 1000 million, but by this much.")
  private @Nullable Integer leap;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    NewEpoch.checkLeap(leap);
    boolean ranBefore = rebuilt || leap != null;
    if (isNew && ranBefore) {
      throw new Refusal(
          Refusal.Reason.INVALID, "an island is either --new, or has run before; give one of them");
    }
    NodeConfig config = NodeConfig.read(file);
    OptionalLong given = epoch == null ? OptionalLong.empty() : OptionalLong.of(epoch);
    if (!ranBefore && Founder.isFormed(config, given)) {
      reportRepeat(config);
      return 0;
    }
    config
        .gateway()
        .ifPresent(own -> new PeerReach(config.node(), own.peer()).require(own.members()));
    long formed =
        Founder.form(config, given, leap != null ? leap : rebuilt ? Leaps.REBUILT : 0, isNew);
    output.result(
        new TreeMap<>(
            Map.of("node", config.node(), "data", config.data().toString(), "epoch", formed)),
        () ->
            "Formed %s in %s.%s\nStart it with:\n  interisland node %s%s"
                .formatted(
                    config.node(),
                    config.data(),
                    others(config, formed),
                    file,
                    ranBefore ? "\n" + NewEpoch.RESUME : ""));
    return 0;
  }

  /** The epoch is not known if the config lies where nothing can be written. */
  private void reportRepeat(NodeConfig config) {
    Map<String, Object> result =
        new TreeMap<>(
            Map.of("node", config.node(), "data", config.data().toString(), "changed", false));
    FoundingNote.read(config).stream()
        .filter(line -> line.matches("[0-9]{1,18}"))
        .forEach(line -> result.put("epoch", Long.valueOf(line)));
    output.result(
        result,
        () ->
            "%s already holds a node's state%s. Nothing was changed."
                .formatted(
                    config.data(),
                    result.containsKey("epoch")
                        ? ", begun with --epoch " + result.get("epoch")
                        : ""));
  }

  private String others(NodeConfig config, long formed) {
    String options =
        leap != null ? " --leap " + leap : rebuilt ? " --rebuilt" : isNew ? " --new" : "";
    return epoch != null
        ? ""
        : NewEpoch.forOthers(
            List.of(config),
            file,
            "Form each of the others on its own machine, from the same zone files:",
            other -> "form " + other + " --epoch " + formed + options);
  }
}
