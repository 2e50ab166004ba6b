package interisland.node.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.log.Mark;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.state.IslandState;
import interisland.federation.trust.Curves;
import interisland.node.gateway.Island;
import interisland.node.gateway.Offline;
import interisland.node.relay.Relay;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneTables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * Turns the stored state of version 0.4 into this version's, by its {@link Steps}. The input never
 * changes. The output's folder appears only once it is durable and has been read back.
 */
public final class Converter {
  private static final byte[] RELAY_FORMAT_KEY = Keyspace.GATEWAY.key(0).toBytes();
  private static final byte[] OLD_RELAY_FORMAT = "relay 1".getBytes(UTF_8);

  private Converter() {}

  /** Makes a checkpoint of the same cluster, position, term and voters as one of format 4. */
  public static void island(String name, Path in, Path out) {
    Checkpoint old = Checkpoint.read(in).glanced();
    produce(
        out,
        (disk, draft) -> {
          convert(name, disk, old, Folders.create(draft));
          Checkpoint.nameFormat(draft, ReplicatedMachine.NEWEST_FORMAT);
          Mark mark = old.manifest().mark();
          Checkpoint made =
              Checkpoint.seal(
                  disk, draft, old.manifest().cluster(), mark, old, disk::checkStoreFile);
          try (Store store = disk.openCopy(made.store(), disk.root().resolve("read-back"))) {
            IslandState state = Offline.island(name, store, Curves.REAL, 0).state();
            state.restore(draft, mark.position(), mark.voters());
          }
        });
  }

  /** Makes a relay's store from a copy of its old one. */
  public static void relay(Path in, Path out) {
    produce(
        out,
        (disk, draft) -> {
          try (Store old = disk.openCopy(in, disk.root().resolve("old"));
              Store next = disk.openCopy(in, disk.root().resolve("next"))) {
            if (!Arrays.equals(old.get(RELAY_FORMAT_KEY), OLD_RELAY_FORMAT)) {
              throw Refusal.invalid(in + " is not the store of a relay of version 0.4");
            }
            Steps.ALL.forEach(step -> step.rewriteRelay(old, next));
            Relay.markFormat(next);
            Store.Save saved = next.beginSave(draft);
            saved.write();
            saved.readBack();
          }
          for (Path file : Folders.list(draft)) {
            disk.sync(file);
            disk.checkTable(file);
          }
          disk.sync(draft);
        });
  }

  private static void convert(String name, Disk disk, Checkpoint from, Path draft) {
    try (Store before = disk.openCopy(from.store(), disk.root().resolve("old"));
        Store store = disk.openCopy(from.store(), disk.root().resolve("next"))) {
      ZoneEditor zones = new ZoneTables();
      zones.load(from.folder().resolve(IslandState.ZONES_FILE));
      Format4 old = Format4.read(name, from.position(), before, zones.snapshot());
      Steps.ALL.forEach(step -> step.rewrite(old, new Conversion(store, zones)));

      Island island = Offline.island(name, store, zones, Curves.REAL, old.time());
      IslandState state = island.state();
      state.carryOn(old.epoch(), old.position(), old.time(), from.manifest().mark().voters());
      Steps.ALL.forEach(step -> step.amend(old, island));
      state.finishEntry();
      state.checkpoint(draft, from.folder()).run();
      store.saveTo(draft.resolve(Checkpoint.STORE));
    }
  }

  /** Has the writer make a draft in a scratch folder beside the output, and then renames it. */
  private static void produce(Path out, BiConsumer<Disk, Path> writer) {
    if (Files.exists(out)) {
      throw new Refusal(Refusal.Reason.CONFLICT, out + " is already there");
    }
    Path work = Path.of(out + ".work");
    Folders.delete(work);
    try (RocksDisk disk = new RocksDisk(work)) {
      Path draft = disk.root().resolve("draft");
      writer.accept(disk, draft);
      Folders.move(draft, out);
      disk.sync(out.toAbsolutePath().resolve(".."));
    } finally {
      Folders.delete(work);
    }
  }
}
