package interisland.dtn.link;

import interisland.base.store.DiskRoom;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import java.util.List;

/**
 * Which packets a party takes with so much room on its disk, at a gateway or a relay alike.
 *
 * <p>Of its own, it first refuses requests, which are new work. It then refuses replies, changes
 * and copies. Acknowledgements, subscriptions and notices go on coming in, since they free room.
 *
 * <p>Of others' packets, it takes those of which it holds few. So what can leave still passes
 * through, and the backlog for an absent island stays with its sender.
 */
record Admission(DiskRoom room, Topology topology, Custody custody) {
  /** About 5 MB of one flow. */
  private static final int FEW_WHEN_SHORT = 4096;

  private static final int FEW_WHEN_TIGHT = 32;

  private boolean takes(Flow flow) {
    // A packet for an unknown party is dropped, which takes no room.
    String destination = topology.name(flow.destination()).orElse("");
    return destination.equals(topology.self())
        ? room.isAtLeast(neededForOwn(flow.priority()))
        : holdsFew(destination, flow.priority());
  }

  /** The packet's flows for which there is no room. */
  List<Flow> refused(MulticastPacket packet, String neighbour, long now) {
    if (room == DiskRoom.AMPLE) {
      return List.of();
    }
    boolean shared = packet.addressees().size() > 1;
    return packet.addressees().stream()
        .map(each -> new Flow(each.number(), packet.label().priority()))
        .filter(flow -> !(shared ? takesShared(flow, neighbour, now) : takes(flow)))
        .toList();
  }

  /** Whether the flow is taken even in packets that it shares with others. */
  boolean takesShared(Flow flow, String neighbour, long now) {
    return takes(flow) && mayShare(flow.destination(), flow.priority(), neighbour, now);
  }

  /** What is for several islands is held under the name of its next custodian. */
  private boolean mayShare(long number, int priority, String neighbour, long now) {
    return topology
        .name(number)
        .filter(name -> !name.equals(topology.self()))
        .flatMap(name -> custody.sorter(topology, now).next(name, neighbour))
        .map(custodian -> holdsFew(custodian, priority))
        .orElse(true);
  }

  private static DiskRoom neededForOwn(int priority) {
    if (priority < Packet.REQUEST_PRIORITY) {
      return DiskRoom.NONE;
    }
    return priority == Packet.REQUEST_PRIORITY ? DiskRoom.AMPLE : DiskRoom.SHORT;
  }

  private boolean holdsFew(String destination, int priority) {
    return switch (room) {
      case AMPLE -> true;
      case SHORT -> custody.packetsFor(destination, priority) < FEW_WHEN_SHORT;
      case TIGHT -> custody.packetsFor(destination, priority) < FEW_WHEN_TIGHT;
      case NONE -> false;
    };
  }
}
