package interisland.cluster.raft;

import interisland.cluster.raft.ClusterStatus.Condition;
import interisland.cluster.raft.PeerMessage.Progress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node from the log's final entry to the {@link Successor}. The raft loop owns it.
 *
 * <ol>
 *   <li>The node writes a checkpoint at the final entry, and reports the digest of that state.
 *   <li>Once a majority has reported the same digest, it converts the checkpoint.
 *   <li>Once a majority has converted, and no member that is heard is still at it, it hands over.
 * </ol>
 *
 * Only the checkpoint and the hand-over are stored, so a node that is killed begins again at the
 * first step. Each member of that majority can always finish, since it has its checkpoint, and a
 * peer that has handed over tells it the agreed digest. So the switch does not need any other
 * node's log.
 *
 * <p>A node that has missed the final entry has forgotten nothing, and should not need a majority
 * to come back. It converts its last checkpoint, and the successor takes it for a member that lags.
 * That state is never built on, since no new log has the entries that follow it. A node whose
 * folder is untrusted or wrong hands it over empty.
 */
final class Switch {
  /** The node that switches. */
  interface Owner {
    Condition condition();

    /** Whether the node has found its own state to be wrong. */
    boolean isAstray();

    /** The final entry, if the state has reached it. */
    @Nullable Mark finalEntry();

    /** The position of the newest durable checkpoint. */
    long checkpointed();

    /** Has a checkpoint written at or past a position, and pins it. */
    CompletableFuture<PinnedCheckpoint> checkpoint(long position);

    /** The digest of the whole state at the final entry. It may end on any thread. */
    CompletableFuture<Map<String, Long>> digest();

    /** A majority has this very state, so there will be no later view. */
    void agreed(long position);

    /** Gives the folder to the successor, with a converted checkpoint or empty. */
    void handOver(@Nullable Checkpoint converted, String mark);
  }

  /** How long a majority that has converted waits for a slower member. */
  private static final long PATIENCE_NANOS = 30_000_000_000L;

  private static final long RETRY_NANOS = 5_000_000_000L;
  private static final Logger LOG = LoggerFactory.getLogger(Switch.class);

  /** This node's way from one final entry. Another replaces it if the state is replaced. */
  private static final class Attempt {
    final Mark entry;
    Map<String, Long> digest = Map.of();
    boolean busy;
    boolean agreed;
    @Nullable Checkpoint converted;
    @Nullable String failure;
    long retryNanos;
    @Nullable Long readySinceNanos;

    Attempt(Mark entry) {
      this.entry = entry;
    }

    String mark() {
      return Switched.markOf(entry, digest);
    }

    Progress progress() {
      Progress.Step step =
          converted != null
              ? Progress.Step.CONVERTED
              : failure != null ? Progress.Step.FAILED : Progress.Step.WORKING;
      return new Progress(false, entry.position(), step, digest, failure == null ? "" : failure);
    }
  }

  private final Member self;
  private final Environment around;
  private final Peers peers;
  private final Conversions conversions;
  private final Owner owner;
  private final Map<Member, Progress> reports = new HashMap<>();
  private @Nullable Attempt attempt;

  /** The latest word from a peer that runs the successor, until this node has acted on it. */
  private @Nullable Switched switched;

  private boolean convertingEarlier;

  Switch(Member self, Environment around, Peers peers, Conversions conversions, Owner owner) {
    this.self = self;
    this.around = around;
    this.peers = peers;
    this.conversions = conversions;
    this.owner = owner;
  }

  void heard(Member from, Progress progress) {
    reports.put(from, progress);
    advance();
  }

  void heard(Switched answer) {
    if (owner.condition() == Condition.STOPPED) {
      return;
    }
    if (peers.cluster() == 0 || answer.cluster() == peers.cluster()) {
      switched = switched != null && answer.mark().isEmpty() ? switched : answer;
      advance();
    } else if (answer.cluster() != 0) {
      NodeAlarm.FOREIGN_SUCCESSOR.report(around.alarms(), self, null);
    }
  }

  void tick() {
    advance();
    report();
  }

  /** Takes whatever step is due. */
  void advance() {
    Attempt now = current();
    Switched answer = switched;
    if (answer != null && hasMissed(answer, now)) {
      follow(answer, now == null);
    } else if (now == null || now.busy || (now.failure != null && nanos() - now.retryNanos < 0)) {
      return;
    } else if (now.digest.isEmpty()) {
      prepare(now);
    } else if (now.converted == null) {
      convertIfAgreed(now);
    } else if (answer != null || areAllReady(now)) {
      owner.handOver(now.converted, now.mark());
    }
  }

  private @Nullable Attempt current() {
    Mark entry = isTrusted() ? owner.finalEntry() : null;
    if (attempt != null && !attempt.entry.equals(entry)) {
      if (attempt.converted != null) {
        conversions.discard(attempt.converted);
      }
      attempt = null;
    }
    if (attempt == null && entry != null) {
      LOG.info("entry {} is the log's last before the switch", entry.position());
      attempt = new Attempt(entry);
    }
    return attempt;
  }

