package interisland.replication.feed.registry;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.model.Lineages;
import interisland.replication.feed.state.FeedRow;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ZoneRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The feeds that an island follows or serves, kept in step with the federation, its own patterns
 * and its subscribers'. The state loop owns it, and a reload replaces it.
 */
public final class Registry {
  /** What is not about any one origin. It is saved whole at each checkpoint. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  public static final class Settings {
    public List<ZonePattern> patterns = List.of();

    /** Our zones that never leave the island. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<ZonePattern> hidden = List.of();

    /** When each pattern that is no longer hidden was published. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedMap<String, Long> published = new TreeMap<>();

    /** The version of the own suffixes that the list and the replies are in step with. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public long suffixesFollowed;

    Tenures.State tenures = new Tenures.State();

    /** See {@link Stirred}. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> stirred = new TreeSet<>();

    public long restoredAt;

    /** Whether the island was formed as a new one, and no other has shown that it ran before. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean firstLife;

    /** The own zones whose serials the operator chose at the last restore. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedSet<Name> chosenSerials = new TreeSet<>();

    /**
     * The islands that have told us, since the last restore, which serials they held. Null if there
     * was no restore.
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public @Nullable SortedSet<String> serialsHeard;

    public List<Orphan> orphans = new ArrayList<>();

    /** Whether every dismissed island was among the orphans. Release 0.5 told none of them. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean dismissedAreTold;

    /** False in a row of release 0.7. See {@link UnguardedPast}. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean guardsSkips;

    /** When this island last heard that it was dismissed from each origin's feed. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<String, Long> dismissedFrom = new TreeMap<>();

    /** By each earlier epoch, the last heartbeat whose hides are known, from a backup or a note. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedMap<Long, Long> restoredBeats = new TreeMap<>();

    /** The islands that have had their say, since the last restore, on which zones were hidden. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedSet<String> hidesHeard = new TreeSet<>();

    /** How often the hidden patterns have changed. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public long hideOrders;

    /** By each earlier epoch, that count in its backup, or in the latest note that came back. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedMap<Long, Long> restoredHideOrders = new TreeMap<>();

    /** The ids of the keys that last sealed the hidden patterns for all subscribers. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public int hidesSealedWith;

    /** The witnesses whose answer is on its way. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedSet<String> witnessesAsked = new TreeSet<>();

    /** By each earlier epoch, the patterns of its newest note, until they are hidden again. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<Long, List<ZonePattern>> recalledNotes = new TreeMap<>();

    /** Likewise the zones that were reported hidden, each with the last heartbeat that did so. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<Long, SortedMap<Name, Long>> recalledZones = new TreeMap<>();

    boolean awaitsHidesOf(String island) {
      return restoredAt != 0 && !hidesHeard.contains(island);
    }
  }

  /** A session that a restore or a founding ended, of which its island has not been told. */
  public record Orphan(String island, String origin, long session) {}

  public final Settings settings;
  public final Stirred stirred;

  /** The zones that the next heartbeat of another island {@linkplain Stirred stirs}. */
  public final ZoneRows.Marks awaitingHeartbeat;

  public final Lineages lineages;
  public final Tenures tenures;
  public final Claims claims;
  public final Moves moves;

  private final NavigableMap<String, Feed> feeds = new TreeMap<>();
  private final NavigableMap<String, Feed> view = Collections.unmodifiableNavigableMap(feeds);

  /** The feeds that may have changed in this log entry, and since the last flush. */
  private final SortedMap<String, Feed> inEntry = new TreeMap<>();

  private final SortedMap<String, Feed> unsaved = new TreeMap<>();

  /** With {@link #inEntry}, every feed that has a withdrawn replica. */
  private final SortedMap<String, Feed> withWithdrawn = new TreeMap<>();

  /** Likewise, every feed whose remnants {@linkplain Remnants#needsReview need review}. */
  private final SortedMap<String, Feed> withRemnants = new TreeMap<>();

  private final ZoneRows tenureRows;
  private Choice hidden;
  private final Context context;
  private final Serving serving;
  private @Nullable FeedTopology topology;

  /** The federation that the state is known to agree with. Bringing it to agree is idempotent. */
  private @Nullable Federation reconciled;

  /** Whether the directory awaited joins when the claims were last worked out. */
  private boolean awaitedJoins;

  /** How many names it had answers for at that time. */
  private int answers;

  /** The topology as the last log entry left it. */
  private @Nullable FeedTopology previous;

  private final SortedSet<String> unreconciled = new TreeSet<>();

