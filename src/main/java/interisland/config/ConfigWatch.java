package interisland.config;

import interisland.health.Alarms;
import interisland.health.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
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
      config = next;
      taker.accept(next);
      alarms.clear(ALARM, config.node());
      if (!first) {
        LOG.info("took on the changed files of {}", config.file());
      }
    } catch (Refusal | UncheckedIOException e) {
      alarms.raise(ALARM, config.node(), "the last good config stays in force: " + e.getMessage());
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
