package interisland.node.gateway;

import interisland.cluster.fence.Fence;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Showable;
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
  public boolean confine(Showable showable) {
    return fence.confine(showable);
  }

  @Override
  public void strand() {
    fence.strand();
  }

  @Override
  public boolean answersKnock(String address, long number) {
    return fence.answersKnock(address, number);
  }

  @Override
  public boolean isAnyTrailing() {
    return fence.isAnyTrailing();
  }

  @Override
  public void excuse(List<Member> members) {
    fence.excuse(members);
  }

  @Override
  public boolean reachesAll() {
    return fence.reachesAll();
  }

  @Override
  public Optional<Floor> floorForPeer() {
    return fence.floorForPeer(state.epoch());
  }

  @Override
  public boolean lacksFloor() {
    return !fence.hasEntered();
  }

  @Override
  public void takeFloor(Floor floor) {
    fence.count(founding(floor.epoch()), floor);
  }

  @Override
  public void know(Member member, Incarnation folder) {
    fence.know(member, folder);
  }

  @Override
  public void loseFloor() {
    fence.loseFloor();
  }

  @Override
  public void regainFloor() {
    fence.regainFloor();
  }

  private String founding(long epoch) {
    return state.island() + " " + epoch;
  }
}
