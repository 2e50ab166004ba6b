package interisland.replication.partial;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Misses;
import interisland.replication.partial.ask.Wishes;
import interisland.replication.partial.ask.Wishes.Wish;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Related;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.xbill.DNS.Type;

/**
 * Sees to it that each pinned name is held, with its {@link Need needs} and its {@link Related}
 * names. The state loop owns it.
 */
record PinKeeper(StateContext replica, Partials partials, Keeper keeper, Pins pins) {
  /** How a pinned name stands. */
  enum State {
    HELD,
    AWAITED,
    /** Nobody has it, or its origin has refused it. */
    MISSING
  }

  /**
   * What a pin depends on.
   *
   * @param steps what a command must do to get those that are lacking
   */
  record Survey(Set<Name> names, List<Runnable> steps) {}

  void apply(PartialCommand.KeepPins command) {
    command.pins().stream()
        .filter(pins::has)
        .forEach(pin -> survey(pin, command.allowance()).steps().forEach(Runnable::run));
  }

  /** It changes nothing. */
  Survey survey(Name pin, int allowance) {
    Zones zones = replica.zones().snapshot();
    Survey survey = new Survey(new LinkedHashSet<>(), new ArrayList<>());
    List<Name> kin = new ArrayList<>(List.of(pin));
    for (int i = 0; i < kin.size(); i++) {
      Answer answer = partials.outline(kin.get(i), Type.A);
      for (Need need : Need.allOf(zones, kin.get(i))) {
        if (survey.names.add(need.name()) || need.type(zones) == Type.DS) {
          keeper.stepForPinned(zones, need).ifPresent(survey.steps::add);
        }
      }
      survey.names.addAll(answer.chain());
      if (answer.status() != Answer.Status.MISS) {
        relatedTo(zones, answer.last()).stream()
            .filter(name -> !kin.contains(name))
            .limit(allowance + 1L - kin.size())
            .toList()
            .forEach(kin::add);
      } else if (!answer.missesTarget() || Need.lacksTarget(zones, answer)) {
        stepForMissing(answer.last()).ifPresent(survey.steps::add);
      }
    }
    return survey;
  }

  private static List<Name> relatedTo(Zones zones, Name name) {
    Zone zone = Misses.source(zones, name);
    Verdict verdict = zone == null ? null : zone.verdict(name);
    return verdict == null ? List.of() : Related.of(name, verdict);
  }

  /** A name that was refused is asked for again each day. */
  private Optional<Runnable> stepForMissing(Name name) {
    Wishes wishes = keeper.wishes;
    Wish wish = wishes.get(name);
    long now = replica.elapsed();
    boolean due =
        (wish == null || !wish.ordered())
            ? !partials.isBeingResolved(name, Type.A)
            : (wishes.tries(name) == Wishes.MAX_TRIES && now - wish.usedAt() > Holdings.DAY_MS);
    return due
        ? Optional.of(
            () -> {
              wishes.put(new Wish(name, Type.A, now, true));
              wishes.setTries(name, 0);
            })
        : Optional.empty();
  }

  State state(Name pin) {
    Answer answer = partials.outline(pin, Type.A);
    return switch (answer.status()) {
      case REFUSED -> State.MISSING;
      case MISS ->
          keeper.wishes.tries(answer.last()) < Wishes.MAX_TRIES
                  || partials.isComing(answer.last(), Type.A)
              ? State.AWAITED
              : State.MISSING;
      default -> State.HELD;
    };
  }
}
