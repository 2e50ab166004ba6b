package interisland.dtn.directory;

import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Cuts from a federation what each of its islands is founded with. One thread may use it. */
public final class Excerpts {
  /** In a fleet no larger than this, the whole directory is only a few packets. */
  static final int FEW_SITES = 8;

  private final Federation whole;
  private final Map<String, FleetIndex> byHub = new HashMap<>();

  public Excerpts(Federation whole) {
    this.whole = whole;
  }

  /** An excerpt for a site of a large fleet, and for any other island the federation itself. */
  public Federation of(String island, List<ZonePattern> subscriptions) {
    Federation ruled = whole.withAuthority();
    String hub = FleetIndex.hubOf(ruled, island);
    if (hub == null || whole.excerpt() != null) {
      return whole;
    }
    FleetIndex index = byHub.computeIfAbsent(hub, _ -> new FleetIndex(ruled, hub));
    Set<String> topics =
        subscriptions.stream().flatMap(index::topicsOf).collect(Collectors.toSet());
    return index.topicSites().size() <= FEW_SITES || topics.size() > FleetIndex.MAX_TOPICS
        ? whole
        : index.excerpt(island, topics);
  }
}
