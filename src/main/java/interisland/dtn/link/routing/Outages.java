package interisland.dtn.link.routing;

import interisland.base.time.MissionClock;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Outage;
import interisland.federation.plan.Leg;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The failed links that this party knows of: its own, and those that neighbours have told it of. A
 * neighbour is told only of those in the way of packets that it gives or takes, and asks again
 * while it believes any, so the news neither floods the federation nor outlives its cause. Time is
 * counted here and not read, so no step of a clock prolongs an outage. Any thread may use it.
 */
public final class Outages {
  /** An outage is presumed to last as long again as it has, within these bounds. */
  private static final long LEAST_MS = 60_000;

  private static final long LEAST_REAL_MS = 4000;
  private static final long MOST_MS = Duration.ofDays(45).toMillis();
  private static final int REFRESHES = 4;
  private static final long MAX_REFRESH_PAUSE_MS = 600_000;

  /** Ends news that goes round a ring after its link has returned. */
  private static final int MAX_DISTANCE = 16;

  private static final int REPEATS = 3;

  /** A one-way link is first avoided for so many times the wait that made it doubtful. */
  private static final int WAITS_IN_DOUBT = 4;

  /**
   * A doubtful one-way link is tried again after this long at most, unless the other way is slower
   * still.
   */
  private static final long MOST_DOUBT_MS = Duration.ofHours(6).toMillis();

  private record Doubt(long lastsMs, long until) {}

  private record Belief(Leg leg, long until, int distance, String teller) {}

  /** What passes between us and one neighbour. */
  private static final class Peer {
    final Set<Leg> concerns = new LinkedHashSet<>();
    List<Belief> heard = List.of();
    Map<Leg, Integer> toldDistances = Map.of();
    int owed;
    long tellAt;
    long askAt;
  }

  private final String self;
  private final MissionClock clock;
  private final Predicate<Leg> oneWay;
  private final Map<Leg, Long> silentSince = new HashMap<>();
  private final Map<Leg, Doubt> doubts = new HashMap<>();
  private final Map<String, Peer> peers = new TreeMap<>();
  private Map<Leg, Belief> beliefs = Map.of();
  private Set<Leg> failed = Set.of();
  private long time;

  public Outages(String self, MissionClock clock, Predicate<Leg> oneWay) {
    this.oneWay = oneWay;
    this.self = self;
    this.clock = clock;
  }

  public synchronized void pass(long realMs) {
    time += clock.during(realMs);
    if (!beliefs.isEmpty() || !peers.isEmpty()) {
      reconsider();
    }
  }

  public synchronized void setSilent(Collection<Leg> ours) {
    silentSince.keySet().retainAll(ours);
    ours.forEach(leg -> silentSince.putIfAbsent(leg, time));
    reconsider();
  }

  /**
   * Packets that crossed these one-way links have gone unanswered for so long. Only trying a link
   * again shows that it is back, so a doubt runs out. It doubles if it is soon raised again.
   */
  public synchronized void doubt(List<Leg> legs, long waitedMs, long otherWayMs) {
    for (Leg leg : legs) {
      long lasts = Math.max(least(), WAITS_IN_DOUBT * waitedMs);
      Doubt last = doubts.get(leg);
      if (last != null && last.until <= time && time - waitedMs < last.until + last.lastsMs) {
        lasts = Math.max(lasts, 2 * last.lastsMs);
      }
      lasts = Math.min(lasts, Math.max(Math.max(least(), MOST_DOUBT_MS), 2 * otherWayMs));
      doubts.put(leg, new Doubt(lasts, time + lasts));
    }
    reconsider();
  }

  /**
   * A neighbour's news replaces all that it told before. We know our own links better, unless they
   * run one way.
   */
  public synchronized void heard(String neighbour, List<Outage> news) {
    Peer peer = peer(neighbour);
    peer.heard =
        news.stream()
            .filter(each -> each.distance() < MAX_DISTANCE)
            .filter(each -> !each.leg().from().equals(self) || oneWay.test(each.leg()))
            .map(
                each ->
                    new Belief(
                        each.leg(),
                        time + Math.min(MOST_MS, each.forMs()),
                        each.distance() + 1,
                        neighbour))
            .toList();
    peer.askAt = refreshAt(peer.heard);
    reconsider();
  }

