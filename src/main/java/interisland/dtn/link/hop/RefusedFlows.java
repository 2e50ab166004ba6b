package interisland.dtn.link.hop;

import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.Frame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What a party has turned away of one neighbour's packets for lack of room, and still would. */
final class RefusedFlows {
  /** So many fit in a frame. The neighbour sends the others again whenever they are overdue. */
  private static final int MOST = 200;

  /** A neighbour that goes on sending has missed the word, or has yet to get it. */
  private static final long REPEAT_MS = 1000;

  private final Set<Flow> flows = new LinkedHashSet<>();
  private final Predicate<Flow> taken;
  private long toldAt;

  RefusedFlows(Predicate<Flow> taken) {
    this.taken = taken;
  }

  /** Returns whether the neighbour is to be told now. */
  boolean add(Flow flow, long now) {
    return (flows.size() < MOST && flows.add(flow)) || Math.abs(now - toldAt) >= REPEAT_MS;
  }

  /** The answer to a probe. */
  Frame tell(long now) {
    toldAt = now;
    flows.removeIf(taken);
    return flows.isEmpty() ? new Frame.Probe(true) : new Frame.NoRoom(List.copyOf(flows));
  }
}