  public Registry(Context context, Serving serving, FeedEvents events) {
    this.serving = serving;
    this.context = context;
    byte[] saved = context.store().get(FeedTable.SETTINGS.key().toBytes());
    settings = saved == null ? new Settings() : Cbor.decode(saved, Settings.class);
    settings.dismissedAreTold |= saved == null;
    settings.guardsSkips |= saved == null;
    stirred = new Stirred(settings.stirred);
    hidden = new Choice(settings.hidden);
    lineages = new Lineages(context.store());
    SortedMap<String, FeedRow> rows = new TreeMap<>();
    byte[] prefix = FeedTable.FEEDS.key().toBytes();
    context
        .store()
        .scanPrefix(
            prefix,
            (key, value) -> {
              String origin =
                  new ByteReader(Arrays.copyOfRange(key, prefix.length, key.length)).text();
              rows.put(origin, Cbor.decode(value, FeedRow.class));
              return true;
            });
    rows.forEach(
        (origin, row) ->
            feeds.put(origin, new Feed(context, lineages, origin, row, stirred::stir)));
    withWithdrawn.putAll(feeds);
    withRemnants.putAll(feeds);
    tenureRows = new ZoneRows(context.store(), FeedTable.TENURE_ZONES.key(), stirred::stir);
    awaitingHeartbeat = tenureRows.marks(ZoneRows.Kind.AWAITING_HEARTBEAT, new ArrayList<>());
    tenures = new Tenures(context, this, settings.tenures, tenureRows);
    claims = new Claims(context, this, events);
    moves = new Moves(context, this, events);
  }

  @SuppressWarnings("ReferenceEquality") // comparing whole plans on every log entry would be slow
  public FeedTopology topology() {
    Federation federation = context.directory().federation();
    if (topology == null || topology.federation != federation) {
      topology = new FeedTopology(federation, context.directory().routes(), context.island());
    }
    return topology;
  }

  /** The origin's feed, only for reading. A command <em>takes</em> a feed that it may change. */
  public @Nullable Feed peek(String origin) {
    return feeds.get(origin);
  }

  /** Every feed by its origin, only for reading. */
  public NavigableMap<String, Feed> feeds() {
    return view;
  }

  public Feed takeOwn() {
    return follow(context.island());
  }

  /** Takes the feed, which begins if there is none. It is reviewed when the log entry ends. */
  public Feed follow(String origin) {
    Feed feed = feeds.get(origin);
    if (feed == null) {
      feed = new Feed(context, lineages, origin, new FeedRow(), stirred::stir);
      if (settings.restoredAt != 0) {
        feed.recovery.begin(settings.restoredAt);
      }
      feeds.put(origin, feed);
      unreconciled.add(origin);
    }
    inEntry.put(origin, feed);
    return feed;
  }

  public @Nullable Feed take(String origin) {
    return feeds.containsKey(origin) ? follow(origin) : null;
  }

  public Collection<Feed> takeAll() {
    inEntry.putAll(feeds);
    return feeds.values();
  }

  /** Ends a log entry, and gives the feeds that it may have changed. */
  public List<Feed> takeChanged() {
    List<Feed> changed = List.copyOf(inEntry.values());
    unsaved.putAll(inEntry);
    withWithdrawn.putAll(inEntry);
    withRemnants.putAll(inEntry);
    inEntry.clear();
    return changed;
  }

  public boolean isHidden(Name apex) {
    return !settings.hidden.isEmpty() && hidden.matches(apex);
  }

  public void hide(List<ZonePattern> patterns) {
    requireFewHidden(patterns);
    hidden = new Choice(patterns);
    settings.hidden = hidden.patterns();
    stirred.stirAll();
  }

