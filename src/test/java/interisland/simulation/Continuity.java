package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.node.gateway.Island;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees that no zone skips serials while an island holds it whole, for itself or as a hub, and that
 * no island drops a zone that it subscribes to (P4).
 */
final class Continuity implements Ledger.Listener {
  /** What all the nodes of all islands share. */
  static final class Notes {
    /** Zones of which an operator has ordered a full copy. */
    final Set<Name> refilled = new HashSet<>();

    /** The zones that move, which the model leaves out. */
    final Map<Name, MovedSerials> moving = new HashMap<>();

    private final Map<StateContext, Long> reached = new HashMap<>();
    private final Map<Log, Step> furthest = new HashMap<>();
    private final List<Loss> losses = new ArrayList<>();

    /** Excuses one skip of each replica that passes this test of its island and its origin. */
    void historyMayBeGone(BiPredicate<String, String> affects) {
      losses.add(new Loss(affects, new HashSet<>()));
    }

    private boolean excuses(StateContext replica, String origin) {
      for (Loss loss : losses) {
        if (loss.affects.test(replica.log.island, origin) && loss.spent.add(replica)) {
          return true;
        }
      }
      return false;
    }
  }

  private record Log(String island, long epoch) {}

  private record StateContext(Log log, Name apex) {}

  private record Loss(BiPredicate<String, String> affects, Set<StateContext> spent) {}

  private record Step(long position, Life life) {}

  private final Notes notes;
  private final Model model;
  private final Machine machine;
  private final Life life;
  private final Island island;
  private final Referee referee;

  /** Watches the process that is running on a machine. */
  Continuity(Notes notes, Model model, Machine machine, Referee referee) {
    this.model = model;
    this.notes = notes;
    this.machine = machine;
    this.referee = referee;
    life = machine.life();
    island = machine.gateway().island();
    if (!notes.furthest.containsKey(log())) {
      // A replica that was seeded or restored starts from what it holds.
      for (Zone zone : island.state().zones().snapshot().all()) {
        if (zone.whole() && zone.soa() != null && model.has(zone.apex())) {
          notes.reached.putIfAbsent(new StateContext(log(), zone.apex()), zone.head().sequence());
        }
      }
    }
  }

  @Override
  public void committed(Name apex, Head before, Ledger.Owners owners) {
    noteMoving(apex, false);
    if (model.has(apex) && isFirstToApply()) {
      Zone zone = requireNonNull(island.state().zones().snapshot().get(apex));
      notes.reached.put(new StateContext(log(), apex), zone.head().sequence());
    }
  }

  @Override
  public void replaced(Name apex) {
    noteMoving(apex, true);
    if (model.has(apex) && isFirstToApply()) {
      referee.guard(() -> judge(apex, island.state().zones().snapshot().get(apex)));
    }
  }

  private void noteMoving(Name apex, boolean replaced) {
    MovedSerials serials = notes.moving.get(apex);
    if (serials != null && isFirstToApply()) {
      Zone zone = island.state().zones().snapshot().get(apex);
      referee.guard(() -> serials.changed(machine.site, island, zone, replaced));
    }
  }

  private void judge(Name apex, @Nullable Zone copy) {
    StateContext replica = new StateContext(log(), apex);
    if (copy == null || !copy.whole()) {
      notes.reached.remove(replica);
      referee.require(
          !ZonePattern.anyMatches(island.feeds().status().patterns(), apex),
          Invariant.P4_EVERY_SERIAL_IN_ORDER,
          () -> machine + " dropped " + apex + ", to which it subscribes");
      return;
    }
    long sequence = copy.head().sequence();
    Long held = notes.reached.put(replica, sequence);
    referee.require(
        held == null
            || sequence <= held
            || notes.refilled.contains(apex)
            || notes.excuses(replica, model.zone(apex).origin),
        Invariant.P4_EVERY_SERIAL_IN_ORDER,
        () ->
            "%s skipped from #%d to #%d of %s by a full copy"
                .formatted(machine, held, sequence, apex));
  }

  /** Nodes that lag or replay repeat the island's past, so each log entry is judged only once. */
  private boolean isFirstToApply() {
    Step now = new Step(island.state().position(), life);
    return notes
        .furthest
        .merge(log(), now, (old, _) -> old.position < now.position ? now : old)
        .equals(now);
  }

  private Log log() {
    return new Log(machine.site.name(), island.state().epoch());
  }
}
