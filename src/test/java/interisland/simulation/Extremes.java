package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.RandomRecords;
import interisland.dns.Rr;
import interisland.ticket.Question;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.xbill.DNS.Type;

/** Unusual input after a trial's faults: odd records, sizes near the limits, and a hot wildcard. */
final class Extremes {
  /** These change what other names answer, or sign the zone, which the model leaves to others. */
  private static final Set<Integer> STRUCTURAL =
      Set.of(Type.SOA, Type.NS, Type.CNAME, Type.DNAME, Type.DS, Type.RRSIG, Type.DNSKEY);

  private static final int PRIVATE_TYPE = 65280;
  private static final int LARGEST_DATA = 64_000;
  private static final int NAMES_UNDER_WILDCARD = 600;
  private static final int BURSTS = 3;
  private static final int CHANGES_A_BURST = 30;
  private static final long CHURN_MS = 300;
  private static final long PATIENCE_MS = 100_000;

  private final Trial trial;
  private final World world;
  private final Workload workload;
  private final RandomGenerator random;
  private final ZoneModel zone;

  Extremes(Trial trial) {
    this.trial = trial;
    world = trial.world;
    workload = trial.layout.workload;
    random = world.random;
    List<ZoneModel> all = trial.layout.model.zones;
    List<ZoneModel> nested = all.stream().filter(each -> parent(each).isPresent()).toList();
    zone = workload.pick(nested.isEmpty() || random.nextInt(4) == 0 ? all : nested);
  }

  /** Records of every type, a third of them cut short, each beside a change to an address. */
  void oddRecords() {
    converge();
    List<Name> owners = IntStream.range(0, 12).mapToObj(i -> name("t" + i)).toList();
    owners.forEach(this::askEverywhere);
    RandomRecords records = new RandomRecords(random);
    for (int i = 0; i < 60; i++) {
      Rr drawn = records.next(workload.pick(owners), Workload.TTL);
      int length = drawn.data().length;
      byte[] data =
          Arrays.copyOf(drawn.data(), random.nextInt(3) > 0 ? length : random.nextInt(length + 1));
      if (!STRUCTURAL.contains(drawn.type())) {
        Name host = workload.host(zone.apex);
        offer(
            List.of(
                new Rr(drawn.owner(), drawn.type(), Workload.TTL, data), blob(host, Type.A, 4)));
        askEverywhere(host);
        world.run(random.nextInt(100));
      }
    }
  }

  /** Names just under the limit of a verdict, and an apex that has two, asked for together. */
  void largeNames() {
    converge();
    offer(List.of(blob(name("large"), PRIVATE_TYPE, random.nextInt(25_000, LARGEST_DATA))));
    Cargo cargo = new Cargo(world);
    offerAtApex(zone, blobs(zone.apex, 8), cargo);
    parent(zone).ifPresent(parent -> offerAtApex(parent, delegation(), cargo));
    new Convergence(trial).await(() -> {}, cargo.leastMs());
    requireTaken(zone.apex);
    // Requests that closely follow another wait, and so share a message.
    for (Name asked : List.of(name("first"), name("large"), zone.apex)) {
      askEverywhere(asked);
      world.run(60);
    }
  }

  /** A wildcard changes faster than a link can carry every name under it, and a host misses. */
  void hotWildcard() {
    converge();
    churn();
    IntStream.range(0, NAMES_UNDER_WILDCARD).forEach(i -> askEverywhere(name("n" + i + ".hot")));
    converge();
    requireTaken(name("*.hot"));
    for (int i = 0; i < 10; i++) {
      churn();
    }
    askEverywhere(name("bystander"));
    long end = world.millis() + PATIENCE_MS;
    Supplier<String> busiest = world.space.meter();
    Optional<String> waiting;
    do {
      churn();
      world.sites().forEach(site -> trial.hosts(site).holders.collect(site.voters().getFirst()));
      waiting =
          world.sites().stream()
              .flatMap(site -> trial.hosts(site).holders.anyWaiting().stream())
              .findFirst();
    } while (waiting.isPresent() && world.millis() < end);
    if (waiting.isPresent()) {
      throw new Violation(
          Invariant.P6_TICKET_ANSWERED_ONCE,
          "a hot wildcard starves " + waiting.get() + busiest.get());
    }
  }

  /**
   * Bursts of changes that each fill several segments, and so go in series, while faults strike.
   * Their data is nearly all zeros, so any link can carry them.
   */
  void backlogs() {
    converge();
    for (int burst = 0; burst < BURSTS; burst++) {
      ZoneModel busy = workload.pick(trial.layout.model.zones);
      Machine machine = workload.pick(world.site(busy.origin).machines());
      for (int i = 0; i < CHANGES_A_BURST && machine.isUp(); i++) {
        Name owner = Workload.below("bulky" + i, busy.apex);
        byte[] data = Arrays.copyOf(blob(owner, PRIVATE_TYPE, 4).data(), LARGEST_DATA);
        trial.histories.offer(
            machine, busy, List.of(new Rr(owner, PRIVATE_TYPE, Workload.TTL, data)));
      }
      trial.load(700, true);
    }
    trial.faults.heal();
  }

  /** Were these sound records refused, the rest would test nothing. */
  private void requireTaken(Name owner) {
    if (zone.head().at(owner).stream().noneMatch(record -> record.type() == PRIVATE_TYPE)) {
      throw new Violation(Invariant.PROGRESS, zone.origin + " took no records for " + owner);
    }
  }

  private void churn() {
    offer(List.of(blob(name("*.hot"), PRIVATE_TYPE, 500)));
    world.run(CHURN_MS);
  }

  private Optional<ZoneModel> parent(ZoneModel child) {
    return trial.layout.model.zones.stream()
        .filter(each -> each.apex.equals(child.apex.parent()) && each.origin.equals(child.origin))
        .findFirst();
  }

  private List<Rr> delegation() {
    List<Rr> records = new ArrayList<>();
    records.add(new Rr(zone.apex, Type.NS, Workload.TTL, Name.of("ns.nowhere.").wire()));
    for (int count = random.nextInt(3) == 0 ? 1 : 8; count > 0; count--) {
      Rr digest = blob(zone.apex, Type.DS, LARGEST_DATA);
      Arrays.fill(digest.data(), 2, 4, (byte) 253); // a private algorithm, of any length
      records.add(digest);
    }
    return records;
  }

  private List<Rr> blobs(Name owner, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> blob(owner, PRIVATE_TYPE + i, LARGEST_DATA))
        .toList();
  }

  private Rr blob(Name owner, int type, int bytes) {
    byte[] data = new byte[bytes];
    random.nextBytes(data);
    return new Rr(owner, type, Workload.TTL, data);
  }

  private void offerAtApex(ZoneModel to, List<Rr> records, Cargo cargo) {
    cargo.add(to, zone.apex, records);
    offer(to, records);
  }

  private void offer(List<Rr> records) {
    offer(zone, records);
  }

  private void offer(ZoneModel to, List<Rr> records) {
    trial.histories.offer(workload.pick(world.site(to.origin).voters()), to, records);
  }

  private void askEverywhere(Name name) {
    for (Site site : world.sites()) {
      trial.hosts(site).ask(workload.pick(site.voters()), new Question(name, Type.A, false), 0);
    }
  }

  private void converge() {
    new Convergence(trial).await(() -> {});
  }

  private Name name(String labels) {
    return Workload.below(labels, zone.apex);
  }
}
