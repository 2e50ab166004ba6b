package interisland.cluster.member;

import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches checkpoints, one at a time and with a pause after a failure. The raft loop owns it. */
final class CatchUp {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SHORTCUT_REST_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int LEAST_PATIENCE_TICKS = 3;
  private static final int MOST_PATIENCE_TICKS = 1200;
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  private final DataFolder data;
  private final Environment environment;
  private final Peers peers;
  private final Runnable greet;
  private final BiConsumer<Checkpoint, @Nullable Incarnation> installer;
  private @Nullable CheckpointFetch fetch;
  private long retryNanos;
  private long nextShortcutNanos;

  /**
   * How long a fetch waits for its source. The wait doubles whenever it runs out, so that a slow
   * source is given long enough in the end.
   */
  private int patienceTicks = LEAST_PATIENCE_TICKS;

  /** The installer is given each copy, and a refill's name. It may move the copy's folder. */
  CatchUp(
      DataFolder data,
      Environment environment,
      Peers peers,
      Runnable greet,
      BiConsumer<Checkpoint, @Nullable Incarnation> installer) {
    this.data = data;
    this.environment = environment;
    this.peers = peers;
    this.greet = greet;
    this.installer = installer;
    retryNanos = environment.raft().nanos();
    nextShortcutNanos = retryNanos;
  }

  void from(Member source, PeerMessage.Fetch request) {
    if (fetch != null || environment.raft().nanos() - retryNanos < 0) {
      return;
    }
    LOG.info("fetching a checkpoint from {}", source.name());
    Path folder = data.newScratch("incoming");
    Runnable end =
        () -> {
          fetch = null;
          peers.endRefill();
          nextShortcutNanos = environment.raft().nanos() + SHORTCUT_REST_NANOS;
          data.discard(folder, environment.background());
        };
    fetch =
        new CheckpointFetch(
            source,
            request,
            patienceTicks,
            folder,
            data::newestCheckpoint,
            environment,
            peers,
            greet,
            (copy, name) -> {
              patienceTicks = LEAST_PATIENCE_TICKS;
              installer.accept(copy, name);
              end.run();
            },
            why -> {
              LOG.warn("no checkpoint came from {}: {}", source.name(), why);
              if (why.equals(CheckpointFetch.SILENT)) {
                patienceTicks = Math.min(2 * patienceTicks, MOST_PATIENCE_TICKS);
              }
              retryNanos = environment.raft().nanos() + RETRY_NANOS;
              end.run();
            });
  }

  /** Not soon after a copy: a busy leader always has a later one, and the node would never join. */
  boolean wantsShortcut() {
    return fetch == null && environment.raft().nanos() - nextShortcutNanos >= 0;
  }

  boolean isFetching() {
    return fetch != null;
  }

  void offered(PeerMessage.Offer offer) {
    if (fetch != null) {
      fetch.offered(offer);
    }
  }

  void greeted() {
    if (fetch != null) {
      fetch.greeted();
    }
  }

  void received(PeerMessage.Chunk chunk) {
    if (fetch != null) {
      fetch.received(chunk);
    }
  }

  void tick() {
    if (fetch != null) {
      fetch.tick();
    }
  }
}
