package interisland.simulation;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.update.Sender;
import interisland.origin.update.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A client adds a record, gives up, waits for its stamp to run out, and deletes the record by
 * another way. The addition is held up in the network, or by whatever befalls its gateway. It must
 * never follow the deletion.
 */
final class GivingUp implements Story {
  private static final long PATIENCE_MS = 2000;

  private record Addition(Rr record, Sender sender, long runsOutAtMs, boolean inNetwork) {}

  private final SideZones zones;
  private final Site home;
  private final Name apex;
  private final List<Addition> givenUp = new ArrayList<>();
  private final List<Name> deleted = new ArrayList<>();
  private int additions;

  GivingUp(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("late", home);
  }

  @Override
  public void order() {
    if (zones.require(home, apex, 1)) {
      zones.desk(home).ifPresent(this::add);
    }
  }

  private void add(Machine machine) {
    StateContext state = machine.gateway().island().state();
    var heard = Sender.Heard.ago(state.peekPosition(), state.clock(), 0, PATIENCE_MS);
    var addition =
        new Addition(
            zones.newAddress(Workload.below("n" + ++additions, apex)),
            new Sender(additions, 1, () -> heard),
            zones.world.millis() + PATIENCE_MS,
            zones.random.nextBoolean());
    givenUp.add(addition);
    if (!addition.inNetwork) {
      send(machine, addition);
    }
  }

  private void send(Machine machine, Addition addition) {
    var change = new Transaction(apex, List.of(), List.of(addition.record));
    zones.referee.expect(
        machine,
        machine.gateway().updater().apply(List.of(change), () -> {}, addition.sender),
        _ -> check());
  }

  @Override
  public void use() {
    if (!givenUp.isEmpty() && givenUp.getFirst().runsOutAtMs < zones.world.millis()) {
      desk(givenUp.getFirst()).ifPresent(machine -> delete(machine, givenUp.removeFirst()));
    } else {
      order();
    }
    check();
  }

  /** Passes over a gateway that started with a slow clock, and cannot know that time has passed. */
  private Optional<Machine> desk(Addition addition) {
    Sender.Heard heard = addition.sender.heard().get();
    return zones
        .desk(home)
        .filter(
            machine ->
                machine.gateway().island().state().clock().now() > heard.time() + heard.patience());
  }

  private void delete(Machine machine, Addition addition) {
    var change = new Transaction(apex, List.of(addition.record), List.of());
    zones.referee.expect(
        machine,
        machine.gateway().updater().apply(List.of(change)),
        result -> {
          if (result.count() == 1) {
            deleted.add(addition.record.owner());
            if (addition.inNetwork) {
              desk(addition).ifPresent(other -> send(other, addition));
            }
          }
        });
  }

  private void check() {
    List<Name> gone = List.copyOf(deleted);
    zones
        .desk(home)
        .ifPresent(
            machine ->
                zones.referee.expect(
                    machine,
                    machine.gateway().fence().read(),
                    view -> {
                      var zone = view.zones().get(apex);
                      zones.referee.require(
                          zone == null
                              || zones.hasRestored()
                              || gone.stream().allMatch(name -> zone.at(name).isEmpty()),
                          Invariant.LATE_CHANGE_UNDOES_NOTHING,
                          () -> machine + " shows a deleted name of " + apex);
                    }));
  }

  @Override
  public Optional<String> owed() {
    return Optional.empty();
  }
}
