package interisland.simulation;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.simulation.ZoneModel.Version;
import interisland.zone.Head;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.xbill.DNS.Type;

/**
 * Makes updates, and watches every node's ledger (P3, P4). The model learns only the order of the
 * transactions from their origin, and works out their effect by itself.
 */
final class Histories {
  private static final int BAD_BATCH_EVERY = 3;

  /** Hears when an island has saved an update. */
  BiConsumer<Site, Version> saved = (_, _) -> {};

  /** Hears when a node has applied a transaction. */
  BiConsumer<Site, ZoneModel> applied = (_, _) -> {};

  /** Whether an island was restored, and has yet to supersede its backups. */
  Predicate<Site> isAtCeilings = _ -> false;

  final Continuity.Notes continuity = new Continuity.Notes();
  long acknowledged;
  Predicate<Site> awaitsResume = _ -> false;
  private final World world;
  private final Model model;
  private final Workload workload;
  private final Referee referee;
  private final List<Transaction> written = new ArrayList<>();
  private final Map<Integer, Version> outcomes = new HashMap<>();

  Histories(World world, Layout layout, Referee referee) {
    this.world = world;
    this.referee = referee;
    model = layout.model;
    workload = layout.workload;
  }

  /**
   * Sends some transactions through a machine of the zone's origin. Some batches go on with a bad
   * one, and then one that must never apply.
   */
  void write(Machine machine, ZoneModel zone, int bulk, Runnable whenSaved) {
    int first = written.size();
    for (int count = world.random.nextInt(4) == 0 ? 3 : 1; count > 0; count--) {
      written.add(workload.transaction(zone, written.size(), count == 1 ? bulk : 0));
    }
    List<Transaction> batch = new ArrayList<>(written.subList(first, written.size()));
    int good = batch.size();
    if (first % BAD_BATCH_EVERY == 0) {
      batch.add(Workload.bad(zone, first % 2 == 0));
      batch.add(Workload.replacement(zone, -1, List.of()));
    }
    boolean mayRefuse = awaitsResume.test(machine.site);
    boolean atCeiling = isAtCeilings.test(machine.site);
    referee.expect(
        machine,
        machine.gateway().updater().apply(batch),
        result -> {
          Refusal refusal = result.refusal();
          referee.require(
              result.count() <= good && (refusal != null || result.count() == batch.size()),
              Invariant.P3_SAVED_STAYS_SAVED,
              () -> machine + " gave " + result + " for " + good + " good transactions");
          referee.require(
              refusal == null
                  || refusal.reason() == Refusal.Reason.UNAVAILABLE
                  || refusal.reason() == Refusal.Reason.DISK_FULL
                  || (refusal.getMessage().contains("above its ceiling")
                      && (atCeiling || isJump(batch.get(result.count()))))
                  || (mayRefuse && refusal.reason() == Refusal.Reason.CONFLICT)
                  || (result.count() == good && batch.size() > good),
              Invariant.PROGRESS,
              () -> machine + " refused a valid update: " + refusal);
          acknowledge(machine, zone, first, result);
          if (result.count() == good) {
            whenSaved.run();
          }
        });
  }

  /**
   * Puts these records in the place of all that their owners have. The origin may refuse them, but
   * what it accepts it must deliver.
   */
  void offer(Machine machine, ZoneModel zone, List<Rr> records) {
    int number = written.size();
    written.add(Workload.replacement(zone, number, records));
    referee.expect(
        machine,
        machine.gateway().updater().apply(List.of(written.getLast())),
        result -> {
          if (result.refusal() == null) {
            acknowledge(machine, zone, number, result);
          }
        });
  }

  private void acknowledge(Machine machine, ZoneModel zone, int first, Applied result) {
    if (result.count() > 0) {
      Version last = outcomes.get(first + result.count() - 1);
      if (last == null || !Objects.equals(result.serials().get(zone.apex), last.serial)) {
        throw new Violation(
            Invariant.P3_SAVED_STAYS_SAVED,
            machine + " acknowledged " + result + ", but applied " + last);
      }
      acknowledged += result.count();
      saved.accept(machine.site, last);
    }
  }

  void watch(Machine machine) {
    var island = machine.gateway().island();
    island.ledger().listen(new Continuity(continuity, model, machine, referee));
    island
        .ledger()
        .listen(
            new Ledger.Listener() {
              @Override
              public void committed(Name apex, Head before, Ledger.Owners owners) {
                if (!model.has(apex)) {
                  return;
                }
                referee.guard(
                    () -> {
                      long sequence = before.sequence();
                      for (Step step : stepsAfter(island.ledger(), apex, sequence)) {
                        check(machine, model.zone(apex), before.epoch(), ++sequence, step);
                      }
                      world.outside.execute(() -> applied.accept(machine.site, model.zone(apex)));
                    });
              }

              @Override
              public void replaced(Name apex) {}
            });
  }

  private static List<Step> stepsAfter(Ledger ledger, Name apex, long sequence) {
    List<Step> steps = new ArrayList<>(ledger.history(apex, sequence, Integer.MAX_VALUE));
    if (!steps.isEmpty()) {
      steps.addAll(stepsAfter(ledger, apex, steps.getLast().sequence()));
    }
    return steps;
  }

  private static Delta whole(Ledger ledger, Step step) {
    Delta whole = step.delta();
    for (int index = 0; index < step.pieces(); index++) {
      Delta piece = ledger.piece(whole.apex(), step.sequence(), index).delta();
      whole.deletes().addAll(piece.deletes());
      whole.adds().addAll(piece.adds());
    }
    return whole;
  }

  private void check(Machine machine, ZoneModel zone, long epoch, long sequence, Step step) {
    boolean atOrigin = zone.origin.equals(machine.site.name());
    Invariant invariant =
        atOrigin ? Invariant.P3_SAVED_STAYS_SAVED : Invariant.P4_EVERY_SERIAL_IN_ORDER;
    Delta delta = whole(machine.gateway().island().ledger(), step);
    int number = Workload.number(delta.adds());
    if (atOrigin
        && sequence == zone.head().sequence + 1
        && number >= 0
        && !outcomes.containsKey(number)) {
      zone.apply(number, written.get(number), world.now());
      outcomes.put(number, zone.head());
    }
    if (atOrigin && sequence == zone.head().sequence + 1 && number < 0) {
      zone.leapAgain(delta.serial(), world.now());
      zone.catchUp(delta.serial(), world.now());
    }
    Version version = zone.version(epoch, sequence);
    if (version == null
        || step.sequence() != sequence
        || version.transaction != number
        || version.serial != delta.serial()
        || !version.deleted.equals(new HashSet<>(delta.deletes()))
        || !version.added.equals(new HashSet<>(delta.adds()))) {
      throw new Violation(
          invariant,
          machine
              + " applied transaction "
              + number
              + " as #"
              + sequence
              + " of "
              + zone.apex
              + " with serial "
              + Integer.toUnsignedString(delta.serial())
              + ", where the history has "
              + (version == null ? "none" : version.transaction + " as " + version));
    }
  }

  private static boolean isJump(Transaction transaction) {
    return transaction.adds().stream().anyMatch(add -> add.type() == Type.SOA);
  }
}
