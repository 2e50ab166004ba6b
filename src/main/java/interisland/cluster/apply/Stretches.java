package interisland.cluster.apply;

import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Effects;
import interisland.cluster.log.Mark;
import java.util.List;
import java.util.function.Predicate;

/**
 * Cuts the applied entries into stretches and keeps their {@link Effects}, or moves the state on by
 * effects in place of entries. The state loop owns it.
 */
final class Stretches {
  /** What redoing takes in a process that has just started. */
  private static final int NANOS_A_BYTE = 12;

  /** How much dearer a large zone is to build from the log than to redo. */
  private static final int BUILDING_FACTOR = 4;

  // A stretch ends at the first of these. A returning node applies up to one from the log.
  private static final int MAX_BYTES = 256 << 10;
  private static final int MAX_ENTRIES = 128;
  private static final long MAX_NANOS = 25_000_000;

  private final ReplicatedState state;
  private final EffectLog log;
  private long stretchNanos;
  private long totalBytes;

  Stretches(ReplicatedState state, EffectLog log) {
    this.state = state;
    this.log = log;
  }

  /** What a start would need for all the stretches so far, had there been no checkpoint. */
  long replayNanos() {
    return totalBytes * NANOS_A_BYTE;
  }

  /** The state was replaced. */
  void restored() {
    stretchNanos = 0;
    log.open();
  }

  /** An entry was applied, in this time. */
  void applied(long nanos) {
    stretchNanos += nanos;
    if (stretchNanos >= MAX_NANOS
        || state.stretchBytes() >= MAX_BYTES
        || state.mark().position() - state.stretchFrom() >= MAX_ENTRIES) {
      end();
    }
  }

  void end() {
    long from = state.stretchFrom();
    if (from == state.mark().position()) {
      return;
    }
    long bytes = state.stretchBytes();
    Effects effects = state.endStretch();
    if (effects == null) {
      long weight = Math.max(bytes * BUILDING_FACTOR, stretchNanos / NANOS_A_BYTE);
      log.addGap(from, weight);
      totalBytes += weight;
    } else {
      keep(effects);
    }
    stretchNanos = 0;
  }

  /** Redoes effects that lead on from the state, and keeps them as its own. */
  void redo(List<Effects> run) {
    end();
    for (Effects effects : run) {
      keep(state.redo(effects));
    }
  }

  /** In a new draft, redoes this node's own effects for as long as they pass the test. */
  void redoOwn(Predicate<Mark> isLogged) {
    for (long before = -1; before != state.mark().position(); ) {
      before = state.mark().position();
      for (Effects effects : Effects.parse(state.cluster(), log.read(before))) {
        if (effects.from() == state.mark().position() && isLogged.test(effects.to())) {
          var _ = state.redo(effects);
          totalBytes += effects.ownWeight();
        }
      }
    }
  }

  private void keep(Effects effects) {
    log.add(effects, state.storeFolder());
    totalBytes += effects.ownWeight();
  }
}
