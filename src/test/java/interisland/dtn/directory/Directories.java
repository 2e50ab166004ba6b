package interisland.dtn.directory;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Alarms;
import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.frame.Packet;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.zone.ZoneTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Islands that have only a directory, in simulated time. It begins with two authorities. */
final class Directories {
  static final List<String> AUTHORITIES = List.of("hq", "hq2");

  private record Island(LocalReplica replica, Directory directory, List<Consumer<Packet>> ears) {}

  /** What is sent to, from or through these is lost. */
  final Set<String> cutOff = new HashSet<>();

  /** For each island that has no link to an authority, the one that it is reached through. */
  final Map<String, String> behind = new TreeMap<>();

  /** What was done, for the message of a failure. */
  final List<String> story = new ArrayList<>();

  /** Whether a cap holds each island's notices back until they are hurried. */
  boolean rationed;

  private final Scheduler scheduler = new Scheduler();
  private final Map<String, Island> running = new TreeMap<>();
  private long skipped;
  private long packets;

  Directories() {
    List<Party> both = List.of(entry("hq", 1, "hq."), entry("hq2", 2, "hq2."));
    AUTHORITIES.forEach(name -> start(name, new Federation(both, link("hq", "hq2"))));
    settle();
  }

  static Party entry(String name, long number, String... suffixes) {
    return new Party(
        name,
        number,
        Party.Kind.ISLAND,
        Stream.of(suffixes).map(Name::of).toList(),
        List.of(CheapCurves.key(name).publicKey().text()),
        name.startsWith("hq"));
  }

  static List<Contact> link(String one, String other) {
    return List.of(contact(one, other), contact(other, one));
  }

  private static Contact contact(String from, String to) {
    return new Contact(
        from, to, Parties.START, Parties.START + 60_000, 60_000, 1_000_000, 1000, 1000);
  }

  Set<String> names() {
    return running.keySet();
  }

  Directory at(String name) {
    return island(name).directory;
  }

  LocalReplica replica(String name) {
    return island(name).replica;
  }

  Federation known(String name) {
    return at(name).federation();
  }

  List<Alarms.Alarm> alarms(String name) {
    return List.copyOf(replica(name).state.alarms().active());
  }

  void order(String at, DirectoryCommand order) {
    story.add(
        at
            + " "
            + (order instanceof DirectoryCommand.Remove
                ? order
                : order.getClass().getSimpleName()));
    replica(at).await(replica(at).state.propose(order));
  }

  void addParty(String at, Party entry) {
    order(
        at,
        new DirectoryCommand.Introduce(new Federation(List.of(entry), List.of()), false, false));
  }

  void addSite(String at, String name) {
    Party entry = entry(name, at(at).status().freeNumber(), name + ".fleet.");
    order(at, new DirectoryCommand.AddSite(entry, link(at, name), "192.0.2.1:4556"));
  }

  /** Adds a link to the plan, in place of the first party's others if so told. */
  void plan(String at, String party, String other, boolean alone) {
    List<Contact> plan = new ArrayList<>(known(at).contacts());
    plan.removeIf(each -> alone && (each.from().equals(party) || each.to().equals(party)));
    plan.addAll(link(party, other));
    story.add(party + " is linked to " + other);
    order(at, new DirectoryCommand.SetPlan(plan, false));
  }

  /** Founds an island on an empty disk. */
  void start(String name, Federation file) {
    stop(name);
    story.add(name + " is formed from " + (file.excerpt() == null ? "an export" : "an excerpt"));
    var replica = new LocalReplica(name, new ZoneTables(), scheduler, this::now);
    replica.state.found(now(), now());
    var directory = replica.state.add(new Directory(replica.state, CheapCurves.INSTANCE));
    var island = new Island(replica, directory, new ArrayList<>());
    List<Runnable> held = new ArrayList<>();
    directory.connect(
        new Notices() {
          @Override
          public void listen(Consumer<Packet> reader) {
            island.ears.add(reader);
          }

          @Override
          public void send(CustodyQueue lane, Packet packet) {
            held.add(() -> carry(name, lane.destination(), packet));
            if (!rationed) {
              hurry(lane.destination());
            }
          }

          @Override
          public void hurry(String party) {
            held.forEach(Runnable::run);
            held.clear();
          }

          @Override
          public boolean canReach(String party) {
            return true;
          }

          @Override
          public Set<String> silent() {
            return Set.of();
          }
        });
    replica.entry(() -> directory.found(file, List.of(CheapCurves.key(name))));
    running.put(name, island);
  }

  void stop(String name) {
    Island island = running.remove(name);
    if (island != null) {
      island.replica.kill();
    }
  }

  /** Lets every island do what is due, for so long. A notice takes 5 ms. */
  void run(long millis) {
    running.values().forEach(island -> island.directory.lead());
    scheduler.runFor(millis);
  }

  /** Runs until nothing is sent, with no time for anything to be repeated. */
  void settle() {
    story.add("all settle but " + cutOff);
    long limit = packets + 100_000;
    for (long before = -1; before != packets; run(20)) {
      before = packets;
      if (packets > limit) {
        throw new AssertionError("the links never fall quiet");
      }
    }
  }

  void passDays(int days) {
    skipped += Duration.ofDays(days).toMillis();
    settle();
  }

  private void carry(String from, String to, Packet packet) {
    packets++;
    Island reader = running.get(to);
    if (reader != null
        && !cutOff.contains(from)
        && !cutOff.contains(to)
        && !cutOff.contains(behind.get(from))
        && !cutOff.contains(behind.get(to))) {
      Runnable read = () -> reader.ears.forEach(ear -> ear.accept(packet));
      reader.replica.state.loop().schedule(5, () -> reader.replica.entry(read));
    }
  }

  private long now() {
    return Parties.START + skipped + scheduler.millis();
  }

  private Island island(String name) {
    return requireNonNull(running.get(name));
  }
}
