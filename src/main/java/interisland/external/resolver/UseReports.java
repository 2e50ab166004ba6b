package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Delegations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/**
 * Tells whoever resolves outside names which of them this node's hosts use, once a period for each
 * name. A lost report only makes a refresh later. The state loop owns it.
 */
final class UseReports {
  static final long PERIOD_MS = Duration.ofHours(1).toMillis();

  private static final long PAUSE_MS = 3000;

  /** A search reads every outside name, so the pause grows with them. */
  private static final int NAMES_A_PAUSED_MS = 20;

  private static final int NAMES_A_COMMAND = 500;
  private static final int NAMES_A_SEARCH = 10_000;

  private record Search(List<OutsideCommand.Used> reports, long itemsRead) {}

  private final StateContext replica;
  private final Partials partials;

  /** The names that any gateway of the island has reported in this period. */
  private final Set<Name> reported = ConcurrentHashMap.newKeySet();

  /** The tags that other islands have reported to this leader since its last search. */
  private BitSet heard = new BitSet();

  private long period;

  /**
   * Whether the last search found names, whose report may have been lost, held back or cut short.
   */
  private boolean unsettled;

  UseReports(StateContext replica, Partials partials) {
    this.replica = replica;
    this.partials = partials;
  }

  void start() {
    period = replica.clock().elapsed() / PERIOD_MS;
    replica.loop().schedule(PAUSE_MS, this::look);
  }

  void noteReported(List<Name> names) {
    reported.addAll(names);
  }

  /** The next search finds the names. One that shares a tag with them is only refreshed sooner. */
  void hear(List<Integer> tags) {
    if (replica.leads()) {
      tags.forEach(heard::set);
    }
  }

  private void look() {
    BitSet tags = heard;
    heard = new BitSet();
    if (!partials.usage().takeRecentNews() && !unsettled && tags.isEmpty()) {
      finish(new Search(List.of(), 0));
      return;
    }
    Zones zones = replica.zones().snapshot();
    replica
        .background()
        .execute(
            () -> {
              Search search = search(zones, tags);
              replica.loop().execute(() -> finish(search));
            });
  }

  /** Any thread may call. */
  private Search search(Zones zones, BitSet tags) {
    List<OutsideCommand.Used> reports = new ArrayList<>();
    long itemsRead = 0;
    for (Zone zone : zones.all()) {
      itemsRead++;
      if (!zone.whole() && Delegations.isResolvers(zone)) {
        itemsRead += zone.size();
        boolean own = zone.info().origin().equals(replica.island());
        List<Name> told = new ArrayList<>();
        List<Name> read = new ArrayList<>();
        for (Name name : zone.names()) {
          if (!own && tags.get(name.tag())) {
            partials.usage().accept(name.hash()); // a hub takes it for a use by its own hosts
          }
          if (own && tags.get(name.tag())) {
            told.add(name);
          } else if (partials.usage().isRecent(name.hash()) && !reported.contains(name)) {
            read.add(name);
          }
        }
        Stream.concat(told.stream().sorted(), read.stream().sorted().limit(NAMES_A_SEARCH))
            .gather(Gatherers.windowFixed(NAMES_A_COMMAND))
            .forEach(names -> reports.add(new OutsideCommand.Used(zone.apex(), names)));
      }
    }
    reports.sort(Comparator.comparing(OutsideCommand.Used::apex));
    return new Search(reports, itemsRead);
  }

  private void finish(Search search) {
    unsettled = !search.reports.isEmpty();
    for (OutsideCommand.Used report : search.reports) {
      // A report that would wait for the link is out of date when it arrives, and they would pile
      // up.
      long dueAt =
          partials.expectedAt(report.names().getFirst(), Type.A).at().orElse(Long.MAX_VALUE);
      if (dueAt <= replica.clock().now() + PERIOD_MS) {
        var _ = replica.propose(report);
      }
    }
    long present = replica.clock().elapsed() / PERIOD_MS;
    if (present != period) {
      period = present;
      partials.usage().clearRecent();
      reported.clear();
    }
    replica.loop().schedule(PAUSE_MS + search.itemsRead / NAMES_A_PAUSED_MS, this::look);
  }
}
