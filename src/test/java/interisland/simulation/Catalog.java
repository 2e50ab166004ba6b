package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.external.xfr.RefreshFailure;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.xbill.DNS.Type;

/**
 * An island follows a primary's catalog. Two members come and go. The others leave only when the
 * catalog is emptied, and the island must keep them until that is confirmed. One may gain a name
 * and a type under a mistyped serial, which the island must then not deny.
 */
final class Catalog implements Story {
  private static final int LASTING = 5;

  /** Polls that a mended catalog is given. What is held after that is the sum of small removals. */
  private static final int PATIENCE = 20;

  private final SideZones zones;
  private final Servers servers;
  private final Site home;
  private final Name apex;
  private final List<Name> members;
  private final Set<Name> listed = new HashSet<>();
  private final Set<List<Object>> seen = new HashSet<>();

  /** Whether the operator confirms a catalog that is empty in the end, or has it filled again. */
  private final boolean meant;

  /** Whether the first member has an older serial at the primary, which lasts until the end. */
  private boolean mistyped;

  private boolean ending;
  private boolean emptied;
  private boolean confirmed;
  private int waited;
  private int serial;

  Catalog(SideZones zones, Servers servers) {
    this.zones = zones;
    this.servers = servers;
    meant = zones.random.nextBoolean();
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("catalog", home);
    members = IntStream.range(0, LASTING + 2).mapToObj(i -> SideZones.name("m" + i, home)).toList();
    members.forEach(this::edit);
    listed.addAll(members);
    publish();
    zones.world.outside.repeat(50, this::watch);
  }

  @Override
  public void order() {
    if (!isFollowed()) {
      return;
    }
    switch (zones.random.nextInt(4)) {
      case 0 -> zones.changeSubscription(zones.pick(members));
      case 1 -> emptied = !emptied;
      default -> {
        Name member = zones.pick(members.subList(LASTING, members.size()));
        var _ = listed.add(member) || listed.remove(member);
      }
    }
    publish();
    if (!mistyped && !ending && serial % 3 == 0) {
      mistyped = true;
      Rr added = RecordText.parse(addedByMistake() + " 300 IN A 192.0.2.1");
      Rr retyped = RecordText.parse(members.getFirst() + " 300 IN TXT added");
      serve(members.getFirst(), 0, List.of(added, retyped));
    }
  }

  private Name addedByMistake() {
    return Workload.below("added", members.getFirst());
  }

  private boolean isMistyped(Name member) {
    return mistyped && member.equals(members.getFirst());
  }

  @Override
  public void use() {
    if (zones.random.nextBoolean()) {
      Name member = zones.pick(members);
      zones.askAnywhere(isMistyped(member) ? addedByMistake() : www(member));
    } else {
      edit(zones.pick(members));
    }
  }

  @Override
  public Optional<String> owed() {
    ending = true;
    if (mistyped) {
      mistyped = false;
      edit(members.getFirst());
    }
    if (emptied && !meant) {
      emptied = false;
      publish();
    }
    if (home.leader().filter(Catalog::holdsRemoval).isPresent() && (meant || ++waited > PATIENCE)) {
      confirmed = true;
      zones.order(home, new UpstreamCommand.Rewind(List.of(new ZonePattern(apex))));
    }
    if (!isFollowed()) {
      return Optional.of(home.name() + " never follows " + apex);
    }
    return members.stream().map(this::owed).toList().stream().flatMap(Optional::stream).findFirst();
  }

  private static boolean holdsRemoval(Machine machine) {
    return machine.alarms().active().stream()
        .anyMatch(alarm -> alarm.kind().equals("catalog-removal-held"));
  }

  private Optional<String> owed(Name member) {
    if (emptied || !listed.contains(member)) {
      return zones.world.sites().stream()
          .flatMap(site -> site.voters().stream())
          .filter(machine -> machine.gateway().island().state().view().zones().get(member) != null)
          .findFirst()
          .map(machine -> machine + " never forgets " + member);
    }
    Rr soa = requireNonNull(servers.primary.get(member)).getFirst();
    if (zones.own(home, member).filter(zone -> soa.equals(zone.soa())).isEmpty()) {
      return Optional.of(home.name() + " never has " + member + " at " + Serials.of(soa));
    }
    return zones.owedEverywhere(home, member, www(member));
  }

  /** Gives the order if it is missing. */
  private boolean isFollowed() {
    boolean followed =
        zones.island(home).filter(island -> !island.upstream().sources().isEmpty()).isPresent();
    if (!followed) {
      zones.order(
          home,
          new UpstreamCommand.Follow(new Source(apex, Servers.PRIMARY, World.DAY, true, null)));
    }
    return followed;
  }

  /** A process never goes back in its log, so it must keep each lasting member that it has had. */
  private void watch() {
    for (Machine machine : home.machines().stream().filter(Machine::serves).toList()) {
      if (mistyped) {
        watchMistyped(machine);
      }
      for (Name member : members.subList(0, LASTING)) {
        List<Object> sighting = List.of(machine.life(), member);
        if (machine.gateway().island().state().view().zones().get(member) != null) {
          seen.add(sighting);
        } else {
          zones.referee.require(
              confirmed || !seen.contains(sighting),
              Invariant.NOTHING_IS_THROWN_AWAY,
              () -> machine + " has removed " + member + " with most of its catalog");
        }
      }
    }
  }

  private void watchMistyped(Machine machine) {
    var island = machine.gateway().island();
    Zones held = island.state().view().zones();
    boolean behind =
        island.upstream().sources().stream()
            .filter(source -> isMistyped(source.apex()))
            .map(source -> island.upstream().standing(source, held).trouble())
            .anyMatch(trouble -> trouble != null && trouble.kind() == RefreshFailure.Kind.BEHIND);
    zones.referee.require(
        !behind
            || (Lookup.answer(held, addedByMistake(), Type.A, 0).status() != Answer.Status.NXDOMAIN
                && Lookup.answer(held, members.getFirst(), Type.TXT, 0).status()
                    != Answer.Status.NODATA),
        Invariant.PRIMARYS_NAME_IS_NOT_DENIED,
        () -> machine + " denies " + addedByMistake() + " or a type above it under primary-behind");
  }

  private void publish() {
    List<Rr> records = new ArrayList<>();
    records.add(RecordText.parse("version." + apex + " 300 IN TXT \"2\""));
    for (Name member : emptied ? List.<Name>of() : members) {
      if (listed.contains(member)) {
        String entry = "e" + members.indexOf(member) + ".zones." + apex;
        records.add(RecordText.parse(entry + " 300 IN PTR " + member));
      }
    }
    serve(apex, ++serial, records);
  }

  private void edit(Name member) {
    List<Rr> records = List.of(zones.newAddress(www(member)));
    if (!isMistyped(member)) {
      serve(member, ++serial, records);
    }
  }

  private void serve(Name zone, int version, List<Rr> records) {
    List<Rr> all = new ArrayList<>();
    all.add(RecordText.parse(SideZones.soa(zone, version)));
    all.add(RecordText.parse(zone + " 300 IN NS ns.nowhere."));
    all.addAll(records);
    servers.primary.put(zone, all);
  }

  private static Name www(Name member) {
    return Workload.below("www", member);
  }
}
