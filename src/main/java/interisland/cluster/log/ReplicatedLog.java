package interisland.cluster.log;

import interisland.base.store.DiskRoom;
import interisland.base.store.Keyspace;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * An island's log, as any of its nodes uses it. Any thread may call; futures end on the state loop.
 */
public interface ReplicatedLog {
  /** A node's part in its island. */
  enum Role {
    LEADER,
    FOLLOWER,
    CATCHING_UP
  }

  /**
   * Commits a command of any size and gives the result of applying it on this node. One node's
   * commands apply in the order proposed, each at most once, across changes of leader. Failure with
   * the reason UNAVAILABLE leaves the outcome unknown; any other refusal changed nothing.
   */
  CompletableFuture<Object> propose(byte[] command);

  /** Ends once this node has applied all that was committed anywhere before the call. */
  CompletableFuture<Long> barrier();

  /**
   * Ends once a majority has applied an entry that this node has, or is applying. Until then it may
   * fail on the others and be skipped, so promise nothing by it. Only the state loop may call.
   */
  default CompletableFuture<Void> witnessed(long position) {
    return CompletableFuture.completedFuture(null);
  }

  Role role();

  /** This node's name among the members. */
  default String ownName() {
    return "";
  }

  /** Whether the newest voters that this node knows of have a member of that name. */
  default boolean isVoter(String name) {
    return true;
  }

  /** Sends the leader a note outside the log. It may be lost, repeated or late. */
  default void tellLeader(byte[] note) {}

  /** Takes the reader of followers' notes, which must not block. Call it before the log starts. */
  default void readNotesWith(BiConsumer<Member, byte[]> reader) {}

  /** Has that member take over, if this node leads and that one could at once. */
  default void passLeadTo(Member follower) {}

  /**
   * Whether some member, which may be this one, applies entries more slowly than they come. The log
   * does not wait for it, and a node that is far behind can serve little, so bulk work should.
   */
  default boolean isAnyTrailing() {
    return false;
  }

  /**
   * On the leader: whether a majority has applied nearly all that it has. The log does not wait for
   * that, and a node that is far behind can serve nothing, so long work should.
   */
  default boolean majorityKeepsUp() {
    return true;
  }

  /**
   * Whether members differ in these rows of the store, and nothing says who is right. No client may
   * be answered from them meanwhile.
   */
  default boolean isInDoubt(Keyspace rows) {
    return false;
  }

  /** How many slices of this node's state a majority has been found to share, since its start. */
  default long agreements() {
    return 0;
  }

  /** Whether this node takes no part in the log until its disk works again. */
  default boolean isStopped() {
    return false;
  }

  /** Whether this node or the leader is too short of disk to take on more from clients. */
  default boolean diskNearlyFull() {
    return diskRoom() != DiskRoom.AMPLE;
  }

  /** The least room on a disk that every write needs. */
  default DiskRoom diskRoom() {
    return DiskRoom.AMPLE;
  }

  /** How much more this node's disk takes before it is nearly full. */
  default long spareDiskBytes() {
    return Long.MAX_VALUE;
  }
}
