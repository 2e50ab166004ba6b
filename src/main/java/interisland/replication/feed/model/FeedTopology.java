package interisland.replication.feed.model;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Departures;
import interisland.federation.plan.Routes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What follows from the federation for one island: whose each name is, which island is next towards
 * each origin, and how far away that origin is. None of it depends on the time, so it is stable
 * while contacts roll. The state loop owns it.
 */
public final class FeedTopology {
  private static final int TREES_KEPT = 4;

  private record Reach(long lightMs, String party) {}

  public final Federation federation;
  private final Routes routes;
  private final String self;
  private final Deeds deeds;
  private final Deeds wishes;
  private final Map<Name, Title> titles;
  private final List<Title> offered;
  private final Set<String> islands;
  private final Map<String, Party> parties = new HashMap<>();
  private final Map<String, String> upstreams = new HashMap<>();
  private final Map<String, Boolean> hubFor = new HashMap<>();
  private final Map<String, Long> lightMs = new HashMap<>();

  /** For the origins last asked about: by island, the islands that take the feed from it. */
  private final SequencedMap<String, Map<String, List<String>>> trees = new LinkedHashMap<>();

  public FeedTopology(Federation federation, Routes routes, String self) {
    this.federation = federation;
    this.routes = routes;
    this.self = self;
    islands = federation.islands();
    federation.parties().forEach(party -> parties.put(party.name(), party));
    deeds = federation.deeds();
    wishes = federation.wishes();
    titles = federation.titles().stream().collect(Collectors.toMap(Title::suffix, title -> title));
    offered =
        federation.titles().stream()
            .filter(this::isOursToSign)
            .sorted(Comparator.comparingInt(title -> -title.suffix().length()))
            .toList();
    Map<String, List<Contact>> contactsTo =
        federation.contacts().stream().collect(Collectors.groupingBy(Contact::to));
    PriorityQueue<Reach> queue = new PriorityQueue<>(Comparator.comparingLong(Reach::lightMs));
    queue.add(new Reach(0, self));
    while (!queue.isEmpty()) {
      Reach reach = queue.remove();
      if (lightMs.putIfAbsent(reach.party(), reach.lightMs()) == null) {
        for (Contact contact : contactsTo.getOrDefault(reach.party(), List.of())) {
          queue.add(
              new Reach(
                  reach.lightMs() + Math.min(contact.delayMs(), contact.endDelayMs()),
                  contact.from()));
        }
      }
    }
  }

  public boolean isIsland(String name) {
    return islands.contains(name);
  }

  public @Nullable Party party(String name) {
    return parties.get(name);
  }

  public Deeds deeds() {
    return deeds;
  }

  /** See {@link Federation#wishes}. */
  public Deeds wishes() {
    return wishes;
  }

  /** The island that holds the name. */
  public @Nullable String owner(Name name) {
    String holder = deeds.holder(name);
    return holder != null && isIsland(holder) ? holder : null;
  }

  /** Whether a suffix at or above the name has ever been offered or moved. */
  public boolean hasTitleOver(Name name) {
    return !titles.isEmpty() && Deeds.nearest(name, titles::get) != null;
  }

  /** The suffixes whose newest offer this island has yet to sign, longest first. */
  public List<Title> offered() {
    return offered;
  }

  /**
   * Whether this island must sign the newest offer. An offer to the holder itself calls a move off,
   * and needs a deed only if the suffix has none.
   */
  private boolean isOursToSign(Title title) {
    Title.Offer offer = title.newestOffer();
    return offer != null
        && self.equals(deeds.holder(title.suffix()))
        && (title.deed() == null || !offer.taker().equals(self));
  }

  /** The patterns by each island that may have a zone that they choose. */
  public SortedMap<String, List<ZonePattern>> byOrigin(List<ZonePattern> patterns) {
    SortedMap<String, List<ZonePattern>> result = new TreeMap<>();
    for (ZonePattern pattern : patterns) {
      SortedSet<String> origins = new TreeSet<>();
      String owner = owner(pattern.base());
      if (owner != null) {
        origins.add(owner);
      }
      if (pattern.name().isWildcard()) {
        deeds.all().stream()
            .filter(deed -> deed.suffix().isWithin(pattern.base()) && isIsland(deed.holder()))
            .forEach(deed -> origins.add(deed.holder()));
      }
      origins.forEach(
          origin -> result.computeIfAbsent(origin, key -> new ArrayList<>()).add(pattern));
    }
    return result;
  }

  /** Whether the pattern may choose a zone of a site that this island's excerpt leaves out. */
  public boolean reachesArea(ZonePattern pattern) {
    Excerpt excerpt = federation.excerpt();
    return excerpt != null
        && excerpt.areas().stream()
            .anyMatch(area -> pattern.base().isWithin(area) || pattern.matches(area));
  }

  /** The nearest other authority. At a site, that is its headquarters. */
  public String nearestAuthority() {
    return federation.parties().stream()
        .filter(Party::authority)
        .map(Party::name)
        .filter(name -> !name.equals(self))
        .min(Comparator.comparingLong(name -> lightMs.getOrDefault(name, Long.MAX_VALUE)))
        .orElse(Deed.NOBODY);
  }

  /** Our next island towards an origin. */
  public String upstream(String origin) {
    return upstreams.computeIfAbsent(origin, _ -> upstream(origin, self));
  }

  /**
   * The next island from {@code island} towards an origin, or the origin itself if the plan shows
   * no way.
   */
  public String upstream(String origin, String island) {
    return routes.upstream(origin, island, this::isIsland).orElse(origin);
  }

  /** The islands whose way to an origin leads through this one. */
  public SortedSet<String> behind(String origin, String hub) {
    Map<String, List<String>> tree =
        trees.computeIfAbsent(
            origin,
            _ ->
                islands.stream()
                    .filter(island -> !island.equals(origin))
                    .collect(Collectors.groupingBy(island -> upstream(origin, island))));
    if (trees.size() > TREES_KEPT) {
      trees.pollFirstEntry();
    }
    NavigableSet<String> behind = new TreeSet<>();
    for (Deque<String> left = new ArrayDeque<>(List.of(hub)); !left.isEmpty(); ) {
      tree.getOrDefault(left.remove(), List.of()).stream().filter(behind::add).forEach(left::add);
    }
    return behind;
  }

  /** Whether the plan has any island take an origin's feed from this one. */
  public boolean isHubFor(String origin) {
    return hubFor.computeIfAbsent(
        origin,
        _ ->
            !origin.equals(self)
                && !routes.plan().isLeaf(self)
                && islands.stream()
                    .anyMatch(
                        island -> !island.equals(origin) && upstream(origin, island).equals(self)));
  }

  public boolean hasSameWays(FeedTopology other) {
    return islands.equals(other.islands)
        && federation.contacts().equals(other.federation.contacts());
  }

  /**
   * The time from which an origin's message ages. That is the time which it states, unless the
   * message cannot have come so fast, which shows that the origin's clock is ahead.
   */
  public long believed(String origin, long stated, long arrivedAt) {
    long time = Math.max(0, Math.min(stated, arrivedAt - lightMs(origin)));
    return Departures.latest(routes, origin, self, time, arrivedAt);
  }

  /** The least time in which anything from the origin can get here. */
  public long lightMs(String origin) {
    return lightMs.getOrDefault(origin, 0L);
  }
}
