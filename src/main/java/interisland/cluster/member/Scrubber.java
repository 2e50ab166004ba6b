package interisland.cluster.member;

import interisland.base.codec.MalformedException;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.apply.Applier;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the newest checkpoint through now and then. Checkpoints share their large files, so one
 * that went bad would otherwise be found only by the next start. The raft loop owns it.
 */
final class Scrubber {
  /** A node that has just started has other work to do first. */
  private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long LEAST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** An hour for each gigabyte. */
  private static final long PAUSE_NANOS_A_BYTE = 3600;

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private final DataFolder data;
  private final Environment environment;
  private final Applier applier;
  private final Function<Boolean, CompletableFuture<PinnedCheckpoint>> pinner;
  private long dueNanos;
  private boolean busy;

  /** Whether the last check found no room for the second copies. */
  private volatile boolean lacksCopies;

  /** {@code pinner} pins a checkpoint, fresh or not. */
  Scrubber(
      DataFolder data,
      Environment environment,
      Applier applier,
      Function<Boolean, CompletableFuture<PinnedCheckpoint>> pinner) {
    this.data = data;
    this.environment = environment;
    this.applier = applier;
    this.pinner = pinner;
  }

  /** A checkpoint that was fetched or converted has no second copies until its first check. */
  void opened(Checkpoint checkpoint) {
    busy = false;
    dueNanos =
        environment.raft().nanos() + (data.twins().cover(checkpoint) ? FIRST_PAUSE_NANOS : 0);
  }

  void hurry() {
    dueNanos = environment.raft().nanos();
  }

  /** {@code damaged} hears of damage that a new checkpoint did not mend. */
  void tick(long checkpointBytes, Consumer<RuntimeException> damaged) {
    long now = environment.raft().nanos();
    boolean hasRoomAgain = lacksCopies && data.twins().haveRoomFor(checkpointBytes);
    if (busy || (now - dueNanos < 0 && !hasRoomAgain)) {
      return;
    }
    lacksCopies = false;
    busy = true;
    dueNanos = now + Math.max(LEAST_PAUSE_NANOS, checkpointBytes * PAUSE_NANOS_A_BYTE);
    var _ =
        check(false)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    busy = false;
                    applier.shareFiles(true);
                  } else {
                    mend(Failures.cause(failure), damaged);
                  }
                },
                environment.raft());
  }

  private void mend(Throwable damage, Consumer<RuntimeException> damaged) {
    LOG.warn("writing the checkpoint afresh from memory: {}", damage.getMessage());
    applier.shareFiles(false);
    var _ =
        check(true)
            .whenCompleteAsync(
                (_, failure) -> {
                  busy = false;
                  if (failure != null && Failures.cause(failure) instanceof Refusal) {
                    // There is no majority or no room yet. The store reports its own damage.
                    dueNanos = environment.raft().nanos() + RETRY_NANOS;
                    return;
                  }
                  applier.shareFiles(true);
                  if (failure != null) {
                    damaged.accept(new MalformedException(String.valueOf(damage.getMessage())));
                  }
                },
                environment.raft());
  }

  private CompletableFuture<?> check(boolean fresh) {
    return pinner
        .apply(fresh)
        .thenAcceptAsync(
            pin -> {
              try (pin) {
                Checkpoint sound = new Checkpoint(pin.folder(), pin.manifest()).verified();
                data.checked();
                boolean hadRoom = data.twins().haveRoomFor(pin.manifest().bytes());
                data.twins().scrub(sound);
                lacksCopies = !hadRoom && !data.twins().cover(sound);
              }
            },
            environment.background());
  }
}
