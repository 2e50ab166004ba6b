package interisland.dtn.link.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import java.util.Comparator;

/**
 * One queue of packets in custody. Its packets are numbered in order of arrival.
 *
 * @param previous the custodian that they came from, this party for its own, the destination for
 *     those that must go straight there, or nothing for those that must keep to the plan
 * @param shared whether it holds {@link MulticastPacket}s for several islands. Its destination is
 *     then their next custodian.
 */
public record CustodyQueue(
    int priority,
    String destination,
    String previous,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean shared)
    implements Comparable<CustodyQueue> {
  private static final Comparator<CustodyQueue> ORDER =
      Comparator.comparingInt(CustodyQueue::priority)
          .thenComparing(CustodyQueue::destination)
          .thenComparing(CustodyQueue::previous)
          .thenComparing(CustodyQueue::shared);

  public CustodyQueue(int priority, String destination, String previous) {
    this(priority, destination, previous, false);
  }

  /** A queue that takes the plan's way, though that is silent. */
  static CustodyQueue planned(int priority, String destination) {
    return new CustodyQueue(priority, destination, "");
  }

  public static CustodyQueue shared(int priority, String custodian, String previous) {
    return new CustodyQueue(priority, custodian, previous, true);
  }

  /** A queue that waits for the contact with its destination, though a detour may look sooner. */
  static CustodyQueue straight(int priority, String destination) {
    return new CustodyQueue(priority, destination, destination);
  }

  /**
   * The queue for notices that a neighbour needs only if it cannot answer. It goes first while that
   * is silent, and otherwise last.
   */
  public static CustodyQueue reminders(String neighbour) {
    return straight(Packet.LOWEST_PRIORITY, neighbour);
  }

  /** What this queue's packets are, for an operator. */
  public String contents() {
    return switch (priority) {
      case Packet.ACK_PRIORITY, Packet.ROUTINE_PRIORITY -> "acknowledgements";
      case Packet.NOTICE_PRIORITY, Packet.LOWEST_PRIORITY -> "news of the directory";
      case Packet.REPLY_PRIORITY -> "replies";
      case Packet.BULK_PRIORITY -> "changes";
      default -> priority < Packet.REPLY_PRIORITY ? "requests" : "copies of zones";
    };
  }

  @Override
  public int compareTo(CustodyQueue other) {
    return ORDER.compare(this, other);
  }
}
