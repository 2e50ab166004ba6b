package interisland.node.recovery;

import interisland.base.health.Refusal;
import interisland.base.store.UnwritableException;
import interisland.node.config.NodeConfig;
import interisland.node.convert.LastRelease;
import interisland.node.gateway.Recollection;
import interisland.node.gateway.ReplacedSerials;
import interisland.node.gateway.Restoration.Salvaged;
import interisland.node.gateway.Roster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the data folders that a restore is about to replace, as far as they can be read. */
public final class ReplacedFolders {
  /** An earlier program reports a failed write only as text. */
  private static final long LEAST_ROOM_BYTES = 64 << 20;

  private final BackupFile.Label backup;
  private final @Nullable Long epoch;
  private final Consumer<String> notes;
  private final List<Salvaged> folders = new ArrayList<>();
  private boolean damaged;
  private boolean unread;

  /**
   * @param epoch the new one, if another machine chose it
   * @param notes hears what the operator should know
   */
  public ReplacedFolders(BackupFile.Label backup, @Nullable Long epoch, Consumer<String> notes) {
    this.backup = backup;
    this.epoch = epoch;
    this.notes = notes;
  }

  /** It passes over a folder that is empty, or that this very restore has made already. */
  public void read(NodeConfig config) {
    try (StoppedNode node = new StoppedNode(config)) {
      if (!node.holdsState() || (epoch != null && node.wasFoundedIn(epoch))) {
        return;
      }
    }
    boolean unswitched = LastRelease.owns(config.data());
    if (unswitched && !backup.isFromBeforeSwitch()) {
      // A backup from after the switch is later than all that such a folder knew.
      return;
    }
    notes.accept("Reading the serials in " + config.data());
    try {
      Salvaged earlier =
          unswitched ? UnswitchedFolder.replay(config) : StoppedNode.replayEarlierFormat(config);
      try (StoppedNode node = new StoppedNode(config)) {
        Salvaged held = node.salvage(earlier);
        folders.add(earlier == null ? held : recollected(config, node, held));
        if (held.logDamaged()) {
          damaged = true;
          notes.accept(
              "The folder's log is damaged, so it counts only up to position %d. Use the newest backup, and repeat every order since it"
                  .formatted(held.position()));
        }
      }
    } catch (IOException | RuntimeException e) {
      if (isForRoom(config, e)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "%s cannot be read while its disk is full. Make room, and give the command again (%s)"
                .formatted(config.data(), e.getMessage()));
      }
      damaged = true;
      notes.accept("The folder cannot be read: " + e.getMessage());
    }
  }

  /** The folder's serials count even if the rest cannot be read. */
  private Salvaged recollected(NodeConfig config, StoppedNode node, Salvaged held) {
    try {
      return node.recollect(held);
    } catch (RuntimeException e) {
      if (isForRoom(config, e)) {
        throw e;
      }
      unread = true;
      notes.accept(
          "Only the folder's own serials can be read, so repeat every order since the backup: "
              + e.getMessage());
      return held;
    }
  }

  /** Reading a folder takes room, and the lack of that is no damage. */
  private static boolean isForRoom(NodeConfig config, Exception failure) {
    return failure instanceof UnwritableException
        || config.data().toFile().getUsableSpace() < LEAST_ROOM_BYTES;
  }

  /** Whether a folder may have had later serials than could be read. */
  public boolean anyDamaged() {
    return damaged;
  }

  /** Whether a folder may have hidden more than could be read. */
  public boolean anyUnread() {
    return damaged || unread;
  }

  /**
   * What the restore takes from them.
   *
   * @param knownToAll whether every member is restored with these folders
   */
  public Replaced taken(boolean knownToAll) {
    List<Recollection> known = new ArrayList<>();
    for (Salvaged folder : folders) {
      if (folder.recollection() != null) {
        known.add(folder.recollection());
      }
    }
    if (anyUnread()) {
      known.add(Recollection.UNREAD);
    }
    return new Replaced(
        new ReplacedSerials(
            folders.stream().map(ReplacedSerials.Folder::of).toList(), knownToAll, damaged),
        known,
        Roster.last(folders, backup.epoch(), backup.position()));
  }
}