  public synchronized void asked(String neighbour) {
    Peer peer = peer(neighbour);
    peer.owed = Math.max(1, peer.owed);
  }

  /** These links are in the way of packets that the neighbour gives or takes. */
  public synchronized void concern(String neighbour, Collection<Leg> legs) {
    Peer peer = peer(neighbour);
    peer.concerns.addAll(legs);
    review(neighbour, peer);
    if (time >= peer.tellAt && !peer.toldDistances.isEmpty()) {
      peer.owed = Math.max(1, peer.owed);
    }
  }

  public synchronized Set<Leg> failed() {
    return failed;
  }

  /** Whether a link begins here, and nothing but a neighbour's silence speaks against it. */
  synchronized boolean isOursAndOnlySilent(Leg leg) {
    Doubt doubt = doubts.get(leg);
    return leg.from().equals(self)
        && silentSince.containsKey(leg)
        && (doubt == null || doubt.until <= time);
  }

  /** How much longer a link is presumed to stay failed. */
  synchronized long lastsMs(Leg leg) {
    Belief belief = beliefs.get(leg);
    return belief == null ? 0 : belief.until - time;
  }

  /** The neighbours for which {@link #next} has a frame. */
  public synchronized List<String> due() {
    return peers.entrySet().stream()
        .filter(each -> each.getValue().owed > 0 || isToAsk(each.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  public synchronized @Nullable Frame next(String neighbour) {
    Peer peer = peers.get(neighbour);
    if (peer != null && peer.owed > 0) {
      List<Belief> news = newsFor(neighbour, peer);
      peer.owed--;
      peer.tellAt = refreshAt(news);
      return new Frame.News(
          news.stream()
              .map(each -> new Outage(each.leg, each.until - time, each.distance))
              .toList());
    }
    if (peer != null && isToAsk(peer)) {
      peer.askAt = refreshAt(peer.heard);
      return new Frame.Query();
    }
    return null;
  }

  private boolean isToAsk(Peer peer) {
    return !peer.heard.isEmpty() && time >= peer.askAt;
  }

  private void reconsider() {
    Map<Leg, Belief> nearest = new HashMap<>();
    doubts.forEach(
        (leg, doubt) -> {
          if (doubt.until > time) {
            nearest.put(leg, new Belief(leg, doubt.until, 0, self));
          }
        });
    silentSince.forEach(
        (leg, since) -> {
          long lasts = Math.max(least(), Math.min(MOST_MS, time - since));
          nearest.put(leg, new Belief(leg, time + lasts, 0, self));
        });
    for (Peer peer : peers.values()) {
      peer.heard = peer.heard.stream().filter(each -> each.until > time).toList();
      for (Belief each : peer.heard) {
        nearest.merge(each.leg, each, (one, other) -> other.distance < one.distance ? other : one);
      }
    }
    beliefs = nearest;
    failed = Set.copyOf(nearest.keySet());
    peers.forEach(this::review);
    peers
        .values()
        .removeIf(peer -> peer.owed == 0 && peer.heard.isEmpty() && peer.concerns.isEmpty());
  }

  private void review(String neighbour, Peer peer) {
    peer.concerns.retainAll(failed);
    Map<Leg, Integer> distances =
        newsFor(neighbour, peer).stream().collect(Collectors.toMap(Belief::leg, Belief::distance));
    if (!distances.equals(peer.toldDistances)) {
      peer.toldDistances = distances;
      peer.owed = REPEATS;
    }
  }

  /** Nearest first, and none of what the neighbour itself told. */
  private List<Belief> newsFor(String neighbour, Peer peer) {
    return peer.concerns.stream()
        .map(beliefs::get)
        .filter(Objects::nonNull)
        .filter(each -> !each.teller.equals(neighbour))
        .sorted(Comparator.comparingInt(Belief::distance))
        .toList();
  }

  private long refreshAt(List<Belief> news) {
    long shortest = news.stream().mapToLong(each -> each.until - time).min().orElse(0);
    return time
        + Math.max(least() / REFRESHES, Math.min(MAX_REFRESH_PAUSE_MS, shortest / REFRESHES));
  }

  private long least() {
    return Math.max(LEAST_MS, clock.during(LEAST_REAL_MS));
  }

  private Peer peer(String neighbour) {
    return peers.computeIfAbsent(neighbour, _ -> new Peer());
  }
}
