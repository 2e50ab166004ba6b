package interisland.tools.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code site remove} and {@code party remove} share. */
final class RemovalOptions {
  @Option(
      names = "--accept-loss",
      description =
          "Go ahead, though subscribers may then skip serials of a zone that it gave away.")
  private boolean acceptLoss;

  /** Null unless it is given, which leaves the parameter out. */
  @Nullable String acceptLoss() {
    return acceptLoss ? "true" : null;
  }
}
