package interisland.node.gateway;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.member.Founding;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.Excerpts;
import interisland.federation.Federation;
import interisland.federation.trust.Curves;
import interisland.federation.trust.Keyring;
import interisland.federation.trust.PartyKey;
import interisland.origin.serial.Leaps;
import interisland.origin.zones.LastUpdates;
import interisland.replication.feed.Feeds;
import interisland.replication.feed.SeedZone;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneLimit;
import interisland.zone.Zones;
import interisland.zone.file.Base;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an island starts from. Every founding node needs an equal one.
 *
 * @param epoch see {@link #epochAt}
 * @param replicate the remote zones to be pushed here whole
 * @param secret the root of the ticket IDs
 * @param orders an operator's first commands
 * @param leap 0 for a new island. For one that has run before, how far its serials move on
 */
public record Genesis(
    String island,
    long epoch,
    List<Member> voters,
    Federation federation,
    List<PartyKey> keys,
    List<OwnZone> zones,
    List<ZonePattern> replicate,
    byte[] secret,
    long ticketsPerAddress,
    List<Command<?>> orders,
    int leap) {
  /** A new island that starts with no orders. */
  public Genesis(
      String island,
      long epoch,
      List<Member> voters,
      Federation federation,
      List<PartyKey> keys,
      List<OwnZone> zones,
      List<ZonePattern> replicate,
      byte[] secret,
      long ticketsPerAddress) {
    this(
        island,
        epoch,
        voters,
        federation,
        keys,
        zones,
        replicate,
        secret,
        ticketsPerAddress,
        List.of(),
        0);
  }

  /**
   * The epoch of a founding at this mission time. It is odd if only the operator's word says that
   * the island is new, so that every member learns that from the epoch.
   */
  public static long epochAt(long time, boolean mayHaveRun) {
    return isOdd(time) == mayHaveRun ? time : time - 1;
  }

  private static boolean isOdd(long epoch) {
    return (epoch & 1) != 0;
  }

  /** A zone that the island is the origin of, with its file's base if that names one. */
  public record OwnZone(Zone built, long staleAfterMs, @Nullable Base base) {
    public OwnZone(Zone built, long staleAfterMs) {
      this(built, staleAfterMs, null);
    }
  }

  /**
   * Writes a node's first checkpoint, and returns its folder.
   *
   * @param seededWith every island of a lab whose replicas start current, all with this epoch; or
   *     none
   */
  public Path found(Disk disk, Curves curves, List<Genesis> seededWith) {
    checkZones();
    return Founding.found(
        disk,
        voters,
        (store, folder) -> {
          Island made = Offline.island(island, store, curves, epoch);
          made.state().found(epoch, epoch);
          made.directory().found(new Excerpts(federation).of(island, replicate), keys);
          made.tickets().found(secret, ticketsPerAddress);
          if (leap != 0) {
            zones.forEach(
                zone ->
                    Admission.checkUnsigned(
                        zone.built(),
                        "form the island without it, sign it with a serial above any that was served, and use `zone add --keep-serial`"));
          }
          zones.forEach(
              zone ->
                  made.ledger()
                      .create(
                          leap == 0
                              ? zone.built()
                              : RestoredZones.withSerial(
                                  zone.built(), RestoredZones.serial(zone.built()) + leap),
                          new ZoneInfo(island, zone.staleAfterMs(), ZoneInfo.WITH_ORIGIN),
                          epoch));
          if (leap != 0) {
            made.suffixes().pause();
            made.directory().restored();
          }
          if (seededWith.isEmpty()) {
            made.feeds().found(replicate);
          } else {
            seed(made.feeds(), seededWith);
          }
          if (leap != 0 || isOdd(epoch)) {
            // No clock can tell the recorded bundles of an earlier life from new ones.
            made.transport().restored();
          }
          if (leap != 0) {
            made.feeds().restored();
            made.feeds().rebuilt(leap);
            made.tickets().restored();
            new Leaps(made.state(), made.ledger()).rebuilt(leap);
          } else {
            Zones founded = made.state().zones().snapshot();
            LastUpdates files = new LastUpdates(store);
            zones.forEach(
                zone -> files.added(requireNonNull(founded.get(zone.built().apex())), zone.base()));
          }
          orders.forEach(made.state()::applyAtFounding);
          made.state().finishEntry();
          made.state().checkpoint(folder).run();
          return digest(made.state().zones().snapshot());
        });
  }

  private void checkZones() {
    ZoneLimit.STATED.require(zones.size());
    Set<Name> seen = new HashSet<>();
    for (OwnZone zone : zones) {
      Name apex = zone.built().apex();
      if (!seen.add(apex)) {
        throw new Refusal(Refusal.Reason.INVALID, island + " has the zone " + apex + " twice");
      }
      federation.requireOrigin(apex, island);
    }
  }

  private static void seed(Feeds feeds, List<Genesis> islands) {
    Map<String, List<ZonePattern>> patterns = new TreeMap<>();
    List<SeedZone> all = new ArrayList<>();
    Map<String, Genesis> byName = new TreeMap<>();
    for (Genesis each : islands) {
      patterns.put(each.island, each.replicate);
      byName.put(each.island, each);
      each.zones.forEach(
          zone ->
              all.add(
                  new SeedZone(
                      each.island, zone.built().apex(), zone.staleAfterMs(), zone::built)));
    }
    feeds.seed(
        patterns,
        all,
        origin -> requireNonNull(byName.get(origin)).federation,
        origin -> requireNonNull(byName.get(origin)).keyring());
  }

  private Keyring keyring() {
    return new Keyring(
        island, keys, Map.of(island, requireNonNull(federation.party(island)).keys()));
  }

  private byte[] digest(Zones founded) {
    ByteWriter input =
        new ByteWriter()
            .text(island)
            .u64(epoch)
            .sized(Cbor.encode(federation))
            .sized(secret)
            .u64(ticketsPerAddress)
            .u8(ReplicatedMachine.NEWEST_FORMAT);
    if (leap != 0) {
      input.u32(leap);
    }
    keys.forEach(key -> input.text(key.privateText()));
    orders.forEach(order -> input.sized(Cbor.encode(order)));
    replicate.forEach(pattern -> input.text(pattern.toString()));
    zones.forEach(
        zone ->
            input
                .sized(requireNonNull(founded.get(zone.built().apex())).head().chain())
                .u64(zone.staleAfterMs()));
    zones.stream()
        .filter(zone -> zone.base() != null)
        .forEach(zone -> input.text(zone.built().apex() + " " + zone.base()));
    return Sha256.of(input.toBytes());
  }
}
