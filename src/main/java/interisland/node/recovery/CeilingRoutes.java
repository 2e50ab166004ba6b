package interisland.node.recovery;

import interisland.base.health.Refusal;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.node.gateway.Island;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.origin.serial.Ceilings;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** The calls before and after a backup that voids all earlier ones, and so resets the ceilings. */
public final class CeilingRoutes implements RouteGroup {
  public static final String SUPERSEDE = "/v1/admin/backup/supersede";
  public static final String SUPERSEDED = "/v1/admin/backup/superseded";
  public static final String ABANDON = "/v1/admin/backup/abandon";
  public static final String ROUNDS = "/v1/admin/backup/rounds";

  private static final Duration POLL = Duration.ofMillis(20);

  private final IslandState state;
  private final Ceilings ceilings;
  private final Views views;

  CeilingRoutes(Island island, Views views) {
    this.views = views;
    state = island.state();
    ceilings = island.ceilings();
  }

  @Override
  public void addTo(Router router) {
    router
        .post(SUPERSEDE, this::supersede, "serials")
        .post(SUPERSEDED, call -> end(call, CeilingCommand.Superseded::new), "round");
    router
        .get(ROUNDS, this::rounds)
        .post(ABANDON, call -> end(call, CeilingCommand.Abandon::new), "round");
  }

  private void rounds(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = Call.await(views.read());
    call.json(200, read(ceilings::rounds));
  }

  /** Returns once the state, and so any backup of it, knows that it has a backup. */
  void beforeBackup() {
    if (read(ceilings::mustHearOfBackup)) {
      var _ = give(new CeilingCommand.BackingUp());
    }
  }

  private void supersede(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var order = new CeilingCommand.Supersede(jumps(call.parameter("serials").orElse("")));
    // The first roll call changes nothing, so a member that is down leaves no reset half done.
    awaitEveryMember(give(new CeilingCommand.RollCall()));
    long round = give(order);
    try {
      awaitEveryMember(round);
    } catch (Refusal absent) {
      var _ = give(new CeilingCommand.Abandon(round));
      throw absent;
    }
    call.json(200, Map.of("round", round));
  }

  private void end(Call call, LongFunction<CeilingCommand> outcome) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = call.required("round");
    var _ = give(outcome.apply(call.count("round")));
    call.json(200, Map.of("changed", true));
  }

  private static List<Jump> jumps(String list) {
    List<Jump> jumps = new ArrayList<>();
    for (String pair : list.isEmpty() ? new String[0] : list.split(",", -1)) {
      int split = pair.lastIndexOf('=');
      try {
        int serial = Integer.parseUnsignedInt(pair.substring(split + 1));
        jumps.add(new Jump(Name.of(pair.substring(0, Math.max(0, split))), serial));
      } catch (NumberFormatException _) {
        throw Refusal.invalid(
            "give ZONE=N, with a serial from 0 to 4294967295, not '" + pair + "'");
      }
    }
    return jumps;
  }

  private void awaitEveryMember(long round) {
    long deadline = System.nanoTime() + Call.PATIENCE.toNanos();
    while (!read(() -> ceilings.absent(round).isEmpty()) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    Call.await(CompletableFuture.runAsync(() -> ceilings.requireEveryMember(round), state.loop()));
  }

  private long give(CeilingCommand command) {
    return Call.await(state.propose(command), RecoveryRoutes.PATIENCE);
  }

  private <T> T read(Supplier<T> reading) {
    return Call.await(
        CompletableFuture.supplyAsync(reading, state.loop()), RecoveryRoutes.PATIENCE);
  }
}
