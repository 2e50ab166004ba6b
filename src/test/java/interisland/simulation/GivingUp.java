package interisland.simulation;

import interisland.base.time.MissionClock;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.update.Editor;
import interisland.origin.update.Sender;
import interisland.origin.update.Transaction;
import interisland.origin.update.Updater;
import java.net.InetAddress;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.crypto.spec.SecretKeySpec;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Update;

/**
 * A client adds a record, gives up, waits for its stamp to run out, and deletes the record by
 * another way. The addition is held up in the network, or by whatever befalls its gateway. It must
 * never follow the deletion. Every second addition is a signed datagram from another host, and
 * every fourth is the first try of a client that is killed, and so waits for nothing.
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
    var sender = new Sender(++additions, 1, () -> heard);
    boolean killed = additions % 4 == 1;
    var addition =
        new Addition(
            zones.newAddress(Workload.below("n" + additions, apex)),
            killed ? sender.lastSeenAt(heard::position) : sender,
            zones.world.millis() + PATIENCE_MS,
            zones.random.nextBoolean());
    if (!addition.inNetwork) {
      send(machine, addition);
    }
    if (killed) {
      delete(machine, addition);
    } else {
      givenUp.add(addition);
    }
  }

  private void send(Machine machine, Addition addition) {
    if (addition.sender.id() % 2 == 0) {
      zones.referee.expect(machine, sendSigned(machine, addition), _ -> check());
      return;
    }
    var change = new Transaction(apex, List.of(), List.of(addition.record));
    zones.referee.expect(
        machine,
        machine.gateway().updater().apply(List.of(change), () -> {}, addition.sender),
        _ -> check());
  }

  private CompletableFuture<?> sendSigned(Machine machine, Addition addition) {
    long signedAt = addition.sender.heard().get().time();
    Update update = new Update(apex.toDnsjava());
    update.getHeader().setID(0);
    update.add(addition.record.toDnsjava());
    var secret = new SecretKeySpec(new byte[32], "HmacSHA256");
    var clientClock = Clock.fixed(Instant.ofEpochMilli(signedAt), ZoneOffset.UTC);
    new TSIG(TSIG.HMAC_SHA256, apex.toDnsjava(), secret, clientClock).apply(update, null);
    MissionClock clock = machine.gateway().island().state().clock();
    long ageMs = (long) (Math.max(0, clock.now() - signedAt) / clock.speed());
    var arrival =
        new Updater.Arrival(
            InetAddress.getLoopbackAddress(), Updater.NO_CONNECTION, ageMs, Editor.UNKNOWN);
    return machine
        .gateway()
        .updater()
        .update(update, arrival, () -> true, () -> {})
        .exceptionally(_ -> Rcode.SERVFAIL);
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
              (addition.sender.tentative().getAsLong() == 0 ? desk(addition) : zones.desk(home))
                  .ifPresent(other -> send(other, addition));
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
