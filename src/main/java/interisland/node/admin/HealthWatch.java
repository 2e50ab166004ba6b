package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Conditions;
import interisland.base.health.Health;
import interisland.base.health.Refusal;
import interisland.base.log.QueuedLog;
import interisland.base.time.MissionClock;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.peer.PeerCredentials;
import interisland.dns.Name;
import interisland.node.config.GatewayConfig;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Island;
import interisland.replication.feed.Pulse;
import interisland.serve.http.Call;
import interisland.zone.FirstExpiries;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the alarms that no core can, as they are about what does not happen, and joins every
 * gateway's alarms into the island's health. One thread polls, and any may ask.
 */
public final class HealthWatch {
  private static final Logger LOG = LoggerFactory.getLogger(HealthWatch.class);

  /** Longer than a restart or an election takes. */
  private static final long SETTLE_MS = 3000;

  private static final long CATCH_UP_MS = 10_000;
  private static final long HEARTBEAT_MARGIN_MS = 60_000;
  private static final long CERTIFICATE_PAUSE_MS = 10_000;
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Gateway gateway;
  private final String island;
  private final String node;
  private final Alarms alarms;
  private final Conditions cluster;
  private final Conditions links;
  private final Conditions slowness;
  private final Impairments impairments;
  private final Duty duty;
  private final Conditions expiry;
  private final long startedMs = realMs();
  private long answeredMs = startedMs;
  private long ledMs = startedMs;

  // The polling thread owns these.
  private final Absences absences = new Absences();
  private final FirstExpiries firstExpiries = new FirstExpiries();
  private List<SignatureExpiry.Signed> lastSigned = List.of();
  private CompletableFuture<List<SignatureExpiry.Signed>> readingSigned =
      CompletableFuture.completedFuture(lastSigned);
  private long judgedLinksMs = startedMs;
  private @Nullable PeerCredentials judgedCredentials;
  private long judgedCredentialsMs;
  private Health logged = new Health("", "", List.of());

  public HealthWatch(Gateway gateway) {
    this.gateway = gateway;
    island = gateway.identity().island();
    node = gateway.identity().self().name();
    alarms = gateway.island().state().alarms();
    cluster = new Conditions(alarms, 1);
    links = new Conditions(alarms, LinkHealth.LOOKS);
    // Just after a pause of the whole process, the log seems to have been stuck.
    slowness = new Conditions(alarms, 2);
    impairments = new Impairments(gateway);
    duty = new Duty(gateway);
    expiry = new Conditions(alarms, 1);
  }

  public Duty duty() {
    return duty;
  }

  /** Starts what only a real process has: its planned stop, and the watch on its machine. */
  public void start(GatewayConfig config) {
    Runtime.getRuntime()
        .addShutdownHook(
            Thread.ofPlatform()
                .name("stop")
                .unstarted(
                    () -> {
                      duty.stop();
                      QueuedLog.finish();
                    }));
    if (config.members().size() > 1) {
      impairments.timeWakings();
    }
    if (config.dns().getAddress().isAnyLocalAddress()) {
      openWatchPort(config.http().getPort());
    }
  }

  /** Only a gateway that listens on every address can take a floating one. */
  private void openWatchPort(int port) {
    try {
      var _ =
          new WatchPort(
              port,
              () -> {
                duty.require();
                return gateway.fence().mayAnswer()
                    ? gateway.fence().readPromptly()
                    : CompletableFuture.failedFuture(
                        new Refusal(Refusal.Reason.UNAVAILABLE, "not current"));
              });
    } catch (IOException e) {
      LOG.warn("keepalived cannot watch this gateway at UDP port {}: {}", port, e.getMessage());
    }
  }

  public synchronized Health health() {
    ClusterStatus status = gateway.cluster().status();
    boolean answering = gateway.fence().mayAnswer();
    cluster.set(judge(status, answering));
    Map<String, List<Alarm>> byNode = new HashMap<>(status.peerAlarms());
    byNode.put(node, alarms.active());
    return Health.of(island, node, answering, byNode);
  }

  public void poll() {
    alarms.secondPassed();
    judgeLinks();
    slowness.set(impairments.find());
    duty.setOutdone(impairments.isOutdone(alarms.digest()));
    Health health = health();
    absences.note(health.alarms());
    Set<String> known =
        logged.alarms().stream().map(Health.Finding::key).collect(Collectors.toSet());
    for (Health.Finding found : health.alarms()) {
      if (!found.node().equals(node) && !known.contains(found.key())) {
        LOG.warn("{}, says {}: {}", found.key(), found.node(), found.cause());
      }
    }
    if (!health.summary().equals(logged.summary())) {
      LOG.info("{}", health.summary());
    }
    logged = health;
  }

  /** Judges the certificate that is in force. A lone gateway shows it to nobody. */
  public void pollCertificate(PeerCredentials inForce) {
    if (gateway.cluster().role() == ReplicatedLog.Role.CATCHING_UP
        || (inForce.equals(judgedCredentials)
            && realMs() - judgedCredentialsMs < CERTIFICATE_PAUSE_MS)) {
      return;
    }
    judgedCredentials = inForce;
    judgedCredentialsMs = realMs();
    Island parts = gateway.island();
    expiry.set(
        inForce.end().stream()
            .filter(_ -> gateway.cluster().status().voters().size() > 1)
            .flatMap(
                end ->
                    CertificateExpiry.warning(
                        end,
                        island,
                        parts.directory().federation(),
                        parts.directory().routes(),
                        parts.state().clock().now())
                        .stream())
            .map(cause -> new Alarm(AlarmKind.CERTIFICATE_EXPIRES, node, cause))
            .toList());
  }

