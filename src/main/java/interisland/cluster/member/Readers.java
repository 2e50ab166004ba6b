package interisland.cluster.member;

import interisland.cluster.log.Floor;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Showable;
import java.util.List;
import java.util.Optional;

/** What a node's log tells and asks the read fence. Calls come on the state loop unless noted. */
public interface Readers {
  /** For a log whose state is read without a fence. */
  Readers NONE = new Readers() {};

  /**
   * This node's state was found to be wrong, or its zones are in doubt, so its views through a
   * position must not be shown. Each call replaces the last.
   */
  default void withhold(long through) {}

  /**
   * Comes again and again while this node has applied all that it has, and the island goes on under
   * a leader whom it cannot hear or reach. It also comes while the island does not list this node.
   */
  default void strand() {}

  /** On any thread: whether some member is slower than the log, and would gain by a pause in it. */
  default boolean isAnyTrailing() {
    return false;
  }

  /** On the raft loop: these peers stand aside, so nothing need wait for them. */
  default void excuse(List<Member> members) {}

  /** On any thread: whether every other voter answers the fence's pings. */
  default boolean reachesAll() {
    return false;
  }

  /**
   * On any thread: whether a node that is to be added has answered the datagram of this random
   * number. If not, that is sent again.
   */
  default boolean answersKnock(String address, long number) {
    return true;
  }

  /**
   * On any thread: the floor of the newest view, for a peer that has started. Empty if that view is
   * in doubt.
   */
  default Optional<Floor> floorForPeer() {
    return Optional.empty();
  }

  /**
   * On any thread: from now on, show and help to show only these views. Returns false, and changes
   * nothing, if one past a new limit may have been shown already.
   */
  default boolean confine(Showable showable) {
    return true;
  }

  /**
   * On the raft loop: whether the fence has no floor yet. It may lack one after the log is joined.
   */
  default boolean lacksFloor() {
    return false;
  }

  /** On the raft loop, as the state loop is busy: a peer has given this node its first floor. */
  default void takeFloor(Floor floor) {}

  /** On the raft loop: a member, which may be this node, now counts only as this folder. */
  default void know(Member member, Incarnation folder) {}

  /** On the raft loop: this node's floor may be too low, so it must count in no round. */
  default void loseFloor() {}

  /** On the raft loop: the node has since read through the log, so its newest view is a floor. */
  default void regainFloor() {}
}
