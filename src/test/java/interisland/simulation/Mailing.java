package interisland.simulation;

import interisland.dns.Name;
import interisland.external.resolver.OutsideCommand;
import interisland.replication.partial.PinnedNames;
import interisland.replication.partial.wire.Related;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Hosts ask for the top of an SPF tree that is far too large and keeps changing, and may be sent no
 * more of it than their allowance. Once the faults are over they ask for a small mail domain, whose
 * every name must come with the first. Operators pin another, which no host asks for, and which
 * must be held in the end.
 */
final class Mailing implements Story {
  private static final int TREE = 150;
  private static final List<String> JOB =
      List.of("mx", "_25._tcp.mx", "_dmarc.corp", "_outer", "_inner");

  private static final List<String> PINNED = List.of("sos", "pager");

  private final SideZones zones;
  private final Requests requests;
  private final boolean rationed;
  private final Site home;
  private final Name apex;
  private final Map<Site, Set<Name>> everHeld = new HashMap<>();
  private final Set<Site> onceWhole = new HashSet<>();
  private boolean judged;

  Mailing(SideZones zones, Requests requests, boolean rationed) {
    this.zones = zones;
    this.requests = requests;
    this.rationed = rationed;
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("mail", home);
    zones.world.outside.repeat(200, this::count);
  }

  @Override
  public void order() {
    if (hasZone()) {
      String edit = policy("_" + (1 + zones.random.nextInt(8)), anyNode(), anyNode());
      zones.write(home, apex, RecordText.parse(edit), () -> {});
      Site site = zones.pick(zones.world.sites());
      var pin = new OutsideCommand.Preload(List.of(name("sos")), true);
      zones.desk(site).ifPresent(machine -> zones.order(machine, pin, () -> {}));
    }
  }

  @Override
  public void use() {
    zones.askAnywhere(name("_1"));
  }

  @Override
  public Optional<String> owed() {
    if (!hasZone()) {
      return Optional.of(home.name() + " lacks " + apex);
    }
    Optional<String> owed = zones.owedEverywhere(home, apex, name("corp"));
    if (owed.isEmpty() && !judged && !rationed && !zones.hasRestored()) {
      judged = true; // names that no host reads may expire later
      for (Site site : zones.world.sites()) {
        for (String label : JOB) {
          zones.referee.require(
              SideZones.lookUp(site.voters().getFirst(), name(label)).status()
                  != Answer.Status.MISS,
              Invariant.JOB_TAKES_ONE_TRIP,
              () -> site.name() + " has " + name("corp") + " without " + name(label));
        }
      }
    }
    return owed.or(this::owedToPins);
  }

  /** A restore may have undone the order, so the island's own list counts. */
  private Optional<String> owedToPins() {
    for (Site site : zones.world.sites()) {
      Machine machine = site.voters().getFirst();
      for (String label : PINNED) {
        if (SideZones.lookUp(machine, name(label)).status() == Answer.Status.MISS
            && hasPin(machine)) {
          return Optional.of(Invariant.PIN_STAYS + ": " + machine + " lacks " + name(label));
        }
      }
    }
    return Optional.empty();
  }

  /** Another story may have pinned other names. */
  private boolean hasPin(Machine machine) {
    return !PinnedNames.read(machine.gateway().island().partials(), apex, apex).names().isEmpty();
  }

  private boolean hasZone() {
    if (zones.own(home, apex).isPresent()) {
      return true;
    }
    List<String> records = new ArrayList<>();
    records.add(name("corp") + " 300 IN MX 10 " + name("mx"));
    records.add(name("sos") + " 300 IN SRV 0 0 1 " + name("pager"));
    records.add(policy("corp", "_outer"));
    records.add(policy("_outer", "_inner"));
    for (int node = 1; node < TREE; node++) {
      records.add(policy("_" + node, "_" + 2 * node, "_" + (2 * node + 1)));
    }
    return zones.require(home, apex, 1, records.toArray(String[]::new));
  }

  private void count() {
    List<Requests.Sent> sent = requests.sentFor(apex);
    for (Site site : zones.world.sites()) {
      Set<Name> held = everHeld.computeIfAbsent(site, _ -> new HashSet<>());
      for (Machine machine : site.machines()) {
        Zone zone =
            machine.isUp() ? machine.gateway().island().state().view().zones().get(apex) : null;
        if (zone != null && !zone.whole()) {
          zone.names().forEach(held::add);
        } else if (zone != null) {
          onceWhole.add(site);
        }
      }
      requireBounded(site, held, sent);
    }
  }

  /**
   * A request brings an allowance of names to its island, and to the hub that it is sent to. One
   * that only asks again for a held name brings none.
   */
  private void requireBounded(Site site, Set<Name> held, List<Requests.Sent> sent) {
    Set<Name> unasked = new HashSet<>(held);
    // An island that gives up a whole copy keeps what its pin needs, before any request leaves.
    long allowed = onceWhole.contains(site) ? PINNED.size() : 0;
    for (Requests.Sent each : sent) {
      boolean own = each.from().equals(site.name());
      if (own) {
        unasked.remove(each.name());
      }
      if (!own && each.to().equals(site.name())) {
        allowed++;
      }
      if ((own || each.to().equals(site.name())) && !each.turn().equals(Turn.LAST)) {
        allowed += Related.DEFAULT_ALLOWANCE;
      }
    }
    long most = allowed;
    zones.referee.require(
        unasked.size() <= most,
        Invariant.RELATED_IS_BOUNDED,
        () -> site.name() + " was sent " + unasked.size() + " names unasked, and allowed " + most);
  }

  private String anyNode() {
    return "_" + (1 + zones.random.nextInt(2 * TREE));
  }

  private String policy(String owner, String... includes) {
    List<String> terms = Stream.of(includes).map(label -> " include:" + name(label)).toList();
    return name(owner) + " 300 IN TXT \"v=spf1" + String.join("", terms) + "\"";
  }

  private Name name(String labels) {
    return Workload.below(labels, apex);
  }
}
