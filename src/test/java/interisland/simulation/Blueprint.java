package interisland.simulation;

import interisland.cluster.folder.CheckpointPolicy;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.node.gateway.Genesis.OwnZone;
import java.util.ArrayList;
import java.util.List;

/** What a {@link World} is built from. Times are mission milliseconds from its start. */
public final class Blueprint {
  /**
   * One island.
   *
   * @param repeating whether a ground station repeats each datagram to all of its gateways
   */
  public record Island(
      String name,
      int nodes,
      List<Name> suffixes,
      List<OwnZone> zones,
      List<ZonePattern> replicate,
      boolean repeating) {}

  /** When a contact is open. No repeat starts at or after {@code until}. */
  public record Hours(long start, long end, long every, long until) {
    public static final Hours ALWAYS =
        new Hours(0, 10_000 * World.DAY, 10_000 * World.DAY, Contact.FOR_EVER);
  }

  final List<Island> islands = new ArrayList<>();
  final List<String> relays = new ArrayList<>();
  final List<String> agents = new ArrayList<>();
  final List<NoisyContact> contacts = new ArrayList<>();
  double speed = 1;
  boolean seeded = true;
  CheckpointPolicy checkpoints = CheckpointPolicy.DEFAULT;

  public Blueprint island(Island island) {
    islands.add(island);
    return this;
  }

  public Blueprint relay(String name) {
    relays.add(name);
    return this;
  }

  /** Another implementation's node, which passes each bundle straight to its destination. */
  public Blueprint agent(String name) {
    agents.add(name);
    return this;
  }

  /** Adds a contact each way. */
  public Blueprint link(
      String one, String other, Hours hours, long bitsPerSecond, long delayMs, Noise noise) {
    return oneWay(one, other, hours, bitsPerSecond, delayMs, noise)
        .oneWay(other, one, hours, bitsPerSecond, delayMs, noise);
  }

  public Blueprint oneWay(
      String from, String to, Hours hours, long bitsPerSecond, long delayMs, Noise noise) {
    long zero = World.START;
    contacts.add(
        new NoisyContact(
            new Contact(
                from,
                to,
                zero + hours.start,
                zero + hours.end,
                hours.every,
                bitsPerSecond,
                delayMs,
                delayMs,
                hours.until == Contact.FOR_EVER ? hours.until : zero + hours.until),
            noise));
    return this;
  }

  /** Gives the link that was added last a cap of so many bytes a day, each way. */
  public Blueprint capped(long bytesPerDay) {
    contacts
        .subList(contacts.size() - 2, contacts.size())
        .replaceAll(each -> new NoisyContact(each.contact().capped(bytesPerDay), each.noise()));
    return this;
  }

  /** Names the link that was added last, which is one of several between its ends. */
  public Blueprint via(String name, boolean backup) {
    Channel channel = new Channel(name, backup, null);
    contacts
        .subList(contacts.size() - 2, contacts.size())
        .replaceAll(each -> new NoisyContact(each.contact().on(channel), each.noise()));
    return this;
  }

  /** Mission seconds for each second of the nodes' own timers. */
  public Blueprint speed(double missionSecondsPerSecond) {
    speed = missionSecondsPerSecond;
    return this;
  }

  /** Whether replicas start current, or fill over the link. */
  public Blueprint seeded(boolean value) {
    seeded = value;
    return this;
  }

  public Blueprint checkpoints(CheckpointPolicy policy) {
    checkpoints = policy;
    return this;
  }
}
