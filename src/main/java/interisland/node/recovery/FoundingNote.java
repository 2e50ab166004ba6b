package interisland.node.recovery;

import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.time.LabClock;
import interisland.cluster.member.Founding;
import interisland.node.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member from being founded twice in one epoch. Its second folder would be trusted like the
 * first, and could outvote what the first had saved. The epoch is noted beside the config, where it
 * outlives the data folder. For a machine that was lost whole, only the epoch's age is left.
 */
public final class FoundingNote {
  private static final Duration LONGEST_FOUNDING = Duration.ofHours(6);
  private static final Logger LOG = LoggerFactory.getLogger(FoundingNote.class);

  private FoundingNote() {}

  /** Refuses an epoch in which this member may have run before. */
  public static void requireFirstTime(NodeConfig config, Disk disk, long epoch) {
    List<String> epochs = read(config);
    boolean noted = epochs.contains(Long.toString(epoch));
    boolean unused =
        noted
            && (Founding.unfinished(disk).contains(Long.toString(epoch))
                || (epochs.getLast().equals(Long.toString(epoch)) && Founding.isUnused(disk)));
    if (config.gateway().orElseThrow().members().size() == 1) {
      if (noted && !unused) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "%s has been given the epoch %d before, and would repeat its serials; leave out --epoch"
                .formatted(config.node(), epoch));
      }
      return;
    }
    boolean old = config.clock().now() - epoch > config.clock().during(LONGEST_FOUNDING.toMillis());
    if (old || (noted && !unused)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "%s, and may have saved updates since. Start it with an empty data folder, and the others will refill it. If no gateway of this epoch has been started yet, empty all their folders, delete their .epoch files, and begin again without --epoch"
              .formatted(
                  noted
                      ? config.node() + " has been given the epoch " + epoch + " before"
                      : "the epoch is over %d hours old by this clock, so %s may have been given it before"
                          .formatted(LONGEST_FOUNDING.toHours(), config.node())));
    }
  }

  /** Refuses to form as a new island one whose clients may have seen later serials. */
  public static void requireNoEarlierLife(NodeConfig config, Disk disk, long epoch) {
    List<String> epochs = new ArrayList<>(read(config));
    epochs.removeAll(Founding.unfinished(disk));
    if (!epochs.isEmpty() && !read(config).contains(Long.toString(epoch))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("%s was founded before, in the epoch %s, and clients may have seen later serials than its zone files have."
                  + " If other gateways of the island run, start it with an empty data folder. Otherwise restore a backup, or form it with --rebuilt. If the island never served, delete %s and give --new")
              .formatted(config.node(), epochs.getLast(), file(config)));
    }
  }

  /** The epochs that this member has been founded in, in order. */
  public static List<String> read(NodeConfig config) {
    try {
      return Files.exists(file(config))
          ? Files.readAllLines(file(config), StandardCharsets.ISO_8859_1)
          : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Call it before the founding, which a node could run on from the moment that it takes effect. A
   * config may lie where nothing can be written, and the founding goes ahead all the same.
   */
  public static void write(NodeConfig config, Disk disk, long epoch) {
    Founding.expectPeers(disk);
    if (!read(config).contains(Long.toString(epoch))) {
      Founding.announce(disk, epoch);
    }
    append(config, epoch);
  }

  /**
   * Notes the epoch that a node runs in, which it may have joined or had from an earlier version. A
   * lab is founded without notes and keeps none, so that its islands can be formed again at will.
   */
  public static void running(NodeConfig config, long epoch) {
    NewSiteMark.useUp(config);
    if (!(config.clock() instanceof LabClock) && !read(config).contains(Long.toString(epoch))) {
      append(config, epoch);
    }
  }

  private static void append(NodeConfig config, long epoch) {
    try {
      Folders.sync(
          Files.writeString(
              file(config), epoch + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND));
      Folders.sync(file(config).resolveSibling("."));
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("the epoch could not be noted in {}: {}", file(config), e.toString());
    }
  }

  private static Path file(NodeConfig config) {
    return config.file().toAbsolutePath().resolveSibling(config.node() + ".epoch");
  }
}