  private List<Alarm> judge(ClusterStatus status, boolean answering) {
    long now = realMs();
    answeredMs = answering ? now : answeredMs;
    ledMs = status.leader() != null ? now : ledMs;
    List<ClusterStatus.Peer> down =
        status.peers().stream()
            .filter(peer -> status.voters().contains(peer.member()))
            .filter(peer -> (peer.silentMs() < 0 ? now - startedMs : peer.silentMs()) > SETTLE_MS)
            .toList();
    List<Alarm> found = new ArrayList<>();
    for (ClusterStatus.Peer peer : down) {
      found.add(
          new Alarm(
              AlarmKind.GATEWAY_DOWN,
              peer.member().name(),
              (gateway.fence().hears(peer.member())
                      ? "it answers datagrams at %s, but its log is silent. Its disk hangs, or TCP does not pass between the peer ports"
                      : "it is not heard at %s. Start it, or mend its network. If its machine is gone for good, run `interisland member replace`")
                  .formatted(gateway.cluster().addresses().of(peer.member()))));
    }
    int voters = status.voters().size();
    if (!down.isEmpty() && 2 * down.size() >= voters) {
      found.add(
          new Alarm(
              AlarmKind.NO_MAJORITY,
              island,
              "%s hears only %d of the %d gateways, itself included, so it refuses every lookup and update. Bring the others back. If most are lost for good, see `interisland salvage` in docs/guide/runbooks.md"
                  .formatted(node, voters - down.size(), voters)));
    } else if (now - ledMs > CATCH_UP_MS) {
      found.add(
          new Alarm(
              AlarmKind.NO_LEADER,
              node,
              "it knows of no leader, so updates and new tickets fail. See to any other alarm, and check that TCP passes both ways between the gateways' peer ports"));
    } else if (now - answeredMs > CATCH_UP_MS) {
      found.add(
          new Alarm(
              AlarmKind.NOT_ANSWERING,
              node,
              "it hears its island, but cannot prove that it is current. That passes once it has caught up. If it stays, check that UDP passes between the peer ports, and that all have one island_secret"));
    }
    return found;
  }

  /** Only the leader runs the link. The others hear what it finds. */
  private List<Alarm> judgeOthers(Island parts, Reach reach) {
    if (parts.directory().federation().parties().size() == 1) {
      return List.of();
    }
    var both =
        CompletableFuture.completedFuture(parts)
            .thenComposeAsync(
                each -> {
                  List<Pulse> pulses = each.feeds().pulses();
                  return each.transport().status().thenApply(post -> Map.entry(post, pulses));
                },
                parts.state().loop());
    var seen = Call.await(both, PATIENCE);
    MissionClock clock = parts.state().clock();
    long margin = Math.max(HEARTBEAT_MARGIN_MS, clock.during(SETTLE_MS));
    return reach.alarms(seen.getKey(), seen.getValue(), clock.now(), margin);
  }

  private void judgeLinks() {
    Island parts = gateway.island();
    if (gateway.cluster().role() != ReplicatedLog.Role.LEADER) {
      // A former leader's alarms stand until its successor has had time to judge.
      if (realMs() - judgedLinksMs > SETTLE_MS) {
        links.set(List.of());
      }
      return;
    }
    judgedLinksMs = realMs();
    Reach reach = new Reach(island, parts.directory().federation(), parts.directory().routes());
    try {
      List<Alarm> found = new ArrayList<>(judgeOthers(parts, reach));
      found.addAll(judgeReturns(parts, reach, found));
      found.addAll(judgeSignatures(parts, reach));
      links.set(found, absences::isContinuedBy);
    } catch (Refusal busy) {
      LOG.debug("the links were not judged", busy);
    }
  }

  private List<Alarm> judgeReturns(Island parts, Reach reach, List<Alarm> found) {
    return absences.behind(
        found,
        () ->
            Call.await(
                    CompletableFuture.supplyAsync(parts.feeds()::status, parts.state().loop()),
                    PATIENCE)
                .origins(),
        () -> gateway.fence().latest().zones().all().stream().filter(Zone::whole).map(Zone::info),
        reach,
        parts.state().clock().now());
  }

  /** The first reading of a huge zone takes seconds, and the last result stands meanwhile. */
  private List<SignatureExpiry.Signed> ownSigned(Island parts) {
    Zones zones = gateway.fence().latest().zones();
    if (lastSigned.isEmpty() && zones.all().stream().allMatch(zone -> zone.signing() == null)) {
      return List.of();
    } else if (readingSigned.isDone()) {
      lastSigned = readingSigned.join();
      readingSigned =
          CompletableFuture.supplyAsync(
              () -> SignatureExpiry.own(island, zones, firstExpiries), parts.state().background());
    }
    return readingSigned
        .copy()
        .completeOnTimeout(lastSigned, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private List<Alarm> judgeSignatures(Island parts, Reach reach) {
    List<SignatureExpiry.Signed> signed = ownSigned(parts);
    if (signed.isEmpty()) {
      return List.of();
    }
    CompletableFuture<Set<Name>> hidden =
        CompletableFuture.supplyAsync(
            () ->
                signed.stream()
                    .map(SignatureExpiry.Signed::apex)
                    .filter(parts.feeds()::isHidden)
                    .collect(Collectors.toSet()),
            parts.state().loop());
    return SignatureExpiry.alarms(
        signed,
        Call.await(hidden, PATIENCE)::contains,
        island,
        reach.others(),
        parts.directory().routes(),
        parts.state().clock().now());
  }

  private static long realMs() {
    return System.nanoTime() / 1_000_000;
  }
}
