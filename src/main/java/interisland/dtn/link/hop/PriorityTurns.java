package interisland.dtn.link.hop;

import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.frame.Packet;
import java.util.List;

/**
 * Chooses the priority of a hop's next packet. Requests and replies may never end, so after a turn
 * of their own, each leaves half of its bytes to what waits behind it.
 */
final class PriorityTurns {
  private static final int PACKETS = 16;
  private static final List<Integer> YIELDING =
      List.of(Packet.REQUEST_PRIORITY, Packet.REPLY_PRIORITY);

  /** For each priority, its packets since it last had none waiting. */
  private final long[] runs = new long[Packet.LOWEST_PRIORITY + 1];

  /** For each priority, the bytes that it has sent past its turn, less those that it has left. */
  private final long[] owed = new long[Packet.LOWEST_PRIORITY + 1];

  /**
   * @param lanes in the order of their priorities, and not empty
   * @param below no priority from this one on is left a turn
   */
  int next(List<CustodyQueue> lanes, int below) {
    int chosen = lanes.getFirst().priority();
    for (CustodyQueue lane : lanes) {
      if (owed[chosen] <= 0 || lane.priority() >= below) {
        break;
      }
      chosen = lane.priority();
    }
    return chosen;
  }

  void sent(int priority, int bytes, List<CustodyQueue> lanes) {
    for (int each : YIELDING) {
      if (each == priority) {
        boolean owes = ++runs[each] >= PACKETS && lanes.getLast().priority() > each;
        owed[each] = owes ? Math.min(owed[each] + bytes, Packet.MAX_BYTES) : 0;
      } else if (lanes.stream().noneMatch(lane -> lane.priority() == each)) {
        if (each < priority) {
          end(each);
        }
      } else if (each < priority) {
        owed[each] -= bytes;
      }
    }
  }

  boolean hasHadTurn(int priority) {
    return runs[priority] >= PACKETS;
  }

  /** Nothing waits. */
  void idle() {
    YIELDING.forEach(this::end);
  }

  private void end(int priority) {
    runs[priority] = 0;
    owed[priority] = 0;
  }
}
