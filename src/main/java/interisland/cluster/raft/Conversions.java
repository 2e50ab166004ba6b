package interisland.cluster.raft;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Failures;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Has the {@link Successor} convert checkpoints in the scratch folder. The raft loop owns it. */
final class Conversions {
  private final DataFolder data;
  private final Environment around;
  private final Successor successor;
  private final RandomGenerator random;

  Conversions(DataFolder data, Environment around, Successor successor, RandomGenerator random) {
    this.data = data;
    this.around = around;
    this.successor = successor;
    this.random = random;
  }

  /** Gives the converted checkpoint on the raft loop, and closes the pin. */
  CompletableFuture<Checkpoint> convert(PinnedCheckpoint input) {
    return CompletableFuture.completedFuture(input)
        .thenCompose(_ -> run(input))
        .whenCompleteAsync((_, _) -> input.close(), around.raft());
  }

  private CompletableFuture<Checkpoint> run(PinnedCheckpoint input) {
    // The converter of a process that was killed may still be writing, so no name is used twice.
    Path folder = data.newScratch("converted-" + HexFormat.of().toHexDigits(random.nextLong()));
    // The output keeps the input's place in the log, which is all that is read of this manifest.
    Checkpoint output = new Checkpoint(folder.resolve("checkpoint"), input.manifest());
    return successor
        .convert(input.folder(), output.folder())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                discard(output);
              }
            })
        .thenApply(_ -> output);
  }

  void discard(Checkpoint converted) {
    data.discard(requireNonNull(converted.folder().getParent()), around.background());
  }

  /** What to tell the operator of a failure. */
  static String reason(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }
}
