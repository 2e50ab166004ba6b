package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Health;
import interisland.replication.feed.FeedStatus;
import interisland.replication.feed.Pulse;
import interisland.zone.ZoneInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parties that the island has just shown as out of reach. One outage may have several alarms in
 * turn, from several leaders, and must not look healthy between them. One thread uses it.
 */
final class Absences {
  private static final Set<String> KINDS =
      Stream.of(AlarmKind.LINK_SILENT, AlarmKind.ISLAND_SILENT, AlarmKind.FEED_BEHIND)
          .map(AlarmKind::toString)
          .collect(Collectors.toSet());

  /** Longer than a change of leader takes. */
  private static final int REMEMBERED_LOOKS = 10;

  private final Map<String, Long> shownAt = new HashMap<>();

  /** The mission time since which each origin that is behind has been heard again. */
  private final Map<String, Long> backAt = new HashMap<>();

  private long looks;

  /** Takes the whole island's alarms, once for each look. */
  void note(List<Health.Finding> shown) {
    looks++;
    shown.stream()
        .filter(alarm -> KINDS.contains(alarm.kind()))
        .forEach(alarm -> shownAt.put(alarm.subject(), looks));
    shownAt.values().removeIf(at -> looks - at >= REMEMBERED_LOOKS);
  }

  /** Whether the alarm goes on with an outage that was shown, and so need not wait. */
  boolean isContinuedBy(Alarm alarm) {
    return KINDS.contains(alarm.kind()) && shownAt.containsKey(alarm.subject());
  }

  /**
   * An alarm for each origin that is heard again, and whose zones are not current yet.
   *
   * @param found this look's other alarms
   * @param replicas those of the zones that are held whole
   */
  List<Alarm> behind(
      List<Alarm> found,
      Supplier<List<FeedStatus.Origin>> origins,
      Supplier<Stream<ZoneInfo>> replicas,
      Reach reach,
      long now) {
    Set<String> silent = found.stream().map(Alarm::subject).collect(Collectors.toSet());
    if (silent.containsAll(shownAt.keySet())) {
      backAt.clear();
      return List.of();
    }
    List<FeedStatus.Origin> feeds = origins.get();
    List<String> behind =
        feeds.stream()
            .filter(
                each -> shownAt.containsKey(each.origin()) || shownAt.containsKey(each.upstream()))
            .filter(each -> !silent.contains(each.origin()) && !silent.contains(each.upstream()))
            .filter(each -> each.offeredEpoch() == null && lags(each, feeds, replicas, reach, now))
            .map(FeedStatus.Origin::origin)
            .toList();
    backAt
        .keySet()
        .removeIf(
            origin ->
                silent.contains(origin)
                    || !(shownAt.containsKey(origin) || behind.contains(origin)));
    behind.forEach(origin -> shownAt.put(origin, looks));
    return behind.stream().map(Absences::alarm).toList();
  }

  /**
   * Whether announced changes are missing, or the last heartbeat is of the outage. That one ends it
   * only if it is the newest that could have come, and freshens the zones. Any other may be one of
   * many in a backlog.
   */
  private boolean lags(
      FeedStatus.Origin feed,
      List<FeedStatus.Origin> feeds,
      Supplier<Stream<ZoneInfo>> replicas,
      Reach reach,
      long now) {
    long since = backAt.computeIfAbsent(feed.origin(), _ -> now);
    Pulse last = new Pulse(feed.origin(), feed.upstream(), feed.lastHeartbeat());
    long sharing = feeds.stream().filter(each -> each.upstream().equals(last.upstream())).count();
    return feed.behind().stream().anyMatch(lag -> lag.held() != null && !lag.forked())
        || reach.isSuperseded(last, sharing, since)
        || replicas
            .get()
            .anyMatch(
                zone ->
                    zone.origin().equals(feed.origin())
                        && feed.lastHeartbeat() < since
                        && zone.isStaleAt(now - feed.lastHeartbeat()));
  }

  private static Alarm alarm(String origin) {
    return new Alarm(
        AlarmKind.FEED_BEHIND,
        origin,
        "it is heard again after an outage, but its zones are not current yet. They are served as they are. Wait for the backlog to arrive");
  }
}
