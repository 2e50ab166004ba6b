package interisland.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Alarms;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.SmallFile;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.cluster.raft.Successor;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches a relay to the next program. A relay takes no orders over the network, so the order is a
 * file in its data folder. The relay converts a copy of its store, and writes the mark, which is
 * the one step that counts. The process's main thread owns it.
 */
final class RelaySwitch {
  static final String OLD_STORE = "parcels";

  private static final String NEW_STORE = "store";
  private static final Logger LOG = LoggerFactory.getLogger(RelaySwitch.class);

  private final String node;
  private final Disk disk;
  private final Optional<Successor> successor;
  private final Alarms alarms;
  private final Path order;
  private final Path scratch;

  RelaySwitch(String node, Disk disk, Optional<Successor> successor, Alarms alarms) {
    this.node = node;
    this.disk = disk;
    this.successor = successor;
    this.alarms = alarms;
    order = disk.root().resolve("upgrade");
    scratch = disk.root().resolve("scratch");
  }

  /** Hands over if the folder has the mark, and returns whether it has. */
  boolean finish() {
    if (!Files.exists(Successor.mark(disk.root()))) {
      return false;
    }
    required().takeOver();
    return true;
  }

  /** Carries out an order, if there is one. The loop owns the store. */
  void poll(Store store, Loop loop) {
    if (successor.isPresent()) {
      alarms.raise(
          "awaits-upgrade",
          node,
          "it still runs version 0.4. Run `interisland upgrade` on its machine");
    }
    if (!Files.exists(order) || Files.exists(Successor.mark(disk.root()))) {
      return;
    }
    try {
      // The loop waits, or the relay would acknowledge statements that the copy lacks.
      CompletableFuture.runAsync(() -> convert(store), loop).join();
    } catch (CompletionException e) {
      refuse(String.valueOf(Failures.cause(e).getMessage()));
    }
  }

  private void convert(Store store) {
    Successor next = required();
    Folders.delete(scratch);
    // The converter of a process that was killed may still be writing, so no name is used twice.
    Path work = Folders.create(scratch.resolve("converted-" + ProcessHandle.current().pid()));
    store.saveTo(work.resolve(OLD_STORE));
    next.convert(work.resolve(OLD_STORE), work.resolve(NEW_STORE)).join();
    Folders.delete(disk.root().resolve(NEW_STORE));
    Folders.move(work.resolve(NEW_STORE), disk.root().resolve(NEW_STORE));
    disk.sync(disk.root());
    SmallFile.replace(Successor.mark(disk.root()), new byte[0]);
    try {
      Folders.delete(scratch);
      Folders.delete(disk.root().resolve(OLD_STORE));
      Folders.delete(order);
    } catch (UncheckedIOException e) {
      LOG.warn("the old store could not be deleted: {}", e.getMessage());
    }
    next.takeOver();
    // The store is gone, so the loop must run nothing more.
    new CompletableFuture<Void>().join();
  }

  private Successor required() {
    return successor.orElseThrow(
        () ->
            new Refusal(
                Refusal.Reason.CONFLICT,
                node + " needs a later version's package; install it, and restart the relay"));
  }

  private void refuse(String why) {
    LOG.warn("the order to upgrade is refused: {}", why);
    try {
      Folders.delete(scratch);
      SmallFile.replace(disk.root().resolve("upgrade-refused"), why.getBytes(UTF_8));
    } catch (UncheckedIOException e) {
      LOG.warn("the refusal could not be written: {}", e.getMessage());
    }
    Folders.delete(order);
  }
}
