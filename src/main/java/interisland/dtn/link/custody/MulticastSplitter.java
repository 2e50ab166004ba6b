package interisland.dtn.link.custody;

import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Splits multicast packets where their addressees' ways part. It depends on nothing but its
 * components, so all gateways of an island sort alike.
 *
 * @param silent the neighbours that the custody knows to be silent
 */
public record MulticastSplitter(Topology topology, Set<String> silent, long time) {
  /**
   * A custodian knows only its own neighbours' silence. If the relay at the end of its detours is
   * dead, it would try one detour after another, so a packet this far travelled takes none.
   */
  private static final int WANDERING_HOPS = 12;

  /**
   * Custodians whose ways are all silent would hand a packet to and fro, so it then stops trying.
   */
  private static final int WEARY_HOPS = 20;

  /** A packet, and the queue that it belongs in. */
  public record Sorted(CustodyQueue lane, Packet packet) {}

  /** The custodian to which a packet would go next, unless it has to go back or to a silent one. */
  public Optional<String> next(String destination, String previous) {
    Set<String> avoid = silent;
    // Another party is never on the way to a leaf of ours.
    if (!previous.equals(topology.self())
        && (previous.equals(destination)
            || !topology.routes().plan().isSpur(topology.self(), destination))) {
      avoid = new HashSet<>(silent);
      avoid.add(previous);
    }
    return topology
        .routes()
        .route(topology.self(), destination, time, 0, avoid)
        .flatMap(topology::nextCustodian);
  }

  /**
   * Addressees with the same next custodian share a queue to it. Any other gets a packet in its own
   * queue, which is routed as it waits. One that is not in the federation is left out.
   *
   * @param hops how far the multicast packet had come when it arrived
   */
  public List<Sorted> sort(MulticastPacket multicastPacket, String previous, int hops) {
    return sort(multicastPacket, previous, hops, Set.of());
  }

  /** As that, but the addressees with these numbers share no queue. */
  List<Sorted> sort(MulticastPacket multicastPacket, String previous, int hops, Set<Long> apart) {
    int priority = multicastPacket.label().priority();
    boolean mayShare = multicastPacket.addressees().size() > 1 && hops < WANDERING_HOPS;
    Map<CustodyQueue, List<MulticastPacket.Addressee>> lanes = new TreeMap<>();
    for (MulticastPacket.Addressee addressee : multicastPacket.addressees()) {
      topology
          .name(addressee.number())
          .map(
              name ->
                  (mayShare && !apart.contains(addressee.number())
                          ? next(name, previous)
                          : Optional.<String>empty())
                      .map(custodian -> CustodyQueue.shared(priority, custodian, previous))
                      .orElseGet(() -> alone(priority, name, previous, hops)))
          .ifPresent(lane -> lanes.computeIfAbsent(lane, _ -> new ArrayList<>()).add(addressee));
    }
    List<Sorted> sorted = new ArrayList<>();
    lanes.forEach(
        (way, addressees) -> {
          String first = topology.name(addressees.getFirst().number()).orElseThrow();
          CustodyQueue lane = addressees.size() > 1 ? way : alone(priority, first, previous, hops);
          multicastPacket
              .only(addressees)
              .pack()
              .forEach(packet -> sorted.add(new Sorted(lane, packet)));
        });
    return sorted;
  }

  private CustodyQueue alone(int priority, String destination, String previous, int hops) {
    if (hops >= WANDERING_HOPS
        && topology.routes().plan().neighbours(topology.self()).contains(destination)) {
      return CustodyQueue.straight(priority, destination);
    }
    return hops >= WEARY_HOPS
        ? CustodyQueue.planned(priority, destination)
        : new CustodyQueue(priority, destination, previous);
  }
}
