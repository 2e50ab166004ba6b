package interisland.cluster.member;

import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches checkpoints, one at a time and with a pause after a failure. The raft loop owns it. */
final class CatchUp implements CheckpointFetch.Owner {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SHORTCUT_REST_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int LEAST_PATIENCE_TICKS = 3;
  private static final int MOST_PATIENCE_TICKS = 1200;
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  private final DataFolder data;
  private final CheckpointPolicy policy;
  private final Environment environment;
  private final Peers peers;
  private final Runnable greet;
  private final BiConsumer<Checkpoint, @Nullable Incarnation> installer;
  private @Nullable CheckpointFetch fetch;

  /** The source whose files the last attempt left, and those that have given nothing of use. */
  private @Nullable Member fruitful;

  private final Set<Member> fruitless = new HashSet<>();

  /** An earlier process may have left some too. */
  private boolean hasRemains = true;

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
      CheckpointPolicy policy,
      Environment environment,
      Peers peers,
      Runnable greet,
      BiConsumer<Checkpoint, @Nullable Incarnation> installer) {
    this.data = data;
    this.policy = policy;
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
    fetch = new CheckpointFetch(source, request, patienceTicks, data, environment, peers, this);
  }

  @Override
  public void greet() {
    greet.run();
  }

  /**
   * A follower spares the leader a large copy. Members' files differ, so the same one is asked for
   * as long as that gains something.
   */
  @Override
  public Member giver(Member leader, Manifest leaders, List<Member> voters) {
    if (leaders.bytes() < policy.logBytes()) {
      return leader;
    }
    List<Member> fit = voters.stream().filter(this::canGive).toList();
    if (fruitful != null && fit.contains(fruitful)) {
      return fruitful;
    }
    if (fruitless.contains(leader)) {
      fruitless.clear();
    }
    return fit.stream()
        .filter(each -> !each.equals(leader) && !fruitless.contains(each))
        .findFirst()
        .orElse(leader);
  }

  private boolean canGive(Member member) {
    PeerMessage.Hello hello = peers.current(member);
    return hello != null
        && peers.hasReturned(member)
        && hello.doubt() == null
        && !hello.diskNearlyFull();
  }

  @Override
  public void copied(Checkpoint copy, @Nullable Incarnation name) {
    patienceTicks = LEAST_PATIENCE_TICKS;
    fruitful = null;
    fruitless.clear();
    installer.accept(copy, name);
    end();
    dropRemains();
  }

  @Override
  public void failed(Member source, String why, boolean gained) {
    LOG.warn("no checkpoint came from {}: {}", source.name(), why);
    if (why.equals(CheckpointFetch.SILENT)) {
      patienceTicks = Math.min(2 * patienceTicks, MOST_PATIENCE_TICKS);
    }
    fruitful = gained ? source : null;
    if (!gained) {
      fruitless.add(source);
    }
    retryNanos = environment.raft().nanos() + RETRY_NANOS;
    end();
  }

  private void end() {
    fetch = null;
    hasRemains = true;
    peers.endRefill();
    nextShortcutNanos = environment.raft().nanos() + SHORTCUT_REST_NANOS;
  }

  /** The node needs no refill, so what a copy left goes once that has not been tried again. */
  void notNeeded() {
    if (hasRemains && wantsShortcut()) {
      dropRemains();
    }
  }

  private void dropRemains() {
    hasRemains = false;
    try {
      data.discardIncoming(environment.background());
    } catch (UncheckedIOException e) {
      LOG.warn("could not delete {}: {}", data.incoming(), e.getMessage());
    }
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

  /** Returns whether this answers one of a copy's probes. */
  boolean echoed(long nonce) {
    return fetch != null && fetch.echoed(nonce);
  }

  void tick() {
    if (fetch != null) {
      fetch.tick();
    }
  }
}
