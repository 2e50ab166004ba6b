package interisland.cluster.apply;

import static java.util.Objects.requireNonNull;

import interisland.cluster.log.Environment;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Operation.Verdict;
import interisland.cluster.log.Tally;
import interisland.cluster.log.Tally.Ruling;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has every node treat an entry that throws alike. A node on which one fails goes back to its
 * checkpoint, stops before the entry, and puts its verdict in the log; see {@link Tally}. The state
 * loop owns it.
 *
 * <p>A node may have applied, and acknowledged, whatever its log held when it started. It gives up
 * such an entry only on an operator's order.
 */
public final class FailedEntries {
  /**
   * For this long, a ruling takes every voter's verdict, so that a slow node's success is not
   * overruled.
   */
  private static final long UNANIMOUS_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REPEAT_MS = 500;
  private static final long ALARM_MS = Duration.ofDays(1).toMillis();
  private static final Logger LOG = LoggerFactory.getLogger(FailedEntries.class);

  private static final class Case {
    final String cause;
    final boolean mayGiveUp;
    final long sinceNanos;
    Tally tally = Tally.NONE;
    long readThrough;
    long nextVerdictNanos;
    int saidNeeded;

    Case(long position, String cause, boolean mayGiveUp, long now) {
      this.cause = cause;
      this.mayGiveUp = mayGiveUp;
      readThrough = position;
      sinceNanos = now;
      nextVerdictNanos = now;
    }
  }

  private final Member self;
  private final Environment environment;
  private final ReplicatedState state;
  private final SkipVotes votes;
  private final Consumer<Verdict> toLog;
  private final Runnable overruled;
  private final Map<Long, Case> cases = new HashMap<>();
  private long perhapsApplied;
  private final Set<Long> insisting = new HashSet<>();
  private long lastSkipped;
  private List<Long> ordered = List.of();

  /** {@code overruled} is told if the island skipped an entry that this node had applied. */
  public FailedEntries(
      Member self,
      Environment environment,
      ReplicatedState state,
      SkipVotes votes,
      Consumer<Verdict> toLog,
      Runnable overruled) {
    this.self = self;
    this.environment = environment;
    this.state = state;
    this.votes = votes;
    this.toLog = toLog;
    this.overruled = overruled;
  }

  void follow(LogStore log) {
    perhapsApplied = Math.max(perhapsApplied, log.lastAtOpening());
    ordered = log.orderedSkips();
    for (long entry : ordered) {
      cases.putIfAbsent(entry, new Case(entry, "an operator's order", true, nanos()));
    }
  }

  /** Notes a failure, or throws it if other nodes applied the entry and this is the second try. */
  void failed(long position, Throwable cause) {
    if (cases.containsKey(position)) {
      throw new IllegalStateException(
          "log entry %d fails here, but not on other nodes; if it recurs, empty the data folder"
              .formatted(position),
          cause);
    }
    LOG.error("log entry {} failed", position, cause);
    boolean mayGiveUp = position > perhapsApplied;
    cases.put(position, new Case(position, cause.toString(), mayGiveUp, nanos()));
  }

  /** What to do with the next entry. After WAIT, ask again soon. */
  Ruling rule(LogStore log, long position, long committed, List<Member> voters) {
    Case open = cases.isEmpty() ? null : cases.get(position);
    if (open == null) {
      return Ruling.APPLY;
    }
    log.scanFrom(
        open.readThrough + 1,
        entry -> {
          if (entry.position() > committed || open.tally.ruling() != Ruling.WAIT) {
            return false;
          }
          open.readThrough = entry.position();
          if (Operation.decode(entry.operation()) instanceof Verdict verdict
              && verdict.position() == position) {
            open.tally = open.tally.after(verdict);
            open.saidNeeded = verdict.member().equals(self) ? verdict.needed() : open.saidNeeded;
          }
          return true;
        });
    Ruling ruling = open.tally.ruling();
    NodeAlarm.ENTRY_FAILED.set(
        ruling == Ruling.WAIT, environment.alarms(), self, position + " (" + open.cause + ")");
    if (ruling == Ruling.SKIP) {
      reportSkip(position, open.cause);
    } else if (ruling == Ruling.WAIT && open.mayGiveUp && voters.contains(self)) {
      giveVerdict(position, open, voters.size());
    }
    return ruling;
  }

  /** Passes an entry for which {@link #rule} has given SKIP. */
  ReplicatedState.Outcome skip(LogRecord entry) {
    Case closed = requireNonNull(cases.get(entry.position()));
    return state.skip(entry, closed.readThrough, closed.tally.mayHaveApplied());
  }

  /** Says that this node applied each entry whose votes await a ruling. Returns whether any do. */
  boolean contestVotes() {
    List<Long> disputed = state.entriesRuled(Ruling.WAIT);
    disputed.forEach(this::sayApplied);
    return !disputed.isEmpty();
  }

  private void sayApplied(long position) {
    toLog.accept(new Verdict(self, position, 0, false));
  }

  void applied(long position, ReplicatedState.Outcome outcome) {
    perhapsApplied = Math.max(perhapsApplied, position);
    if (outcome instanceof ReplicatedState.Disputed(long disputed, Ruling ruling)) {
      if (ruling == Ruling.SKIP) {
        overruled.run();
      } else if (ruling == Ruling.WAIT) {
        sayApplied(disputed);
      }
    }
    reached(position);
  }

  /**
   * Looks for the rulings on this node's votes in a state, however the node came by that. A node
   * skips an entry before it gets to the verdict that decided so. Up to there, an overruled peer's
   * views still hold the entry.
   */
  void reached(long position) {
    if (position < votes.showable().limit() || position < state.lastRuling()) {
      return;
    }
    List<Long> open =
        votes.showable().votes().stream()
            .filter(entry -> state.tally(entry).ruling() == Ruling.WAIT)
            .toList();
    if (!open.equals(votes.showable().votes())) {
      votes.ruled(state.lastRuling(), open);
    }
    for (long voted : open) {
      if (voted <= position && insisting.add(voted)) {
        environment.state().schedule(REPEAT_MS, () -> insist(voted));
      }
    }
  }

  /** A vote may have been lost in a restart, after which the entry did not fail again. */
  private void insist(long voted) {
    if (votes.showable().votes().contains(voted)) {
      sayApplied(voted);
      environment.state().schedule(REPEAT_MS, () -> insist(voted));
    } else {
      insisting.remove(voted);
    }
  }

  private void giveVerdict(long position, Case open, int voters) {
    int needed = nanos() - open.sinceNanos < UNANIMOUS_NANOS ? voters : voters / 2 + 1;
    if (needed != open.saidNeeded && nanos() - open.nextVerdictNanos >= 0) {
      open.nextVerdictNanos = nanos() + Duration.ofMillis(REPEAT_MS).toNanos();
      Verdict vote = new Verdict(self, position, needed, ordered.contains(position));
      if (!votes.cast(vote)) {
        toLog.accept(vote.ordered() ? vote : new Verdict(self, position, Verdict.ASKS, false));
      }
    }
  }

  private void reportSkip(long position, String cause) {
    lastSkipped = position;
    NodeAlarm.ENTRY_SKIPPED.raise(environment.alarms(), self, position + " (" + cause + ")");
    environment
        .state()
        .schedule(
            ALARM_MS,
            () -> {
              if (lastSkipped == position) {
                NodeAlarm.ENTRY_SKIPPED.clear(environment.alarms(), self);
              }
            });
  }

  private long nanos() {
    return environment.state().nanos();
  }
}
