package interisland.consensus;

import interisland.consensus.ClusterStatus.Condition;
import interisland.health.Alarms.Alarm;
import java.util.List;

/** What the nodes of an island say to each other. Any message may be lost, repeated or late. */
sealed interface Message {
  /** One of MicroRaft's messages, in {@link RaftCodec}'s form. */
  record Raft(byte[] bytes) implements Message {}

  /** Asks the leader to append an encoded operation. */
  record Forward(byte[] operation) implements Message {}

  /**
   * Sent to every peer twice a second.
   *
   * @param yours the latest incarnation of the receiver that the sender knows
   * @param reads the highest format that the sender reads. It and the sender's alarms come last,
   *     where a version that reads only format 1 neither writes nor looks for them
   */
  record Hello(
      Condition condition,
      boolean leading,
      boolean diskNearlyFull,
      long committed,
      List<Member> voters,
      Incarnation yours,
      int reads,
      List<Alarm> alarms)
      implements Message {}

  /** The leader's log no longer reaches back to the receiver's: it starts after {@code base}. */
  record Behind(long base) implements Message {}

  /** Format 1 only, and not answered. */
  record Replaying(long applied) implements Message {}

  /**
   * A returning node asks the leader for {@link Effects}. If {@code mayFetch}, the answer may be a
   * {@link Shortcut}.
   */
  record WantEffects(long after, boolean mayFetch) implements Message {}

  record EffectFrames(long after, byte[] frames) implements Message {}

  /** Fetching the leader's checkpoint would be quicker than redoing the effects up to it. */
  record Shortcut(long checkpoint) implements Message {}

  /** Asks for a checkpoint; if {@code fresh}, one past an entry committed after this request. */
  record Fetch(long transfer, boolean fresh) implements Message {}

  record Offer(long transfer, Manifest manifest) implements Message {}

  record Read(long transfer, int file, long offset) implements Message {}

  record Chunk(Read of, byte[] bytes) implements Message {}

  /** What was sent does not match its manifest. */
  record Unsound(long transfer) implements Message {}

  /** Asks the leader to add or remove a member, if the voters are still these. */
  record Change(long request, List<Member> voters, Member member, boolean add) implements Message {}

  record ChangeRefused(long request, String reason) implements Message {}

  /** The leader asks who is running, before it changes the members. */
  record RollCall(long nonce) implements Message {}

  record Present(long nonce) implements Message {}
}
