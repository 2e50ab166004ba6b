package interisland.node.gateway;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.member.Founding;
import interisland.cluster.member.Salvage;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.federation.trust.Curves;
import interisland.origin.serial.RestoredSerials;
import interisland.origin.serial.RestoredSerials.Reached;
import interisland.origin.serial.ReusedSerials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.serial.SignerWaits;
import interisland.origin.zones.Endings;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneEditor;
import interisland.zone.lookup.Overrides;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Carries an island on from an old checkpoint, in a new epoch. Every node of the new cluster needs
 * an equal one, and the same checkpoint.
 *
 * @param time the mission time of the restore
 * @param epoch that time, unless a wrong clock once gave the island a later epoch
 * @param leap how far each own zone's serial moves on; see {@link #leapAfter}
 * @param serials the operator's serials for some zones, in place of the leap
 */
public record Restoration(
    String island,
    long time,
    long epoch,
    List<Member> voters,
    int leap,
    Map<Name, Integer> serials) {
  private static final long LEAST_LEAP = 100_000_000;
  private static final long LEAP_A_SECOND = 100;

  public Restoration(
      String island, long time, List<Member> voters, int leap, Map<Name, Integer> serials) {
    this(island, time, time, voters, leap, serials);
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
   */
  public record Salvaged(
      Path checkpoint,
      long epoch,
      long position,
      long time,
      Map<Name, Integer> serials,
      List<Long> skipped,
      boolean logDamaged,
      List<Name> lostHistory) {}

  /**
   * A leap past any serial that an island is likely to have issued in this long since its backup.
   * It grows with time, so that a second restore from one backup passes the first.
   */
  public static int leapAfter(long elapsedMs) {
    return Math.clamp(
        LEAST_LEAP + elapsedMs / 1000 * LEAP_A_SECOND, (int) LEAST_LEAP, Serials.MAX_LEAP);
  }

  /** Makes a checkpoint for {@link #found} in the node's own folder, and changes nothing else. */
  public static Salvaged salvage(String island, Disk disk, Curves curves) {
    Salvager salvager = new Salvager(island, disk, curves);
    Path checkpoint = Salvage.of(disk, salvager::machine, salvager);
    IslandState state = salvager.state();
    Map<Name, Integer> serials = new TreeMap<>();
    ownZones(state).forEach(zone -> serials.put(zone.apex(), serial(zone)));
    return new Salvaged(
        checkpoint,
        state.epoch(),
        state.position(),
        state.time() > 0 ? state.time() : state.epoch(),
        serials,
        salvager.skipped,
        salvager.logDamaged,
        salvager.lostHistory);
  }

  /** Writes a node's first checkpoint. What its folder held is set aside, once all else is done. */
  public Outcome found(Disk disk, Path from, Curves curves) {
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
              state.found(epoch, time);
              made.feeds().restoring();
              made.suffixes().pause();
              Endings endings = new Endings(state, made.ledger());
              for (Name apex : endings.removed()) {
                RestoredSerials.note(
                    state,
                    apex,
                    new Reached(endings.lastSerial(apex).orElseThrow(), endings.lastEpoch(apex)),
                    null);
              }
              ownZones(state).forEach(zone -> renewed.add(renew(made, zone)));
              // The feeds list each zone in the epoch that it has by then.
              made.outside().leap(leap);
              made.transport().restored();
              made.feeds().restored();
              made.feeds().keepSerials(serials.keySet());
              made.partials().restored();
              made.tickets().restored();
              made.upstream().restored();
              Overrides.advance(state.zones(), time, leap);
              endings.leap(leap);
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
    Set<Name> unknown = new TreeSet<>(serials.keySet());
    ownZones(state).forEach(zone -> unknown.remove(zone.apex()));
    if (!unknown.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND, "a serial is given for " + unknown + ", no zone of " + island);
    }
    for (Zone zone : ownZones(state)) {
      if (serials.containsKey(zone.apex()) && !SerialGuard.isNumberedBy(island, zone)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "in the backup %s follows a primary, which gives it its serials; leave out its --serial"
                .formatted(zone.apex()));
      }
    }
  }

  private Renewed renew(Island made, Zone zone) {
    // A primary elsewhere owns the serial of a zone that follows it, and must confirm it first.
    boolean waits = !SerialGuard.isNumberedBy(island, zone);
    int next = serials.getOrDefault(zone.apex(), serial(zone) + (waits ? 0 : leap));
    if (next != serial(zone)) {
      Admission.checkUnsigned(
          zone,
          "give --serial %s=%s, and then `zone load` it signed with a serial above any that was served, with --force if more than its signatures differ. Until then its names miss"
              .formatted(zone.apex(), Integer.toUnsignedString(serial(zone))));
    }
    if (SerialGuard.isNumberedBy(island, zone) && Admission.isSigned(zone)) {
      SignerWaits.begin(made.state().store(), zone.apex());
      waits = true;
    } else if (serials.containsKey(zone.apex())) {
      ReusedSerials.suspect(made.state(), zone.apex(), next);
    }
    made.ledger().create(withSerial(zone, next), zone.info().withWithheld(waits), epoch);
    RestoredSerials.note(
        made.state(), zone.apex(), new Reached(serial(zone), zone.head().epoch()), next);
    return new Renewed(zone.apex(), serial(zone), next);
  }

  static Zone withSerial(Zone zone, int serial) {
    ZoneEditor.Builder builder = new ZoneBuilder(zone.apex());
    builder.add(Serials.with(requireNonNull(zone.soa()), serial));
    for (Name owner : zone.names()) {
      zone.at(owner).forEach(builder::add);
    }
    return builder.finish();
  }

  private byte[] digest(IslandState state) {
    ByteWriter input = new ByteWriter().text(island).u64(epoch).u8(ReplicatedMachine.NEWEST_FORMAT);
    ownZones(state).forEach(zone -> input.sized(zone.head().chain()));
    return Sha256.of(input.toBytes());
  }

  private static List<Zone> ownZones(IslandState state) {
    return state.zones().snapshot().all().stream()
        .filter(zone -> zone.whole() && zone.info().origin().equals(state.island()))
        .sorted(Comparator.comparing(Zone::apex))
        .toList();
  }

  static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
