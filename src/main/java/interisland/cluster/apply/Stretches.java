package interisland.cluster.apply;

import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Effects;
import interisland.cluster.log.Mark;
import java.util.ArrayList;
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

  // A stretch ends at the first of these limits. A returning node applies up to one stretch from
  // the log.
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
        || state.mark().position() % MAX_ENTRIES == 0) {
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

  /**
   * Redoes this node's own effects in a draft, for as long as they pass the test.
   *
   * @param all false to stop where the peers' stretches end too, so that theirs lead on from there
   */
  void redoOwn(Predicate<Mark> isLogged, boolean all) {
    List<Effects> held = new ArrayList<>();
    for (long before = -1, at = state.mark().position(); before != at; ) {
      before = at;
      for (Effects effects : Effects.parse(state.cluster(), log.read(before))) {
        if (effects.from() == at && isLogged.test(effects.to())) {
          at = effects.to().position();
          held.add(effects);
          if (all || endsEverywhere(effects)) {
            held.forEach(each -> totalBytes += state.redo(each).ownWeight());
            held.clear();
          }
        }
      }
    }
  }

  /** A stretch of twice the usual limit has a last entry that passes the limit by itself. */
  private static boolean endsEverywhere(Effects stretch) {
    return stretch.to().position() % MAX_ENTRIES == 0 || stretch.plainSize() >= 2 * MAX_BYTES;
  }

  private void keep(Effects effects) {
    log.add(effects, state.storeFolder());
    totalBytes += effects.ownWeight();
  }
}
