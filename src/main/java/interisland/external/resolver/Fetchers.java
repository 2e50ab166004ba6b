package interisland.external.resolver;

import interisland.cluster.raft.ReplicatedLog;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.external.xfr.Agenda;
import interisland.external.xfr.DnsClient;
import interisland.replication.partial.Turn;
import java.util.Map;
import java.util.TreeMap;

/** Runs a fetcher for each way out while this node leads. The state loop owns it. */
public final class Fetchers {
  private static final long TICK_MS = 50;

  private final Replica replica;
  private final Outside outside;
  private final DnsClient client;
  private final Map<Name, Fetcher> fetchers = new TreeMap<>();

  public Fetchers(Replica replica, Outside outside, DnsClient client) {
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
            // Such early times are all due, and only set the order.
            Fetcher fetcher = fetchers.get(apex);
            if (fetcher != null) {
              fetcher.agenda.add(name, Agenda.AT_ONCE + turn.level());
            }
          }

          @Override
          public void dropped(Name apex, Name name) {
            Fetcher fetcher = fetchers.get(apex);
            if (fetcher != null) {
              fetcher.forget(name);
            }
          }
        });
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
    if (replica.log().role() != ReplicatedLog.Role.LEADER) {
      stop();
      return;
    }
    for (OutsideZone zone : outside.zones()) {
      fetchers.computeIfAbsent(zone.apex, _ -> new Fetcher(replica, outside, zone, client)).run();
    }
  }

  private void stop() {
    fetchers.values().forEach(Fetcher::close);
    fetchers.clear();
  }
}
