package interisland.node.gateway;

import interisland.cluster.fence.Fence;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Member;
import interisland.cluster.member.Readers;
import interisland.cluster.state.IslandState;
import java.util.List;
import java.util.Optional;

/** Joins a gateway's log to its read fence. */
record FencedReaders(Fence fence, IslandState state) implements Readers {
  /** See {@link Fence#join}. */
  void join() {
    fence.join(founding(state.epoch()));
  }

  @Override
  public void withhold(long through) {
    fence.withhold(through);
  }

  @Override
  public void strand() {
    fence.strand();
  }

  @Override
  public Optional<Floor> floorForPeer() {
    return fence.floorForPeer().stream().mapToObj(at -> new Floor(state.epoch(), at)).findAny();
  }

  @Override
  public void takeFloor(Floor floor, List<Member> voters) {
    fence.count(founding(floor.epoch()), floor.position(), voters);
  }

  private String founding(long epoch) {
    return state.island() + " " + epoch;
  }
}
