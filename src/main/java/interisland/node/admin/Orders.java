package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Command;
import interisland.cluster.state.CommandSeries;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.Timekeeper;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.node.gateway.OrderCommand;
import interisland.origin.update.LastChanges;
import interisland.origin.update.Lease;
import interisland.origin.update.Sender;
import interisland.serve.http.Call;
import interisland.serve.http.Router;
import interisland.zone.Zones;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes an HTTP call's thread to the island's state and back. Every method may block. */
record Orders(StateContext replica, Views views) {
  /** Long enough for the largest zone; a lost majority fails much sooner. */
  static final Duration PATIENCE = Duration.ofMinutes(30);

  /** Who gives an order, and the zones that it names. */
  record Giver(Sender sender, LastChanges changes, List<Name> zones) {}

  /** Only the first command is checked, as an order never stops halfway. */
  private record Present(Giver giver, Runnable permit, AtomicBoolean begun, AtomicBoolean given) {}

  private static final ScopedValue<Present> PRESENT = ScopedValue.newInstance();

  /** Serves an order, whose client may give up while the handler reads and waits. */
  static void serve(Call call, Giver giver, Router.Handler handler) throws IOException {
    ScopedValue.where(
            PRESENT, new Present(giver, call.permit(), new AtomicBoolean(), new AtomicBoolean()))
        .call(
            () -> {
              handler.handle(call);
              return call;
            });
  }

  /** The present call's client, for an order that makes an update. */
  static Sender sender() {
    return PRESENT.isBound() ? PRESENT.get().giver.sender : Sender.UNKNOWN;
  }

  /** Returns once the command is durable, and every later lookup shows its effect. */
  @SuppressWarnings("unchecked") // an enclosed command gives its own result
  <R> R give(Command<R> command) {
    Present call = begin();
    // One about the clocks must get through while they refuse all others, and it undoes nothing.
    if (call == null || command instanceof Timekeeper.ClockCommand || call.given.getAndSet(true)) {
      return shown(replica.propose(command), PATIENCE);
    }
    Giver giver = call.giver;
    Lease lease = giver.changes.lease(giver.sender);
    var first = new OrderCommand.First(lease, giver.zones, replica.enclose(command));
    return (R) shown(replica.propose(first), PATIENCE);
  }

  /** Gives one command for each part of an upload, which a later command uses. Returns how many. */
  int give(Iterator<byte[]> parts, CommandSeries.PartCommand command) {
    var _ = begin();
    return shown(CommandSeries.propose(replica, parts, command), PATIENCE);
  }

  private static @Nullable Present begin() {
    Present call = PRESENT.isBound() ? PRESENT.get() : null;
    if (call != null && !call.begun.getAndSet(true)) {
      call.permit.run();
    }
    return call;
  }

  /**
   * Reads on the state loop, after all that any node has acknowledged. Returns once every later
   * lookup shows what was read.
   */
  <T> T read(Supplier<T> reading) {
    return shown(
        replica.log().barrier().thenApplyAsync(_ -> reading.get(), replica.loop()), Call.PATIENCE);
  }

  /**
   * The zones after all that any node has applied. Lookups may still be a little behind that,
   * though an alarm already tells of it.
   */
  Zones appliedZones() {
    return Call.await(views.readAtLeast(read(() -> views.latest().position()))).zones();
  }

  /** Awaits an outcome and then the fence. A refusal also reveals state, so it waits too. */
  private <T> T shown(CompletableFuture<T> outcome, Duration patience) {
    T result;
    try {
      result = Call.await(outcome, patience);
    } catch (Refusal refusal) {
      if (refusal.reason() != Refusal.Reason.UNAVAILABLE) {
        awaitFence();
      }
      throw refusal;
    }
    awaitFence();
    return result;
  }

  private void awaitFence() {
    var _ = Call.await(views.readAtLeast(views.latest().position()));
  }

  /** The zone that a call names, once its caller is known to administer it. */
  static Name zone(Call call) {
    Grant grant = call.grant();
    Name apex = Name.of(call.required("zone"));
    grant.require(Right.ADMIN, apex);
    return apex;
  }

  /** As {@link #zone}, for an order that a token with only some names or types may give. */
  static Name zoneToEdit(Call call) {
    Grant grant = call.grant();
    Name apex = Name.of(call.required("zone"));
    grant.requireToEdit(apex);
    return apex;
  }

  /** The patterns that a call gives, once its caller is known to administer them. */
  static List<ZonePattern> patterns(Call call) {
    Grant grant = call.grant();
    List<ZonePattern> patterns =
        Stream.of(call.required("patterns").split(",", -1)).map(ZonePattern::of).toList();
    // A wildcard's own name matches a grant only if the grant covers all that the wildcard does.
    patterns.forEach(pattern -> grant.require(Right.ADMIN, pattern.name()));
    return patterns;
  }

  static long number(Call call, String name) {
    var _ = call.required(name);
    return call.count(name);
  }

  static int serial(String text) {
    try {
      return Integer.parseUnsignedInt(text);
    } catch (NumberFormatException _) {
      throw new Refusal(
          Refusal.Reason.INVALID, "a serial is a number from 0 to 4294967295, not '" + text + "'");
    }
  }
}
