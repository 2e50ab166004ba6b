package interisland.node.config;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Conditions;
import interisland.base.health.Refusal;
import interisland.dns.access.Access;
import interisland.dtn.tcp.TcpAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a node's config again whenever it, or a file that it names, changes. One thread polls. */
public final class ConfigWatch {
  public static final Duration PAUSE = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(ConfigWatch.class);
  private static final AlarmKind ALARM = AlarmKind.BAD_CONFIG;

  /** A fault may lie in a file that the last good config does not name, so it is tried again. */
  private static final int RETRY_POLLS = 3;

  private final Alarms alarms;
  private final Consumer<NodeConfig> taker;
  private final Map<String, Object> started;
  private final Conditions restarts;

  /** A gateway keeps the one that it started with, and changes it in place. */
  private final Optional<Access> access;

  private NodeConfig config;
  private List<Object> seen = List.of();
  private int pollsToRetry;

  /** The stamps of the node's own files when a config was last taken on. */
  private List<Object> taken = List.of();

  /** A start bears some faults that the taker refuses, so only a poll shows a config to be good. */
  private boolean hadGoodConfig;

  /**
   * The taker may throw a refusal. The first poll reads the files, as they may have changed
   * already.
   */
  public ConfigWatch(NodeConfig config, Alarms alarms, Consumer<NodeConfig> taker) {
    this.config = config;
    this.alarms = alarms;
    this.taker = taker;
    access = config.gateway().map(GatewayConfig::access);
    started = readAtStart(config);
    restarts = new Conditions(alarms, 1);
  }

  public void poll() {
    List<Object> stamps =
        Stream.concat(config.sources().stream(), tlsFiles(config)).map(ConfigWatch::stamp).toList();
    boolean retry = pollsToRetry > 0 && --pollsToRetry == 0;
    if (stamps.equals(seen) && !retry) {
      return;
    }
    pollsToRetry = 0;
    boolean first = seen.isEmpty();
    seen = stamps;
    List<Object> own = stamps.subList(0, config.ownFiles().size());
    try {
      NodeConfig next = NodeConfig.read(config.file());
      if (!next.party().name().equals(config.party().name())
          || next.gateway().isPresent() != config.gateway().isPresent()) {
        throw new Refusal(Refusal.Reason.CONFLICT, "a running node cannot change its party");
      }
      List<Alarm> ignored =
          readAtStart(next).entrySet().stream()
              .filter(entry -> !entry.getValue().equals(started.get(entry.getKey())))
              .map(entry -> ignored(entry.getKey(), entry.getKey() + " takes a restart"))
              .collect(Collectors.toCollection(ArrayList::new));
      if (next.gateway().isEmpty() && own.equals(taken)) {
        // A relay acts on what it takes, and a plan that is half written may be a valid one.
        if (!Setting.itemsOf(next.federation()).equals(Setting.itemsOf(config.federation()))) {
          ignored.add(
              ignored("plans", "a relay takes an edited plan once you touch its federation file"));
        }
        alarms.clear(ALARM, config.node());
        restarts.set(ignored);
        return;
      }
      boolean whole =
          !first
              && ignored.isEmpty()
              && (next.gateway().isEmpty() || Setting.allOf(next).equals(Setting.allOf(config)));
      config = next;
      taker.accept(next);
      hadGoodConfig = true;
      taken = own;
      alarms.clear(ALARM, config.node());
      restarts.set(ignored);
      if (whole) {
        LOG.info("took on the changed files of {}", config.file());
      }
    } catch (Refusal | UncheckedIOException e) {
      pollsToRetry = RETRY_POLLS;
      access.ifPresent(this::revoke);
      String inForce =
          hadGoodConfig
              ? "the last good config stays in force: "
              : "the node runs with what it read at its start, and may have this fault in force: ";
      alarms.raise(ALARM, config.node(), inForce + e.getMessage());
    }
  }

  /** A fault elsewhere, such as a table that names a deleted key, must not keep that key valid. */
  private void revoke(Access inForce) {
    try {
      Secrets.read(config.secretsFile())
          .island()
          .ifPresent(kept -> inForce.revokeAllBut(kept.tokens(), kept.tsigKeys()));
    } catch (Refusal | UncheckedIOException e) {
      LOG.debug("the secrets file has a fault, so nothing is revoked: {}", e.getMessage());
    }
  }

  /** The alarm for an edit that has no effect. */
  public static Alarm ignored(String subject, String remedy) {
    return new Alarm(
        AlarmKind.CONFIG_IGNORED, subject, "an edit is ignored: " + remedy + ", or undo the edit");
  }

  /** The values that a node reads only when it starts. */
  private static Map<String, Object> readAtStart(NodeConfig config) {
    Map<String, Object> values = new TreeMap<>();
    values.put("node", config.node());
    values.put("data", config.data());
    values.put("link", config.link());
    for (TcpAddress.Protocol protocol : TcpAddress.Protocol.values()) {
      values.put(
          "link_" + protocol.label(),
          config.tcp().listeners().stream().filter(each -> each.protocol() == protocol).toList());
    }
    values.put("http", config.http());
    values.put("lab_clock", config.clock().getClass());
    config
        .gateway()
        .ifPresent(
            gateway -> {
              values.put("dns", gateway.dns());
              values.put("peer", gateway.peer());
              values.put("dns_tls", gateway.dnsTls());
              values.put("http_tls", gateway.httpTls().isPresent());
              values.put("workers", gateway.workers());
              values.put("xdp_interface", gateway.xdpInterface());
            });
    return values;
  }

  private static Stream<Path> tlsFiles(NodeConfig config) {
    return Stream.concat(
        config.tcp().tls().stream().flatMap(tls -> tls.files().stream()),
        config.gateway().flatMap(GatewayConfig::httpTls).stream()
            .flatMap(tls -> Stream.of(tls.certificate(), tls.key())));
  }

  /** The change time also moves when a file is replaced, or its mode is put right. */
  private static Object stamp(Path file) {
    try {
      return Files.readAttributes(file, "unix:ctime,ino,size");
    } catch (IOException missing) {
      return "missing";
    }
  }
}
