package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.config.NodeConfig;
import interisland.node.recovery.BackupFile;
import interisland.node.recovery.Replaced;
import interisland.node.recovery.ReplacedFolders;
import interisland.node.recovery.StoppedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland restore}. */
@Command(
    name = "restore",
    description =
        "Start an island's new epoch from a backup. Stop all its gateways, and run it on each.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BACKUP")
  private Path backup = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "CONFIG",
      description = "The gateways on this machine.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description = "On every machine but the first: the number that the first one printed.")
  private @Nullable Long epoch;

  @Option(
      names = "--replace",
      description = "Move the state that a data folder holds to its set-aside folder.")
  private boolean replace;

  @Mixin private final NewEpoch newEpoch = new NewEpoch();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<NodeConfig> configs = files.stream().map(NodeConfig::read).toList();
    NodeConfig first = configs.getFirst();
    if (epoch != null && members(first) == 1) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "%s is the island's only gateway, and an earlier restore's epoch would repeat that restore's serials; leave out --epoch"
              .formatted(first.node()));
    }
    long begun = epoch == null ? first.clock().now() : epoch;
    StoppedNode.Choices choices = newEpoch.choices(begun, epoch != null);
    output.note("Checking " + backup);
    BackupFile.Label label = BackupFile.check(backup);
    for (NodeConfig config : configs) {
      check(config, label);
    }
    ReplacedFolders folders = new ReplacedFolders(label, epoch, output::note);
    configs.forEach(folders::read);
    if (folders.anyDamaged()) {
      choices.requireLeap("the backup's", epoch != null);
    }
    long restored = configs.stream().map(NodeConfig::node).distinct().count();
    Replaced replaced = folders.taken(restored == members(first));
    List<StoppedNode.Renewal> renewals = new ArrayList<>();
    for (NodeConfig config : configs) {
      output.note("Restoring " + config.node() + " in " + config.data());
      try (StoppedNode node = new StoppedNode(config)) {
        renewals.add(node.restore(backup, choices, replaced));
      }
    }
    StoppedNode.Renewal renewal = renewals.getFirst();
    output.result(
        NewEpoch.result(first, renewal),
        () ->
            "Updates, tickets and orders from after %s are lost.\n%s%s\nThen start the gateways."
                .formatted(
                    Instant.ofEpochMilli(label.takenAt()),
                    NewEpoch.report(first, renewal, folders.anyUnread()),
                    others(configs, begun)));
    return 0;
  }

  private static int members(NodeConfig config) {
    return config.gateway().map(gateway -> gateway.members().size()).orElse(0);
  }

  private void check(NodeConfig config, BackupFile.Label label) {
    if (!config.party().name().equals(label.island())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "%s is a backup of %s, and %s belongs to %s"
              .formatted(backup, label.island(), config.node(), config.party().name()));
    }
    try (StoppedNode node = new StoppedNode(config)) {
      if (node.holdsState() && !replace) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            config.data()
                + " holds a node's state, which may be newer than the backup."
                + " Keep it with `interisland salvage`, or give --replace to set it aside");
      }
    }
  }

  private String others(List<NodeConfig> done, long begun) {
    String options = newEpoch.options() + (replace ? " --replace" : "");
    return epoch != null
        ? ""
        : NewEpoch.forOthers(
            done,
            files.getFirst(),
            "Restore each of the others on its own machine, from the same file:",
            other -> "restore " + backup + " " + other + " --epoch " + begun + options);
  }
}