  /** Whether this node cannot have the state that the others took with them. */
  private boolean hasMissed(Switched answer, @Nullable Attempt now) {
    return switch (owner.condition()) {
      case STOPPED -> false;
      case RECOVERING -> true;
      case RUNNING ->
          now == null
              ? owner.isAstray() || !answer.endsAt(owner.checkpointed())
              : !now.digest.isEmpty() && !now.agreed && !now.mark().equals(answer.mark());
    };
  }

  private void follow(Switched answer, boolean lags) {
    if (convertingEarlier) {
      return;
    }
    LOG.info("the island has switched without this node");
    if (!lags || !isTrusted()) {
      owner.handOver(null, answer.mark());
      return;
    }
    convertingEarlier = true;
    var _ =
        owner
            .checkpoint(0)
            .thenCompose(pinned -> convertIfEarlier(pinned, answer))
            .handle((converted, _) -> converted)
            .thenAccept(converted -> around.raft().execute(() -> lag(converted, answer)));
  }

  /** With other voters than the final entry's, it might find a majority of its own. */
  private CompletableFuture<@Nullable Checkpoint> convertIfEarlier(
      PinnedCheckpoint pinned, Switched answer) {
    if (!answer.follows(pinned.manifest().mark())) {
      pinned.close();
      return CompletableFuture.completedFuture(null);
    }
    return conversions.convert(pinned).thenApply(converted -> converted);
  }

  /** Without a converted checkpoint, the node is left to be refilled. */
  private void lag(@Nullable Checkpoint converted, Switched answer) {
    convertingEarlier = false;
    if (owner.condition() != Condition.STOPPED) {
      owner.handOver(isTrusted() ? converted : null, answer.mark());
    } else if (converted != null) {
      conversions.discard(converted);
    }
  }

  private boolean isTrusted() {
    return owner.condition() == Condition.RUNNING && !owner.isAstray();
  }

  private void prepare(Attempt now) {
    CompletableFuture<?> saved =
        owner.checkpoint(now.entry.position()).thenAccept(PinnedCheckpoint::close);
    await(
        now,
        owner
            .digest()
            .thenCombine(saved, (digest, _) -> digest)
            .thenAcceptAsync(digest -> now.digest = digest, around.raft()));
  }

  private void convertIfAgreed(Attempt now) {
    if (!now.agreed && isMajority(now, voter -> isAlike(now, reports.get(voter)))) {
      now.agreed = true;
      owner.agreed(now.entry.position());
    }
    now.agreed |= switched != null && switched.mark().equals(now.mark());
    if (now.agreed) {
      LOG.info("a majority has the same final state; converting it");
      await(
          now,
          owner
              .checkpoint(now.entry.position())
              .thenCompose(conversions::convert)
              .thenAccept(converted -> keep(now, converted)));
    }
  }

  private void keep(Attempt of, Checkpoint converted) {
    if (of.equals(attempt)) {
      of.converted = converted;
    } else {
      conversions.discard(converted);
    }
  }

  private void await(Attempt now, CompletableFuture<?> step) {
    now.busy = true;
    var _ =
        step.whenComplete(
            (_, failure) ->
                around
                    .raft()
                    .execute(
                        () -> {
                          now.busy = false;
                          now.failure = failure == null ? null : Conversions.reason(failure);
                          now.retryNanos = nanos() + RETRY_NANOS;
                          report();
                          advance();
                        }));
  }

  /** The members hand over together, since neither program can count the other's in its fence. */
  private boolean areAllReady(Attempt now) {
    if (!isMajority(now, voter -> isRunning(voter) && hasConverted(now, reports.get(voter)))) {
      now.readySinceNanos = null;
      return false;
    }
    if (now.readySinceNanos == null) {
      now.readySinceNanos = nanos();
    }
    return nanos() - now.readySinceNanos > PATIENCE_NANOS
        || others(now).stream()
            .filter(this::isRunning)
            .map(reports::get)
            .allMatch(
                report ->
                    report != null
                        && (report.step() != Progress.Step.WORKING || !isAlike(now, report)));
  }

  private boolean isRunning(Member peer) {
    return peers.running().containsKey(peer);
  }

  /** Whether this node and the peers that pass a test are a majority at the final entry. */
  private boolean isMajority(Attempt now, Predicate<Member> counts) {
    List<Member> voters = now.entry.voters();
    return voters.stream().filter(voter -> voter.equals(self) || counts.test(voter)).count()
        > voters.size() / 2;
  }

  private List<Member> others(Attempt now) {
    return now.entry.voters().stream().filter(voter -> !voter.equals(self)).toList();
  }

  private static boolean isAlike(Attempt now, @Nullable Progress report) {
    return report != null
        && report.position() == now.entry.position()
        && report.digest().equals(now.digest);
  }

  private static boolean hasConverted(Attempt now, @Nullable Progress report) {
    return report != null && isAlike(now, report) && report.step() == Progress.Step.CONVERTED;
  }

  private void report() {
    Attempt now = current();
    NodeAlarm.SWITCH_FAILED.set(
        now != null && now.failure != null,
        around.alarms(),
        self,
        now == null ? "" : String.valueOf(now.failure));
    if (now != null && !now.digest.isEmpty()) {
      others(now).forEach(voter -> peers.send(voter, now.progress()));
    }
  }

  private long nanos() {
    return around.raft().nanos();
  }
}
