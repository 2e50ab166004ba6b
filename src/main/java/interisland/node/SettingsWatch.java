package interisland.node;

import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Conditions;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.dns.ZonePattern;
import interisland.external.xfr.Source;
import interisland.federation.Federation;
import interisland.node.config.ConfigWatch;
import interisland.node.config.NodeConfig;
import interisland.node.config.Setting;
import interisland.node.config.SettingsFile;
import interisland.node.gateway.Island;
import interisland.replication.feed.FeedStatus;
import interisland.replication.feed.model.FeedCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
  private final Supplier<List<Member>> voters;
  private NodeConfig config;
  private Set<Setting> configured;

  /** What the files of the edited {@code zones} hold, once they are being read. */
  private @Nullable CompletableFuture<ZoneEdits> zoneEdits;

  /** The last renewal of the {@link ZoneNotes}. Only {@link #use} touches it. */
  private CompletableFuture<?> noting = CompletableFuture.completedFuture(true);

  /** The directory as it was last compared with the federation file, and what differed. */
  private @Nullable Federation compared;

  private Set<String> federationDiffers = Set.of();

  /** Null while the folder has no record, so that every difference may be an edit. */
  private @Nullable Set<Setting> settled;

  /** The patterns that were ordered hidden, or refused, since the config was read. */
  private final Set<Setting> ordered = new HashSet<>();

  /** Whether an order of {@link #hideLost} is under way. */
  private boolean hidingLost;

  SettingsWatch(Island island, Supplier<List<Member>> voters, NodeConfig config) {
    this.voters = voters;
    this.config = config;
    this.island = island;
    folder = config.data();
    alarms = new Conditions(island.state().alarms(), 1);
    configured = Setting.allOf(config);
    Set<Setting> noted = SettingsFile.read(folder);
    settled = noted == null ? null : ZoneEdits.followMoves(noted, configured);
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

  /** For the thread that polls the config. */
  void use(NodeConfig edited) {
    Set<Setting> next = Setting.allOf(edited);
    island
        .state()
        .loop()
        .execute(
            () -> {
              config = edited;
              configured = next;
              zoneEdits = null;
              compared = null;
              ordered.clear();
              look();
            });
    // A folder may have 100,000 files, and the next edit must not wait for those.
    noting =
        noting.handleAsync(
            (_, _) -> {
              Set<Setting> noted = Objects.requireNonNullElse(SettingsFile.read(folder), Set.of());
              ZoneNotes.renew(folder, zonePaths(next), zonePaths(noted));
              return true;
            });
  }

  private void look() {
    hideLost();
    if (configured.equals(settled)) {
      alarms.set(List.of());
    } else if (island.state().log().role() != ReplicatedLog.Role.CATCHING_UP) {
      judge(settled == null ? Set.of() : settled);
    }
  }

  /**
   * Hides the config's patterns that a restore has lost. The folder's record cannot tell of those,
   * since it may be from before the restore.
   */
  private void hideLost() {
    if (hidingLost || island.state().log().role() == ReplicatedLog.Role.CATCHING_UP) {
      return;
    }
    List<ZonePattern> lost =
        config.gateway().orElseThrow().hidden().stream()
            .filter(island.feeds()::mayHaveLostHide)
            .toList();
    if (lost.isEmpty()) {
      return;
    }
    hidingLost = true;
    var _ =
        island
            .state()
            .propose(new FeedCommand.Hide(lost))
            .whenCompleteAsync(
                (_, failure) -> {
                  hidingLost = false;
                  // `resume` may be given at another gateway as soon as the log takes orders.
                  if (failure != null
                      && Failures.cause(failure) instanceof Refusal refusal
                      && refusal.reason() == Refusal.Reason.UNAVAILABLE) {
                    island.state().loop().schedule(CATCHING_UP_PAUSE_MS, this::hideLost);
                  }
                },
                island.state().loop());
  }

  private void judge(Set<Setting> before) {
    Set<Setting> edited = new LinkedHashSet<>(configured);
    edited.addAll(before);
    edited.removeIf(
        setting ->
            configured.contains(setting) == before.contains(setting)
                || (settled == null && setting.mayLag()));
    Set<String> zonesDiffer = zonesDiffer(edited, before);
    Set<Setting> inForce = inForce();
    Set<Setting> next = new LinkedHashSet<>(configured);
    List<Alarm> found = new ArrayList<>();
    for (Setting setting : edited) {
      boolean wanted = configured.contains(setting);
      boolean differs =
          switch (setting.key()) {
            case Setting.ZONES -> zonesDiffer.contains(setting.subject());
            case Setting.FEDERATION -> federationDiffers().contains(setting.subject());
            default -> wanted != inForce.contains(setting);
          };
      if (differs) {
        var _ = wanted ? next.remove(setting) : next.add(setting);
        if (!(wanted && hide(setting))) {
          // Another federation file may differ in thousands of items.
          String subject = setting.key().equals(Setting.FEDERATION) ? "file" : setting.subject();
          found.add(ConfigWatch.ignored(setting.key() + " " + subject, setting.ignored()));
        }
      }
    }
    Set<String> told = new HashSet<>();
    alarms.set(found.stream().filter(alarm -> told.add(alarm.subject())).toList());
    if ((settled != null || found.isEmpty()) && !next.equals(settled)) {
      settled = next;
      SettingsFile.save(folder, next);
    }
  }

  private static List<Setting> withKey(Set<Setting> settings, String key) {
    return settings.stream().filter(setting -> setting.key().equals(key)).toList();
  }

  private static Set<String> zonePaths(Set<Setting> settings) {
    return withKey(settings, Setting.ZONES).stream()
        .map(Setting::subject)
        .collect(Collectors.toSet());
  }

  /** An edited path counts as differing until its files have been read. */
  private Set<String> zonesDiffer(Set<Setting> edited, Set<Setting> before) {
    Set<String> paths = zonePaths(edited);
    if (paths.isEmpty()) {
      return Set.of();
    }
    if (zoneEdits == null) {
      Set<String> read = new HashSet<>(paths);
      if (!zonePaths(configured).containsAll(paths)) {
        // The zones of a path that has gone may now be named by any other.
        read.addAll(zonePaths(configured));
      }
      Set<String> present = zonePaths(configured);
      zoneEdits =
          CompletableFuture.supplyAsync(
              () -> ZoneEdits.read(read, ZoneNotes.ofRemoved(folder, present)));
      var _ = zoneEdits.thenRunAsync(this::look, island.state().loop());
      return paths;
    }
    if (zoneEdits.state() != Future.State.SUCCESS) {
      return paths;
    }
    ZoneEdits edits = zoneEdits.resultNow();
    if (!Collections.disjoint(edits.unreadable(), paths)) {
      // The next look reads them again.
      zoneEdits = null;
    }
    return edits.differing(
        config.gateway().orElseThrow().zones(),
        zonePaths(before),
        island.state().island(),
        island.state().zones().snapshot());
  }

  private Set<String> federationDiffers() {
    Federation held = island.directory().federation();
    if (!held.equals(compared)) {
      compared = held;
      federationDiffers =
          FederationEdits.differing(config.federation(), held, island.state().clock().now());
    }
    return federationDiffers;
  }

  /**
   * Returns whether it has just given the order. With no record, a pattern that an operator has
   * published is taken for an old line.
   */
  private boolean hide(Setting setting) {
    if (!setting.key().equals(Setting.HIDE)
        || (settled == null && island.feeds().wasPublished(ZonePattern.of(setting.subject())))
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
    all.add(Setting.site(config));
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
    // The island says who its members are, and the config says where they are.
    List<Member> listed = config.gateway().orElseThrow().members();
    for (Member voter : voters.get()) {
      all.add(
          Setting.member(
              listed.stream()
                  .filter(each -> each.name().equals(voter.name()))
                  .findAny()
                  .orElse(voter)));
    }
    island.directory().status().keys().forEach(key -> all.add(Setting.partyKey(key)));
    return all;
  }
}
