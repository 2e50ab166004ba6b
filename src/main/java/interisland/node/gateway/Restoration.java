package interisland.node.gateway;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Store;
import interisland.base.time.MissionClock;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.member.Founding;
import interisland.cluster.member.Salvage;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.federation.trust.Curves;
import interisland.origin.serial.Descent;
import interisland.origin.serial.Leaps;
import interisland.zone.Zone;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries an island on from an old checkpoint, in a new epoch. Every node of the new cluster needs
 * an equal one, and the same checkpoint.
 *
 * @param time the mission time of the restore
 * @param epoch that time, unless a wrong clock once gave the island a later epoch
 * @param leap 0 to put each own serial just past its ceiling, or the operator's distance instead
 * @param serials the operator's serials for some zones, in place of either
 */
public record Restoration(
    String island,
    long time,
    long epoch,
    List<Member> voters,
    int leap,
    Map<Name, Integer> serials) {
  public Restoration(
      String island, long time, List<Member> voters, int leap, Map<Name, Integer> serials) {
    this(island, time, time, voters, leap, serials);
  }

  /**
   * Waits until every ceiling has risen, and gives the time for a new restore. Its serials then
   * pass those of any earlier restore from the same checkpoint, however recent.
   *
   * @param pause lets so many milliseconds pass
   */
  public static long awaitTime(MissionClock clock, LongConsumer pause) {
    pause.accept(Leaps.STEP_MS);
    return clock.now();
  }

  /** An own zone's serial in the checkpoint, and from now on. */
  public record Renewed(Name apex, int before, int after) {}

  /**
   * What a restore made.
   *
   * @param checkpoint the new cluster's first
   * @param withheld the number of zones that miss until their origin, primary or signer confirms
   *     them
   */
  public record Outcome(Path checkpoint, List<Renewed> zones, int withheld) {}

  /**
   * What a stopped node's folder holds, with its whole log applied.
   *
   * @param time the mission time of the last command that its log holds, or else its epoch
   * @param serials of the island's own zones
   * @param skipped the log entries that could not be applied
   * @param logDamaged whether the log may have ended early
   * @param lostHistory the zones whose history could not be read
   * @param descent null if the last 0.5 read the folder
   * @param recollection null likewise, until {@link #recollect}
   */
  public record Salvaged(
      Path checkpoint,
      long epoch,
      long position,
      long time,
      Map<Name, Integer> serials,
      List<Long> skipped,
      boolean logDamaged,
      List<Name> lostHistory,
      @Nullable Descent descent,
      @Nullable Recollection recollection) {}

  /** Makes a checkpoint for {@link #found} in the node's own folder, and changes nothing else. */
  public static Salvaged salvage(String island, Disk disk, Curves curves) {
    return salvage(island, disk, curves, null);
  }

  /** Goes on from what an earlier program made of the log, if that stopped at a switch. */
  public static Salvaged salvage(
      String island, Disk disk, Curves curves, @Nullable Salvaged earlier) {
    if (earlier != null
        && Checkpoint.read(earlier.checkpoint()).format() != ReplicatedMachine.NEWEST_FORMAT) {
      return earlier;
    }
    Salvager salvager = new Salvager(island, disk, curves);
    if (earlier != null) {
      salvager.follow(earlier);
    }
    Path checkpoint = Salvage.of(disk, salvager::machine, salvager);
    IslandState state = salvager.state();
    Map<Name, Integer> serials = new TreeMap<>();
    RestoredZones.inAnyOrder(state)
        .forEach(zone -> serials.put(zone.apex(), RestoredZones.serial(zone)));
    return new Salvaged(
        checkpoint,
        state.epoch(),
        state.position(),
        state.time() > 0 ? state.time() : earlier == null ? state.epoch() : earlier.time(),
        serials,
        salvager.skipped,
        salvager.logDamaged,
        salvager.lostHistory,
        salvager.descent,
        salvager.recollection);
  }

  /**
   * Completes the recollection of what an earlier program read. The roster stays that program's:
   * the last 0.5 gives none, as it never knew whether it had forgotten a site.
   */
  public static Salvaged recollect(String island, Disk disk, Curves curves, Salvaged held) {
    Checkpoint checkpoint = Checkpoint.read(held.checkpoint());
    Path working = DataFolder.ofStopped(disk).newScratch("recollected");
    try (Store store = disk.openCopy(checkpoint.store(), working)) {
      Island read = Offline.island(island, store, curves, held.time());
      read.state()
          .restore(held.checkpoint(), held.position(), checkpoint.manifest().mark().voters());
      Roster roster = held.recollection() == null ? null : held.recollection().roster();
      return new Salvaged(
          held.checkpoint(),
          held.epoch(),
          held.position(),
          held.time(),
          held.serials(),
          held.skipped(),
          held.logDamaged(),
          held.lostHistory(),
          held.descent(),
          Recollection.of(read).withRoster(roster));
    } finally {
      Folders.delete(working);
    }
  }

  /** Writes a node's first checkpoint. What its folder held is set aside, once all else is done. */
  public Outcome found(Disk disk, Path from, Curves curves) {
    return found(disk, from, curves, ReplacedSerials.NONE);
  }

  /** The same, with no zone beginning at or below a serial of the folders that are replaced. */
  public Outcome found(Disk disk, Path from, Curves curves, ReplacedSerials replaced) {
    Path checkpoint = Salvage.readable(disk, from, new Salvager(island, disk, curves));
    List<Renewed> renewed = new ArrayList<>();
    List<Zone> withheld = new ArrayList<>();
    Path first =
        Founding.refound(
            disk,
            checkpoint,
            voters,
            (store, folder) -> {
              Island made = Offline.island(island, store, curves, time);
              IslandState state = made.state();
              state.restore(checkpoint, 0, voters);
              check(state);
              made.ceilings().keep();
              state.found(epoch, time);
              made.feeds().restoring();
              made.suffixes().pause();
              made.directory().restored();
              // The feeds list each zone in the epoch that it has by then.
              renewed.addAll(RestoredZones.renew(made, leap, serials, replaced));
              // First, or the restart of the streams would pass for the origins' doing.
              made.partials().restored();
              made.transport().restored();
              made.feeds().restored();
              made.feeds().keepSerials(serials.keySet());
              made.tickets().restored();
              made.upstream().restored();

              state.finishEntry();
              state.checkpoint(folder).run();
              state.zones().snapshot().all().stream()
                  .filter(zone -> zone.info().behind())
                  .forEach(withheld::add);
              return digest(state);
            });
    return new Outcome(first, renewed, withheld.size());
  }

  private void check(IslandState state) {
    if (epoch <= state.epoch()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the new epoch %d must be later than the old, %d; check the clock, and if it is right give --after-epoch %2$d"
              .formatted(epoch, state.epoch()));
    }
    RestoredZones.check(state, serials);
  }

  private byte[] digest(IslandState state) {
    ByteWriter input = new ByteWriter().text(island).u64(epoch).u8(ReplicatedMachine.NEWEST_FORMAT);
    RestoredZones.whole(state).forEach(zone -> input.sized(zone.head().chain()));
    return Sha256.of(input.toBytes());
  }
}
