package interisland.node;

import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Conditions;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.raft.ReplicatedLog;
import interisland.dns.ZonePattern;
import interisland.external.xfr.Source;
import interisland.node.config.ConfigWatch;
import interisland.node.config.NodeConfig;
import interisland.node.config.Setting;
import interisland.node.config.SettingsFile;
import interisland.node.gateway.Island;
import interisland.replication.feed.FeedCommand;
import interisland.replication.feed.FeedStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the edits to a gateway's {@link Setting}s, also those made while it was stopped. Orders
 * change the island and not the config, so a difference alone is no edit. The data folder therefore
 * keeps the settings as they were when each last agreed with the island. An edit raises an alarm
 * until it is undone or the island agrees. A new pattern in {@code hide} is carried out, because a
 * zone that has left the island cannot be called back. The state loop owns it.
 */
final class SettingsWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsWatch.class);
  private static final long PAUSE_MS = 2000;
  private static final long CATCHING_UP_PAUSE_MS = 20;

  private final Island island;
  private final Path folder;
  private final Conditions alarms;
  private Set<Setting> configured;

  /** Null while the folder has no record, so that every difference may be an edit. */
  private @Nullable Set<Setting> settled;

  /** The patterns that were ordered hidden, or refused, since the config was read. */
  private final Set<Setting> ordered = new HashSet<>();

  SettingsWatch(Island island, NodeConfig config) {
    this.island = island;
    folder = config.data();
    alarms = new Conditions(island.state().alarms(), 1);
    configured = Setting.allOf(config);
    settled = SettingsFile.read(folder);
  }

  /** Call it on the state loop, once the gateway has joined its island. */
  void start() {
    if (island.state().log().role() == ReplicatedLog.Role.CATCHING_UP) {
      // A zone could be added through this gateway before the next usual look.
      island.state().loop().schedule(CATCHING_UP_PAUSE_MS, this::start);
      return;
    }
    look();
    island.state().loop().repeat(PAUSE_MS, this::look);
  }

  /** Any thread may call. */
  void use(NodeConfig config) {
    Set<Setting> next = Setting.allOf(config);
    island
        .state()
        .loop()
        .execute(
            () -> {
              configured = next;
              ordered.clear();
              look();
            });
  }

  private void look() {
    if (configured.equals(settled)) {
      alarms.set(List.of());
    } else if (island.state().log().role() != ReplicatedLog.Role.CATCHING_UP) {
      judge(settled == null ? Set.of() : settled);
    }
  }

  private void judge(Set<Setting> before) {
    Set<Setting> inForce = inForce();
    Set<Setting> all = new LinkedHashSet<>(configured);
    all.addAll(before);
    Set<Setting> next = new LinkedHashSet<>(configured);
    List<Alarm> found = new ArrayList<>();
    for (Setting setting : all) {
      boolean wanted = configured.contains(setting);
      if (wanted == before.contains(setting)) {
        continue;
      }
      if (!setting.leavesTrace()) {
        if (settled != null) {
          LOG.warn("an edit is ignored: {}", setting.ignored());
        }
      } else if (wanted != inForce.contains(setting)) {
        var _ = wanted ? next.remove(setting) : next.add(setting);
        if (!(wanted && hide(setting))) {
          found.add(
              ConfigWatch.ignored(setting.key() + " " + setting.subject(), setting.ignored()));
        }
      }
    }
    alarms.set(found);
    if ((settled != null || found.isEmpty()) && !next.equals(settled)) {
      settled = next;
      SettingsFile.save(folder, next);
    }
  }

  /**
   * Returns whether it has just given the order. With no record, a pattern that an operator has
   * published is taken for an old line.
   */
  private boolean hide(Setting setting) {
    if (!setting.key().equals(Setting.HIDE)
        || (settled == null && island.feeds().wasPublished(ZonePattern.of(setting.subject())))
        || island.state().format() < 2
        || !ordered.add(setting)) {
      return false;
    }
    LOG.info("hiding {}, which is new in the config", setting.subject());
    var _ =
        island
            .state()
            .propose(new FeedCommand.Hide(List.of(ZonePattern.of(setting.subject()))))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null
                      && Failures.cause(failure) instanceof Refusal refusal
                      && refusal.reason() != Refusal.Reason.NOT_FOUND) {
                    ordered.remove(setting);
                  }
                },
                island.state().loop());
    return true;
  }

  private Set<Setting> inForce() {
    Set<Setting> all = new HashSet<>();
    FeedStatus feeds = island.feeds().status();
    feeds.hidden().forEach(pattern -> all.add(Setting.hide(pattern)));
    feeds.patterns().forEach(pattern -> all.add(Setting.replicate(pattern)));
    all.add(Setting.ticketLimit(island.tickets().limitPerAddress()));
    for (Source source : island.upstream().sources()) {
      if (source.member() == null) {
        all.add(Setting.primary(source));
      }
    }
    island.upstream().secondaries().forEach(each -> all.add(Setting.secondary(each)));
    island.outside().standings().forEach(each -> all.add(Setting.resolver(each.way())));
    return all;
  }
}
