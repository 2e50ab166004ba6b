package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.cluster.state.Command;
import interisland.cluster.state.CommandSeries;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.serve.http.Call;
import interisland.serve.http.Router;
import interisland.zone.Zones;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Takes an HTTP call's thread to the island's state and back. Every method may block. */
record Orders(StateContext replica, Views views) {
  /** Long enough for the largest zone; a lost majority fails much sooner. */
  static final Duration PATIENCE = Duration.ofMinutes(30);

  /** What the present call must pass before its first command. A later one never stops halfway. */
  private static final ScopedValue<Queue<Runnable>> BEFORE_FIRST = ScopedValue.newInstance();

  /** Serves an order, whose client may give up while the handler reads and waits. */
  static void serve(Call call, Router.Handler handler) throws IOException {
    ScopedValue.where(BEFORE_FIRST, new ArrayDeque<>(List.of(call.permit())))
        .call(
            () -> {
              handler.handle(call);
              return call;
            });
  }

  private static void checkIfFirst() {
    Runnable check = BEFORE_FIRST.isBound() ? BEFORE_FIRST.get().poll() : null;
    if (check != null) {
      check.run();
    }
  }

  /** Returns once the command is durable, and every later lookup shows its effect. */
  <R> R give(Command<R> command) {
    checkIfFirst();
    return shown(replica.propose(command), PATIENCE);
  }

  /** Gives one command for each part. Returns how many there were. */
  int give(Iterator<byte[]> parts, CommandSeries.PartCommand command) {
    checkIfFirst();
    return shown(CommandSeries.propose(replica, parts, command), PATIENCE);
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
