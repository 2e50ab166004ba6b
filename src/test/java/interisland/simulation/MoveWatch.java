package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.View;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.ticket.TicketReader;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/**
 * Judges what islands show of a zone that {@linkplain Move moves}. Once an island has answered a
 * name of it, it denies and refuses none, and what it holds is as the origin had it.
 */
final class MoveWatch {
  private record Version(String origin, long epoch, long sequence) {
    static Version of(Zone zone) {
      return new Version(zone.info().origin(), zone.head().epoch(), zone.head().sequence());
    }
  }

  private record Slip(Site site, String id, Name name) {}

  private final SideZones zones;
  private final Name apex;
  private final Name www;
  private final Name wildcard;
  private final Map<Version, List<Rr>> wildcards = new HashMap<>();

  /** The first position of its log at which each island was seen to answer. */
  private final Map<Site, Long> answeredAt = new HashMap<>();

  private final Map<Machine, Version> compared = new HashMap<>();
  private final List<Slip> tickets = new ArrayList<>();
  private boolean mayHaveEnded;

  MoveWatch(SideZones zones, Name apex, Name www, Name wildcard) {
    this.zones = zones;
    this.apex = apex;
    this.www = www;
    this.wildcard = wildcard;
    zones.world.outside.repeat(
        20, () -> zones.world.machines().filter(Machine::isUp).forEach(this::look));
  }

  /** The zone has been hidden, so other islands may rightly deny it. */
  void mayHaveEnded() {
    mayHaveEnded = true;
  }

  /** A restore may take the zone, or an order, back with it. */
  private boolean mustExist() {
    return !mayHaveEnded && !zones.hasRestored();
  }

  private void look(Machine machine) {
    View view = machine.gateway().island().state().view();
    Status status = SideZones.lookUp(machine, www).status();
    if (status == Status.OK) {
      answeredAt.merge(machine.site, view.position(), Math::min);
    }
    zones.referee.require(
        status == Status.OK || status == Status.MISS || !mustKnow(machine),
        Invariant.MOVING_ZONE_IS_NOT_DENIED,
        () -> machine + " answers " + www + " with " + status);
    Zone zone = view.zones().get(apex);
    if (zone != null && view.position() == machine.gateway().island().state().position()) {
      requireHolder(machine, zone);
    }
    if (zone != null && zone.info().origin().equals(machine.site.name())) {
      wildcards.put(Version.of(zone), zone.at(wildcard));
    } else if (zone != null && !zone.whole() && zone.soa() != null && !zone.info().withheld()) {
      compare(machine, zone);
    }
  }

  /** Whatever was restored, an island shows only the zone of the holder that it knows of. */
  private void requireHolder(Machine machine, Zone zone) {
    String holder = machine.gateway().island().directory().federation().holder(apex);
    zones.referee.require(
        zone.info().withheld() || zone.info().origin().equals(holder),
        Invariant.ONLY_THE_HOLDER_SPEAKS,
        () ->
            machine + " shows the zone of " + zone.info().origin() + ", which is " + holder + "'s");
  }

  private boolean mustKnow(Machine machine) {
    long position = machine.gateway().island().state().view().position();
    return mustExist() && position >= answeredAt.getOrDefault(machine.site, Long.MAX_VALUE);
  }

  private void compare(Machine machine, Zone zone) {
    Version version = Version.of(zone);
    List<Rr> source = wildcards.get(version);
    if (source == null || version.equals(compared.put(machine, version))) {
      return;
    }
    for (Name name : zone.names()) {
      List<Rr> right =
          Stream.concat(
                  source.stream().map(each -> new Rr(name, each.type(), each.ttl(), each.data())),
                  Stream.of(Verdict.fromWildcard(name, apex.length())))
              .toList();
      zones.referee.require(
          name.equals(www)
              || name.isWithin(Move.savedNames(apex))
              || name.equals(apex)
              || requireNonNull(zone.verdict(name)).records().equals(right),
          Invariant.P1_ONE_COMPLETE_SERIAL,
          () -> machine + " has " + zone.verdict(name) + " in " + version + ", not " + right);
    }
  }

  /** A host of any island looks the name up, and keeps its ticket. */
  void ask(Name name) {
    Machine machine = zones.desk(zones.pick(zones.world.sites())).orElse(null);
    if (machine == null) {
      return;
    }
    boolean known = mustKnow(machine);
    zones.ask(
        machine,
        name,
        answer -> {
          if (known && answer.status() == Status.MISS) {
            zones.referee.expect(
                machine,
                machine.gateway().desk().issue(SideZones.HOST, name, Type.A, true),
                issued -> tickets.add(new Slip(machine.site, issued.id(), name)));
          }
        });
  }

  /** Reads the tickets that are left, and says which is not answered yet. */
  Optional<String> owed() {
    collect();
    return tickets.stream()
        .filter(_ -> mustExist())
        .findFirst()
        .map(ticket -> ticket + " is never answered");
  }

  /** Reads the tickets that are left, and forgets those that are answered. */
  void collect() {
    if (!mustExist()) {
      return;
    }
    for (Slip ticket : List.copyOf(tickets)) {
      Machine machine = ticket.site.voters().getFirst();
      zones.referee.expect(
          machine,
          machine.gateway().counter().ticket(ticket.id),
          read -> judge(ticket, read.slips().getFirst()));
    }
  }

  private void judge(Slip ticket, TicketReader.Slip read) {
    zones.referee.require(
        !read.homeless(),
        Invariant.MOVING_ZONE_IS_NOT_DENIED,
        () -> ticket.site.name() + " refuses the ticket for " + ticket.name);
    if (read.seq() != 0) {
      tickets.remove(ticket);
    }
  }
}
