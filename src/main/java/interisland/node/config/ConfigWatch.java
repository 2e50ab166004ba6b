package interisland.node.config;

import interisland.base.codec.Cbor;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a node's config again whenever it, its secrets or its federation file changes. One thread
 * polls.
 */
public final class ConfigWatch {
  public static final Duration PAUSE = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(ConfigWatch.class);
  private static final String ALARM = "bad-config";

  private final Alarms alarms;
  private final Consumer<NodeConfig> taker;
  private NodeConfig config;
  private List<Object> seen = List.of();

  /**
   * The taker may throw a refusal. The first poll reads the files, as they may have changed
   * already.
   */
  public ConfigWatch(NodeConfig config, Alarms alarms, Consumer<NodeConfig> taker) {
    this.config = config;
    this.alarms = alarms;
    this.taker = taker;
  }

  public void poll() {
    List<Object> stamps = config.sources().stream().map(ConfigWatch::stamp).toList();
    if (stamps.equals(seen)) {
      return;
    }
    boolean first = seen.isEmpty();
    seen = stamps;
    try {
      NodeConfig next = NodeConfig.read(config.file());
      if (!next.party().name().equals(config.party().name())
          || next.gateway().isPresent() != config.gateway().isPresent()) {
        throw new Refusal(Refusal.Reason.CONFLICT, "a running node cannot change its party");
      }
      List<String> ignored = ignored(config, next);
      config = next;
      taker.accept(next);
      alarms.clear(ALARM, config.node());
      ignored.forEach(edit -> LOG.warn("{}: an edit is ignored: {}", config.file(), edit));
      if (!first && ignored.isEmpty()) {
        LOG.info("took on the changed files of {}", config.file());
      }
    } catch (Refusal | UncheckedIOException e) {
      alarms.raise(ALARM, config.node(), "the last good config stays in force: " + e.getMessage());
    }
  }

  /** The edits that a running node cannot take from its files, each with the way to make it. */
  static List<String> ignored(NodeConfig old, NodeConfig next) {
    List<String> edits = new ArrayList<>();
    String restart = " takes a restart";
    note(edits, old, next, NodeConfig::node, "node" + restart);
    note(edits, old, next, NodeConfig::data, "data" + restart);
    note(edits, old, next, NodeConfig::link, "link" + restart);
    note(edits, old, next, NodeConfig::http, "http" + restart);
    if (old.gateway().isEmpty()) {
      return edits;
    }
    GatewayConfig was = old.gateway().get();
    GatewayConfig now = next.gateway().orElseThrow();
    note(edits, was, now, GatewayConfig::dns, "dns" + restart);
    note(edits, was, now, GatewayConfig::peer, "peer" + restart);
    note(edits, was, now, GatewayConfig::httpTls, "http_tls" + restart);
    note(edits, was, now, GatewayConfig::workers, "workers" + restart);
    String use = " counts only when the island is formed; use `interisland %s`";
    note(
        edits,
        was,
        now,
        GatewayConfig::replicate,
        "replicate" + use.formatted("subscribe` or `unsubscribe"));
    note(edits, was, now, GatewayConfig::zones, "zones" + use.formatted("zone"));
    note(edits, was, now, GatewayConfig::members, "members" + use.formatted("member"));
    note(
        edits,
        was,
        now,
        GatewayConfig::ticketsPerAddress,
        "tickets_per_address" + use.formatted("ticket-limit"));
    note(
        edits,
        was,
        now,
        each -> each.orders().stream().map(Cbor::encode).map(ByteBuffer::wrap).toList(),
        "hide, or a primary, secondary or resolver"
            + use.formatted("hide`, `primary`, `secondary` or `resolver"));
    note(
        edits,
        old,
        next,
        NodeConfig::federation,
        "the federation file" + use.formatted("party` or `plan replace"));
    return edits;
  }

  private static <T> void note(List<String> edits, T old, T next, Function<T, ?> key, String text) {
    if (!Objects.equals(key.apply(old), key.apply(next))) {
      edits.add(text);
    }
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
