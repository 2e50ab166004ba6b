package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.node.admin.LaterLoads;
import interisland.node.admin.ZoneHistory;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.origin.update.Transaction;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.ZoneDifference;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.Base;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator keeps a zone in files while hosts update it. Exports of any age, from any island and
 * any life of the origin, are edited and loaded, now and then by force. Their serials often jump,
 * and the operator sometimes makes room for that. No load that is not forced may undo an update, or
 * a load that is later than its base.
 */
final class Filing implements Story {
  private record File(List<Rr> records, @Nullable Base base) {}

  private final Trial trial;
  private final SideZones zones;
  private final Site home;
  private final Name apex;
  private final Name hosts;
  private final Name filed;
  private final List<File> files = new ArrayList<>();
  private final Set<Rr> touchedByForce = new HashSet<>();
  private int wanted;
  private boolean closed;

  Filing(Trial trial, SideZones zones, Site home) {
    this.trial = trial;
    this.zones = zones;
    this.home = home;
    apex = SideZones.name("filed", home);
    hosts = Workload.below("hosts", apex);
    filed = Workload.below("www", apex);
  }

  @Override
  public void order() {
    Machine desk = zones.desk(home).orElse(null);
    if (!zones.require(home, apex, 1) || desk == null) {
      return;
    }
    switch (zones.random.nextInt(8)) {
      case 0 -> zones.changeSubscription(apex);
      case 1 -> trial.operator.backUp(desk, () -> {});
      case 2 -> zones.own(home, apex).ifPresent(zone -> makeRoom(desk, zone));
      default -> load(desk, zones.random.nextInt(6) == 0);
    }
  }

  private void makeRoom(Machine desk, Zone zone) {
    wanted = serial(zone) + zones.random.nextInt(1_000_000_000);
    trial.operator.supersede(desk, List.of(new Jump(apex, wanted)));
  }

  @Override
  public void use() {
    switch (zones.random.nextInt(6)) {
      case 0 -> zones.write(home, apex, zones.newAddress(newHost()), () -> {});
      case 1 -> export(zones.pick(zones.world.sites()));
      case 2 -> export(home);
      default -> zones.desk(home).ifPresent(desk -> load(desk, false));
    }
  }

  private Name newHost() {
    return Workload.below("h" + zones.random.nextInt(8), hosts);
  }

  private void export(Site site) {
    zones
        .island(site)
        .ifPresent(
            island -> {
              Zone zone = island.state().view().zones().get(apex);
              if (zone != null && zone.whole()) {
                List<Rr> records = new ArrayList<>();
                zone.names().forEach(name -> records.addAll(zone.at(name)));
                Base base = Base.of(zone);
                files.add(new File(records, zones.random.nextInt(8) == 0 ? null : base));
              }
            });
  }

  /** The steps of `zone load`. */
  private void load(Machine desk, boolean forced) {
    var island = desk.gateway().island();
    Zone held = island.state().view().zones().get(apex);
    if (held == null || files.isEmpty()) {
      return;
    }
    File file = zones.random.nextBoolean() ? files.getLast() : zones.pick(files);
    Delta load = ZoneDifference.between(held, edited(file, held), _ -> {}).orElseThrow();
    try {
      if (!forced) {
        new LastUpdates(island.state().store())
            .of(held)
            .requireSeen(file.base, load.serial(), load, () -> false);
      }
      if (!forced && file.base != null) {
        LaterLoads.requireKept(
            new ZoneHistory(Supplier::get, island.ledger(), apex), held, file.base, load);
      }
    } catch (Refusal _) {
      return;
    }
    if (forced) {
      touchedByForce.addAll(load.adds());
      touchedByForce.addAll(load.deletes());
    }
    // What a forced load did to the hosts is no update, so a later load may reverse it.
    boolean undoes =
        load.deletes().stream()
            .anyMatch(
                record ->
                    (record.owner().isWithin(hosts) && !touchedByForce.contains(record))
                        || (file.base != null && !file.records.contains(record)));
    List<Rr> adds = Stream.concat(Stream.of(load.soa()), load.adds().stream()).toList();
    var change = new Transaction(apex, load.deletes(), adds, held.head().chain(), file.base);
    zones.referee.expect(
        desk,
        desk.gateway().updater().apply(List.of(change)),
        result ->
            zones.referee.require(
                forced || !undoes || result.refusal() != null,
                Invariant.LOAD_UNDOES_NO_UPDATE,
                () -> desk + " loaded a file with base " + file.base + " as " + load));
  }

  private Zone edited(File file, Zone held) {
    int serial =
        switch (zones.random.nextInt(8)) {
          case 0 -> Serials.isNewer(wanted, serial(held)) ? wanted : serial(held) + 1;
          case 1 -> serial(held) + zones.random.nextInt(1, 60_000_000);
          default -> serial(held) + 1;
        };
    ZoneBuilder builder = new ZoneBuilder(apex);
    builder.add(Serials.with(requireNonNull(held.soa()), serial));
    file.records.stream().filter(record -> !record.owner().equals(filed)).forEach(builder::add);
    builder.add(zones.newAddress(filed));
    return builder.finish();
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }

  @Override
  public Optional<String> owed() {
    if (!zones.require(home, apex, 1)) {
      return Optional.of(apex + " is never added");
    }
    if (!closed) {
      zones.write(home, apex, zones.newAddress(filed), () -> closed = true);
      return Optional.of(apex + " takes no update");
    }
    zones.rewindIfBarred(apex);
    return zones.owedEverywhere(home, apex, filed);
  }
}
