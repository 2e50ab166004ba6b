package interisland.cluster.raft;

import interisland.base.health.Alarms.Alarm;
import interisland.cluster.raft.ClusterStatus.Condition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the nodes of an island say to each other. Any message may be lost, repeated or late. */
sealed interface PeerMessage {
  /** One of MicroRaft's messages, in {@link RaftCodec}'s form. */
  record Raft(byte[] bytes) implements PeerMessage {}

  /** Asks the leader to append an encoded operation. */
  record Forward(byte[] operation) implements PeerMessage {}

  /**
   * Sent to every peer twice a second.
   *
   * @param yours the latest incarnation of the receiver that the sender knows
   * @param reads the highest format that the sender reads. It and the sender's alarms come last,
   *     where a version that reads only format 1 neither writes nor looks for them
   * @param leaving whether the sender waits to leave the log and be refilled. Versions before 0.4
   *     neither write nor look for it
   * @param doubt from format 4, while the sender is in a dispute
   */
  record Hello(
      Condition condition,
      boolean leading,
      boolean diskNearlyFull,
      long committed,
      List<Member> voters,
      Incarnation yours,
      int reads,
      List<Alarm> alarms,
      boolean leaving,
      @Nullable Doubt doubt)
      implements PeerMessage {}

  /** The parts in which a node has seen members differ, and a slice that shows it. */
  record Doubt(Set<String> parts, Operation.Compare slice) {}

  /** The leader's log no longer reaches back to the receiver's: it starts after {@code base}. */
  record Behind(long base) implements PeerMessage {}

  /** From format 4: the leader hears a majority, but not the receiver. Sent with each heartbeat. */
  record Unheard() implements PeerMessage {}

  /** Format 1 only, and not answered. */
  record Replaying(long applied) implements PeerMessage {}

  /**
   * A returning node asks the leader for {@link Effects}. If {@code mayFetch}, the answer may be a
   * {@link Shortcut}.
   */
  record WantEffects(long after, boolean mayFetch) implements PeerMessage {}

  record EffectFrames(long after, byte[] frames) implements PeerMessage {}

  /** Fetching the leader's checkpoint would be quicker than redoing the effects up to it. */
  record Shortcut(long checkpoint) implements PeerMessage {}

  /** Asks for a checkpoint; if {@code fresh}, one past an entry committed after this request. */
  record Fetch(long transfer, boolean fresh) implements PeerMessage {}

  record Offer(long transfer, Manifest manifest) implements PeerMessage {}

  record Read(long transfer, int file, long offset) implements PeerMessage {}

  record Chunk(Read of, byte[] bytes) implements PeerMessage {}

  /** What was sent does not match its manifest. */
  record Unsound(long transfer) implements PeerMessage {}

  /** Asks the leader to add or remove a member, if the voters are still these. */
  record Change(long request, List<Member> voters, Member member, boolean add)
      implements PeerMessage {}

  record ChangeRefused(long request, String reason) implements PeerMessage {}

  /** From format 4: asks the leader whether a replacement is noted, and perhaps to note it. */
  record AskNoted(long request, Operation.Replacing order, boolean begins) implements PeerMessage {}

  record Noted(long request, boolean found) implements PeerMessage {}

  /** The leader asks who is running, before it changes the members. */
  record RollCall(long nonce) implements PeerMessage {}

  record Present(long nonce) implements PeerMessage {}

  /**
   * From format 4: asks to be told once the receiver has applied a position; see {@link Witnesses}.
   */
  record AskApplied(long position) implements PeerMessage {}

  record HasApplied(long position, long lastSkipped) implements PeerMessage {}

  /**
   * How far the sender has got with a {@link SwitchTrial}, or with the {@link Switch} itself. It
   * goes only to members that have said that they read the {@link Successor}'s format.
   *
   * @param digest of the whole state at that position; empty if there is none yet
   * @param failure what went wrong, or nothing
   */
  record Progress(boolean trial, long position, Step step, Map<String, Long> digest, String failure)
      implements PeerMessage {
    enum Step {
      WORKING,
      CONVERTED,
      FAILED
    }

    /** By their codes in a message. */
    static final List<Step> STEPS = List.of(Step.WORKING, Step.CONVERTED, Step.FAILED);

    static Progress failed(boolean trial, long position, String failure) {
      return new Progress(trial, position, Step.FAILED, Map.of(), failure);
    }
  }

  /**
   * The sender's {@link StateDigest#parts} at an {@link Operation.Compare}.
   *
   * @param copied the parts that are no second opinion; see {@link Provenance}. Before format 4,
   *     only the zones can be among them
   */
  record Digest(long position, Set<String> copied, Map<String, Long> parts)
      implements PeerMessage {}
}
