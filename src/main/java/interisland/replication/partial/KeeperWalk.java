package interisland.replication.partial;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Holdings.Holding;
import interisland.replication.partial.ask.Wishes;
import interisland.replication.partial.ask.Wishes.Wish;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Zone;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's walks over the wishes, the held names and the whole replicas, for those that give the
 * {@link Keeper} work. Each rests while the state does not change. The state loop owns it.
 */
final class KeeperWalk {
  /** About a millisecond's work, which comes to a million names in seven minutes. */
  private static final int AT_ONCE = 250;

  private static final long PAUSE_NANOS = 500_000_000;

  private final StateContext replica;
  private final Keeper keeper;
  private final Rows wishes;
  private final Rows held;
  private final Rounds zoneRounds;
  private final Queue<Name> apexes = new ArrayDeque<>();
  private boolean inFlight;

  KeeperWalk(StateContext replica, Keeper keeper) {
    this.replica = replica;
    this.keeper = keeper;
    wishes = new Rows(Wishes.PREFIX);
    held = new Rows(Holdings.PREFIX);
    zoneRounds = new Rounds();
  }

  void step() {
    if (inFlight || !replica.log().majorityKeepsUp()) {
      return;
    }
    List<Name> wished =
        keeper.wishes.isEmpty()
            ? List.of()
            : wishes
                .next()
                .map(Wish::of)
                .filter(wish -> keeper.stepFor(wish).isPresent())
                .map(Wish::name)
                .toList();
    List<HeldName> names =
        held.next()
            .map(Holding::of)
            .filter(holding -> !keeper.stepsFor(holding).isEmpty())
            .map(Holding::held)
            .toList();
    List<Name> zones = nextApexes().filter(apex -> !keeper.stepsForZone(apex).isEmpty()).toList();
    if (!wished.isEmpty() || !names.isEmpty() || !zones.isEmpty()) {
      inFlight = true;
      var _ =
          replica
              .propose(new PartialCommand.Keep(wished, names, zones))
              .whenCompleteAsync((_, failure) -> ended(failure != null), replica.loop());
    }
  }

  private void ended(boolean failed) {
    inFlight = false;
    if (failed) {
      Stream.of(wishes.rounds, held.rounds, zoneRounds).forEach(rounds -> rounds.position = -1);
    }
  }

  private Stream<Name> nextApexes() {
    if (apexes.isEmpty() && zoneRounds.begin()) {
      replica.zones().snapshot().all().stream()
          .filter(Zone::whole)
          .map(Zone::apex)
          .forEach(apexes::add);
    }
    return Stream.generate(apexes::remove).limit(Math.min(AT_ONCE, apexes.size()));
  }

  /** Says when a walk begins again. */
  private final class Rounds {
    private long position = -1;
    private long begunAt = replica.loop().nanos();

    boolean begin() {
      long now = replica.loop().nanos();
      if (position == replica.position() || now - begunAt < PAUSE_NANOS) {
        return false;
      }
      position = replica.position();
      begunAt = now;
      return true;
    }
  }

  /** A walk over one table. */
  private final class Rows {
    private final Rounds rounds = new Rounds();
    private final byte[] prefix;
    private byte @Nullable [] from;

    Rows(byte[] prefix) {
      this.prefix = prefix;
    }

    Stream<Page.Row> next() {
      if (from == null && !rounds.begin()) {
        return Stream.empty();
      }
      Page page =
          Page.read(replica.store(), from == null ? prefix : from, Store.after(prefix), AT_ONCE);
      from = page.next();
      return page.rows().stream();
    }
  }
}
