package interisland.node.recovery;

import interisland.base.health.Refusal;
import interisland.cluster.folder.PinnedCheckpoint;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls before and after a backup that voids all earlier ones, and so resets the ceilings. */
public final class CeilingRoutes implements RouteGroup {
  public static final String SUPERSEDE = "/v1/admin/backup/supersede";
  public static final String SUPERSEDED = "/v1/admin/backup/superseded";
  public static final String ABANDON = "/v1/admin/backup/abandon";
  public static final String ALIVE = "/v1/admin/backup/alive";
  public static final String SAVING = "/v1/admin/backup/saving";
  public static final String ROUNDS = "/v1/admin/backup/rounds";

  /** Names the reset that a download is for, and in the reply the one that it must finish. */
  public static final String ROUND_HEADER = "Interisland-Round";

  /** In that header: the caller will finish whichever reset the reply names. */
  public static final String ANY_ROUND = "any";

  /** How long a caller that has shown life may be silent, before a backup abandons its reset. */
  public static final Duration SILENCE = Duration.ofSeconds(10);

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
        .post(SUPERSEDED, call -> tell(call, CeilingCommand.Superseded::new), "round");
    router
        .get(ROUNDS, this::rounds)
        .post(ALIVE, call -> tell(call, CeilingCommand.Alive::new), "round")
        .post(SAVING, call -> tell(call, CeilingCommand.Saving::new), "round")
        .post(ABANDON, call -> tell(call, CeilingCommand.Abandon::new), "round");
  }

  private void rounds(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    var _ = Call.await(views.read());
    call.json(200, read(ceilings::rounds));
  }

  /**
   * Pins a state that knows that it has a backup. If it has ceilings that await one, the reply's
   * header says so. A caller that may overlook that is refused, since it would keep the earlier
   * backups, which are then void.
   */
  PinnedCheckpoint pinForBackup(Call call, Supplier<PinnedCheckpoint> pin) {
    if (read(ceilings::mustHearOfBackup)) {
      var _ = give(new CeilingCommand.BackingUp());
    }
    while (true) {
      long last = read(ceilings::rounds).last();
      String round = call.header(ROUND_HEADER);
      Ceilings.Reset reset = awaitTurn(round);
      if (reset != null && round == null) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "a `backup --supersede` is unfinished; finish it with `interisland backup`, or send the header `%s: %d`"
                .formatted(ROUND_HEADER, reset.round()));
      }
      PinnedCheckpoint pinned = pin.get();
      try {
        if (read(ceilings::rounds).last() == last) {
          if (reset != null) {
            call.setHeader(ROUND_HEADER, Long.toString(reset.round()));
          }
          return pinned;
        }
      } catch (RuntimeException failure) {
        pinned.close();
        throw failure;
      }
      pinned.close(); // a reset may have begun meanwhile
    }
  }

  /**
   * Waits while another caller is at work on a reset, and abandons that if it falls silent. Gives
   * the reset that is left for this backup to finish.
   */
  private Ceilings.@Nullable Reset awaitTurn(@Nullable String ownRound) {
    Ceilings.Reset heard = null;
    long heardAt = 0;
    while (true) {
      Ceilings.Reset reset = read(() -> Optional.ofNullable(ceilings.awaitedReset())).orElse(null);
      if (reset == null
          || reset.signsOfLife() == 0
          || Long.toString(reset.round()).equals(ownRound)) {
        return reset;
      }
      if (!reset.equals(heard)) {
        heard = reset;
        heardAt = System.nanoTime();
      } else if (System.nanoTime() - heardAt > SILENCE.toNanos()) {
        var _ = give(new CeilingCommand.Abandon(reset.round()));
      }
      LockSupport.parkNanos(POLL.toNanos());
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

  private void tell(Call call, LongFunction<CeilingCommand> outcome) throws IOException {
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
