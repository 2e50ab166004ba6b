package interisland.replication.partial;

import interisland.base.health.AlarmKind;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialCommand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's walk over the pins. It has what they lack fetched, raises the alarm for those that
 * cannot be, and remembers the names that they depend on, which {@link UsageReview} then spares. So
 * keeping a pin writes nothing. The state loop owns it.
 */
final class PinWalk {
  /** About a millisecond's work. */
  private static final int NAMES_AT_ONCE = 100;

  private static final long LEAST_PAUSE_NANOS = 500_000_000;

  /** A long list is walked for at most this part of the time. */
  private static final int PAUSE_FACTOR = 4;

  /** A pin seldom depends on more than eight names. */
  private static final int BITS_A_PIN = 256;

  private static final int FEWEST_BITS = 1 << 16;
  private static final int MOST_BITS = 1 << 26;

  /** One pass. Names that share a bit keep each other, until the next mixes the hashes anew. */
  private final class Round {
    final long begunNanos = replica.loop().nanos();
    final long position = replica.position();
    final long multiplier = (2 * position + 1) * 0x9e3779b97f4a7c15L;
    final int size = Math.clamp(keeper.pins().count() * BITS_A_PIN, FEWEST_BITS, MOST_BITS);
    final BitSet needed = new BitSet(size);
    Name from = Name.ROOT;
    long missing;
    @Nullable Name firstMissing;

    int bit(Name name) {
      return (int) (((name.hash() * multiplier) >>> Integer.SIZE) % size);
    }
  }

  private final StateContext replica;
  private final PinKeeper keeper;
  private final IntSupplier allowance;
  private @Nullable Round underWay;
  private @Nullable Round last;
  private long nextNanos;
  private boolean inFlight;

  PinWalk(StateContext replica, PinKeeper keeper, IntSupplier allowance) {
    this.replica = replica;
    this.keeper = keeper;
    this.allowance = allowance;
  }

  /** Whether a pin may depend on the name. Until a pass has ended, any may. */
  boolean keeps(Name name) {
    return keeper.pins().count() > 0 && (last == null || last.needed.get(last.bit(name)));
  }

  void step() {
    if (replica.log().role() != ReplicatedLog.Role.LEADER || keeper.pins().count() == 0) {
      if (last != null) {
        replica.alarms().clear(AlarmKind.PINNED_MISSING, replica.island());
      }
      last = null;
      underWay = null;
      return;
    }
    if (underWay == null
        && (last == null
            || (last.position != replica.position() && replica.loop().nanos() - nextNanos >= 0))) {
      underWay = new Round();
    }
    if (underWay != null && !inFlight && replica.log().majorityKeepsUp()) {
      walkOn(underWay);
    }
  }

  private void walkOn(Round round) {
    int related = allowance.getAsInt();
    Pins.Some some = keeper.pins().within(Name.ROOT, round.from, NAMES_AT_ONCE);
    Name next = some.next();
    List<Name> lacking = new ArrayList<>();
    int work = 0;
    for (Name pin : some.names()) {
      if (work >= NAMES_AT_ONCE) {
        next = pin;
        break;
      }
      PinKeeper.Survey survey = keeper.survey(pin, related);
      work += survey.names().size();
      survey.names().forEach(name -> round.needed.set(round.bit(name)));
      if (!survey.steps().isEmpty()) {
        lacking.add(pin);
      }
      if (keeper.state(pin) == PinKeeper.State.MISSING && round.missing++ == 0) {
        round.firstMissing = pin;
      }
    }
    if (!lacking.isEmpty()) {
      // The next pass makes up for a command that is lost.
      inFlight = true;
      var _ =
          replica
              .propose(new PartialCommand.KeepPins(lacking, related))
              .whenCompleteAsync((_, _) -> inFlight = false, replica.loop());
    }
    if (next == null) {
      end(round);
    } else {
      round.from = next;
    }
  }

  private void end(Round round) {
    last = round;
    underWay = null;
    long now = replica.loop().nanos();
    nextNanos = now + Math.max(LEAST_PAUSE_NANOS, PAUSE_FACTOR * (now - round.begunNanos));
    if (round.missing == 0) {
      replica.alarms().clear(AlarmKind.PINNED_MISSING, replica.island());
    } else {
      replica
          .alarms()
          .raise(
              AlarmKind.PINNED_MISSING,
              replica.island(),
              "%d preloaded name(s), among them %s, are neither held nor on their way. `interisland names list --pinned` shows them"
                  .formatted(round.missing, round.firstMissing));
    }
  }
}
