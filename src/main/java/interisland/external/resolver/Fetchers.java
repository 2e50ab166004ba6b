package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.external.xfr.DnsClient;
import interisland.replication.partial.wire.Turn;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Runs a fetcher for each way out while this node leads. The state loop owns it. */
public final class Fetchers {
  private static final long TICK_MS = 50;
  private static final long NONE = -1;

  private final StateContext replica;
  private final Outside outside;
  private final DnsClient client;
  private final Map<Name, Fetcher> fetchers = new TreeMap<>();

  /** The number that this node took for its present fetchers. */
  private long lead = NONE;

  private boolean claiming;

  public Fetchers(StateContext replica, Outside outside, DnsClient client) {
    this.replica = replica;
    this.outside = outside;
    this.client = client;
  }

  /** Call it once the log runs. */
  public void start() {
    outside.watch(
        new Outside.Watcher() {
          @Override
          public void wanted(Name apex, Name name, Turn turn) {
            Fetcher fetcher = fetchers.get(apex);
            if (fetcher != null) {
              fetcher.want(name, turn);
            }
          }

          @Override
          public void used(Name name) {
            fetchers.values().forEach(fetcher -> fetcher.used(name));
          }

          @Override
          public void dropped(Name apex, Name name) {
            Fetcher fetcher = fetchers.get(apex);
            if (fetcher != null) {
              fetcher.forget(name);
            }
          }
        });
    outside.uses.start();
    outside.onChange(this::stop);
    replica.loop().repeat(2 * TICK_MS, this::tickTwiceIfFetching);
  }

  private void tickTwiceIfFetching() {
    tick();
    if (!fetchers.isEmpty()) {
      replica.loop().schedule(TICK_MS, this::tick);
    }
  }

  private void tick() {
    if (!replica.leads()) {
      stop();
      return;
    }
    if (!outside.zones().isEmpty() && lead != outside.leadNumber()) {
      takeTheLead();
      return;
    }
    for (OutsideZone zone : outside.zones()) {
      if (!zone.zone().info().barred()) {
        fetchers
            .computeIfAbsent(
                zone.apex, _ -> new Fetcher(replica, outside, zone, client, lead, this::fetcherOf))
            .run();
      } else if (fetchers.containsKey(zone.apex)) {
        stop();
        return;
      }
    }
  }

  private Optional<Fetcher> fetcherOf(Name name) {
    return Optional.ofNullable(outside.home(name)).map(zone -> fetchers.get(zone.apex));
  }

  /** Makes void whatever earlier fetchers, here or at an earlier leader, may still propose. */
  @SuppressWarnings("FutureReturnValueIgnored") // the next tick tries again
  private void takeTheLead() {
    if (claiming) {
      return;
    }
    stop();
    claiming = true;
    long number = outside.leadNumber() + 1;
    replica
        .propose(new OutsideCommand.Lead(number))
        .whenCompleteAsync(
            (taken, _) -> {
              claiming = false;
              lead = Boolean.TRUE.equals(taken) ? number : NONE;
            },
            replica.loop());
  }

  private void stop() {
    lead = NONE;
    fetchers.values().forEach(Fetcher::close);
    fetchers.clear();
  }
}