  static void requireFewHidden(List<ZonePattern> patterns) {
    if (patterns.stream().distinct().count() > Choice.MAX_PATTERNS) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "at most " + Choice.MAX_PATTERNS + " patterns may be hidden: use one such as *.example.");
    }
  }

  /** Notes that a feed's subscribers or their patterns changed. */
  public void changed(String origin) {
    unreconciled.add(origin);
  }

  public void choose(List<ZonePattern> patterns) {
    if (patterns.stream().distinct().count() > Choice.MAX_PATTERNS) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "an island may subscribe to at most "
              + Choice.MAX_PATTERNS
              + " patterns: use one such as *.example.");
    }
    settings.patterns = new Choice(patterns).patterns();
    reconciled = null;
    stirred.stirAll();
  }

  /**
   * Whether a restore may have lost an order to hide this pattern: it is under an own suffix, is
   * not hidden, and has not been published since.
   */
  public boolean mayHaveLostHide(ZonePattern pattern) {
    return context.suffixes().wasRestored()
        && !settings.hidden.contains(pattern)
        && !settings.published.containsKey(pattern.toString())
        && mayHide(pattern);
  }

  public boolean mayHide(ZonePattern pattern) {
    return topology().byOrigin(List.of(pattern)).containsKey(context.island());
  }

  @SuppressWarnings("ReferenceEquality") // as in topology()
  public void reconcile(Replicas replicas) {
    if (reconciled != topology().federation
        || awaitedJoins != context.directory().mayLackSites()
        || answers != context.directory().answered().size()) {
      answers = context.directory().answered().size();
      awaitedJoins = context.directory().mayLackSites();
      claims.reviewSoon();
    }
    claims.review(replicas, serving);
    new EndedSessions(context, this).tellUnrecorded();
    new UnguardedPast(context, this).settle();
    moves.removeReleased();
    moves.finishEntry(replicas);
    inEntry.values().forEach(this::dropPlaceholders);
    if (reconciled != topology().federation || !unreconciled.isEmpty()) {
      reconcileFeeds(replicas);
    }
    dropUnwanted(replicas);
    followRemnants(new Remnants(context, replicas));
    claims.review(replicas, serving); // a replica that nobody wants now may have freed a place
  }

  /** Replies and own zones also bear on remnants, so every log entry has them reviewed. */
  private void followRemnants(Remnants remnants) {
    withRemnants.putAll(inEntry);
    withRemnants.values().removeIf(feed -> !remnants.needsReview(feed));
    for (String origin : withRemnants.keySet()) {
      if (remnants.reviewUncharted(follow(origin))) {
        claims.reviewSoon();
      }
    }
  }

  /**
   * Many commands can end the reason to keep a withdrawn replica. So every log entry looks at those
   * that are {@link Stirred}, on a member that has just reloaded as on any other.
   */
  private void dropUnwanted(Replicas replicas) {
    withWithdrawn.putAll(inEntry);
    withWithdrawn.values().removeIf(feed -> feed.forks.withdrawn().isEmpty());
    withWithdrawn.values().forEach(feed -> moves.dropUnwanted(replicas, feed));
  }

  @SuppressWarnings("ReferenceEquality") // as in topology()
  private void reconcileFeeds(Replicas replicas) {
    FeedTopology now = topology();
    SortedMap<String, List<ZonePattern>> ours = now.byOrigin(settings.patterns);
    if (reconciled != now.federation) {
      reconciled = now.federation;
      notePlan();
      new EndedSessions(context, this).tellReturned();
      ours.keySet().forEach(this::follow);
      unreconciled.addAll(feeds.keySet());
    }

    for (String origin : unreconciled) {
      Feed feed = follow(origin);
      for (FeedSubscriber subscriber : List.copyOf(feed.subscribers.values())) {
        if (!now.isIsland(subscriber.island)) {
          serving.standIns.lost(feed, subscriber);
          new EndedSessions(context, this).remove(feed, subscriber);
        }
      }
      noteKeys(feed, now.party(origin));
      if (!feed.own) {
        rechoose(feed, ours.getOrDefault(origin, List.of()), replicas);
      }
    }
    unreconciled.clear();
  }

  /** A site must know the sites that it subscribes to, and those that a local zone would deny. */
  public void watchSites() {
    Excerpt excerpt = topology().federation.excerpt();
    if (excerpt != null) {
      // The answer for an area's wildcard comes with its sites, and stands for them from then on.
      List<ZonePattern> covered =
          excerpt.areas().stream()
              .map(ZonePattern::below)
              .filter(
                  sites ->
                      context.directory().answered().contains(sites.name())
                          || context.suffixes().local().all().anyMatch(sites.base()::isWithin))
              .toList();
      context
          .directory()
          .watch(Stream.concat(settings.patterns.stream(), covered.stream()).toList());
      covered.stream().map(ZonePattern::name).forEach(context.directory()::inquire);
    }
  }

  /** After a reload, and after each log entry that may have changed the plan. */
  public void notePlan() {
    FeedTopology before = previous;
    previous = topology();
    if (before != null && !before.hasSameWays(previous)) {
      stirred.stirAll();
      takeAll().forEach(feed -> serving.standIns.replanned(feed, before));
    }
  }

  /** Ends what only stood in for subscribers, once it has done its job. */
  private void dropPlaceholders(Feed feed) {
    if (!feed.wanted.inherited().isEmpty()
        && feed.session.isLive()
        && !feed.recovery.isUnconfirmed()) {
      feed.wanted.dropInherited();
      changed(feed.origin);
    }
    if (feed.mayHaveStandIns) {
      List<FeedSubscriber> sessionless =
          feed.subscribers.values().stream().filter(each -> each.state.session == 0).toList();
      feed.mayHaveStandIns = !sessionless.isEmpty();
      for (FeedSubscriber each : sessionless) {
        if (each.isStandIn() && each.cursors.rows().isEmpty()) {
          feed.dropSubscriber(each.island);
          changed(feed.origin);
        }
      }
    }
  }

  /**
   * Notes the origin's keys. If one was retired, the kept copies are dropped, as nobody would
   * accept their seals.
   */
  private static void noteKeys(Feed feed, @Nullable Party origin) {
    List<String> keys = origin == null ? List.of() : origin.keys();
    if (feed.keys.isAnyRetired(keys)) {
      feed.touched.addAll(feed.copies.dropAllKept());
    }
    if (!feed.own && feed.keys.areAllRetired(keys)) {
      feed.endSession(); // the origin was rebuilt or restored, and may not know of us
    }
    feed.keys.see(keys);
  }

  private static boolean hasReturned(@Nullable FeedSubscriber subscriber) {
    return subscriber != null && !subscriber.isStandIn();
  }

  /**
   * An island that left us, and that our feed now comes through, may have had its patterns from us.
   * So those that we or our subscribers have too count as theirs alone, and end with theirs.
   */
  private void forgetEchoes(Feed feed, List<ZonePattern> ours) {
    for (String island : feed.wanted.departed()) {
      if (comesThrough(feed, island)) {
        feed.wanted.forgetOfDeparted(island, wantedFromHere(feed, ours));
      }
    }
    // An island that is leaving has a suspended session until its second close.
    for (FeedSubscriber leaving : feed.subscribers.values()) {
      if (leaving.state.suspended && !leaving.isStandIn() && comesThrough(feed, leaving.island)) {
        List<ZonePattern> rest = new ArrayList<>(leaving.state.patterns);
        if (rest.removeAll(new HashSet<>(wantedFromHere(feed, ours)))) {
          leaving.choose(rest);
        }
      }
    }
  }

  private List<ZonePattern> wantedFromHere(Feed feed, List<ZonePattern> ours) {
    List<ZonePattern> patterns = new ArrayList<>(ours);
    feed.subscribers.values().stream()
        .filter(each -> !each.isStandIn() && !comesThrough(feed, each.island))
        .forEach(each -> patterns.addAll(each.state.patterns));
    return patterns;
  }

  private boolean comesThrough(Feed feed, String island) {
    return topology().behind(feed.origin, island).contains(context.island());
  }

  private void rechoose(Feed feed, List<ZonePattern> ours, Replicas replicas) {
    List<ZonePattern> patterns = new ArrayList<>(ours);
    patterns.addAll(feed.wanted.inherited());
    var _ =
        feed.wanted.forgetDeparted(
            island -> !topology().isIsland(island) || hasReturned(feed.subscribers.get(island)));
    forgetEchoes(feed, ours);
    feed.wanted.ofDeparted().forEach(patterns::add);
    String upstream = topology().upstream(feed.origin);
    feed.subscribers.values().stream()
        .filter(subscriber -> !(subscriber.island.equals(upstream) && subscriber.isStandIn()))
        .forEach(subscriber -> patterns.addAll(subscriber.state.patterns));
    Choice wanted = Choice.gathered(patterns);
    if (wanted.patterns().equals(feed.wanted.patterns())) {
      return;
    }
    boolean onlyWider = new HashSet<>(wanted.patterns()).containsAll(feed.wanted.patterns());
    feed.wanted.choose(wanted);
    stirred.stirAll();
    if (onlyWider) {
      feed.session.widen();
      if (feed.wanted.areTooManyToTell() || feed.catalog.all().stream().anyMatch(feed::declines)) {
        feed.endSession(); // only an opening can tell the upstream which zones not to send
      }
    } else {
      // Messages on their way may carry zones that we are about to drop.
      feed.endSession();
      replicas.placeAll(feed);
    }
  }

  public void flush() {
    context.store().put(FeedTable.SETTINGS.key().toBytes(), Cbor.encode(settings));
    tenureRows.flush();
    unsaved.putAll(inEntry);
    unsaved.values().forEach(Feed::flush);
    unsaved.clear();
    lineages.flush();
  }

  /** See {@link Feed#holders}. */
  public SortedMap<String, Long> holders(Name apex) {
    return holders(takeOwn(), apex);
  }

  public SortedMap<String, Long> holders(Feed feed, Name apex) {
    return serving.holders(feed, apex);
  }
}
