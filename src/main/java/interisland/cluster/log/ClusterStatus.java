package interisland.cluster.log;

import com.fasterxml.jackson.annotation.JsonIgnore;
import interisland.base.health.Alarms.Alarm;
import interisland.base.store.DiskRoom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's knowledge of its cluster, at most half a second old.
 *
 * @param cluster the identity of the founding, in hexadecimal; empty if not yet known
 * @param format the format of the stored state
 * @param leader the leader's name, if known
 * @param committed the last position known to be committed
 * @param checkpoint the position of the newest durable checkpoint
 * @param peerAlarms the alarms of each peer that is heard, by its name
 * @param neededRoom the least room on a disk that every write needs: this node's, its leader's, or
 *     one without which there is no majority
 * @param spareBytes how much more this node's disk takes before it is nearly full
 */
public record ClusterStatus(
    String cluster,
    int format,
    Condition condition,
    int term,
    @Nullable String leader,
    long committed,
    long applied,
    long checkpoint,
    boolean diskNearlyFull,
    List<Member> voters,
    List<Peer> peers,
    @JsonIgnore Map<String, List<Alarm>> peerAlarms,
    @JsonIgnore DiskRoom neededRoom,
    @JsonIgnore long spareBytes) {
  /** The identity of the founding, or 0 if it is not yet known. */
  public long identity() {
    return cluster.isEmpty() ? 0 : Long.parseUnsignedLong(cluster, 16);
  }

  /** Whether a node counts in quorums. */
  public enum Condition {
    /** The node has not read its folder yet, or its disk has failed. */
    STOPPED,
    /** The node's folder is empty, old or damaged, and it waits for a fresh checkpoint. */
    RECOVERING,
    RUNNING
  }

  /**
   * Another node, as it last described itself.
   *
   * @param silentMs how long ago that was; -1 if never
   */
  public record Peer(
      Member member,
      boolean reachable,
      long silentMs,
      Condition condition,
      long committed,
      boolean diskNearlyFull) {}
}
