package interisland.cluster.message;

import interisland.base.codec.Compression;
import interisland.base.health.Alarms.Alarm;
import interisland.base.store.DiskRoom;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.log.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the nodes of an island say to each other. Any message may be lost, repeated or late. */
public sealed interface PeerMessage {
  /** One of MicroRaft's messages, in {@link RaftCodec}'s form. */
  record Raft(byte[] bytes) implements PeerMessage {}

  /** Asks the leader to append an encoded operation. */
  record Forward(byte[] operation) implements PeerMessage {}

  /** See {@link ReplicatedLog#tellLeader}. Only the sender's own program can read it. */
  record Note(byte[] bytes) implements PeerMessage {}

  /**
   * Sent to every peer twice a second.
   *
   * @param yours the latest incarnation of the receiver that the sender knows
   * @param leaving whether the sender waits to leave the log and be refilled
   * @param returning whether the sender wants no lead: it has yet to catch up after its start, is
   *     about to stop, or is slower than its peers
   * @param doubt while the sender is in a dispute
   */
  record Hello(
      Condition condition,
      boolean leading,
      DiskRoom room,
      long committed,
      List<Member> voters,
      Incarnation yours,
      List<Alarm> alarms,
      boolean leaving,
      boolean returning,
      @Nullable Doubt doubt)
      implements PeerMessage {
    public boolean diskNearlyFull() {
      return room != DiskRoom.AMPLE;
    }
  }

  /** The parts in which a node has seen members differ, and a slice that shows it. */
  record Doubt(Set<String> parts, Operation.Compare slice) {}

  /** The leader's log no longer reaches back to the receiver's: it starts after {@code base}. */
  record Behind(long base) implements PeerMessage {}

  /** The leader hears a majority, but not the receiver. Sent with each heartbeat. */
  record Unheard() implements PeerMessage {}

  /** The sender has durably agreed that the receiver is refilled at the address that it has now. */
  record MayRefill() implements PeerMessage {}

  /** The receiver has started again, and is ignored until it says that it has been through this. */
  record AskDescent(Incarnation from) implements PeerMessage {}

  record Descends(Incarnation from) implements PeerMessage {}

  /** A greeting with the folders that its sender knows, for a peer that lists its runs. */
  record Introduction(Map<Member, Incarnation> folders, Hello hello) implements PeerMessage {}

  /** What a third member remembers of the receiver, which it may be unable to reach. */
  record Remembered(Incarnation yours) implements PeerMessage {}

  /**
   * A returning node asks the leader for {@link Effects}. If {@code mayFetch}, the answer may be a
   * {@link Shortcut}.
   */
  record WantEffects(long after, boolean mayFetch) implements PeerMessage {}

  /** The frames lie in a part of their array, which the sender may reuse once they are sent. */
  record EffectFrames(long after, ByteBuffer frames) implements PeerMessage {}

  /** Fetching the leader's checkpoint would be quicker than redoing the effects up to it. */
  record Shortcut(long checkpoint) implements PeerMessage {}

  /** A node that has started asks for a floor. The nonce is new at each start. */
  record WantFloor(long nonce) implements PeerMessage {}

  /** The sender's floor once it had applied {@code read}, an entry that it proposed when asked. */
  record GivenFloor(long nonce, long read, Floor floor) implements PeerMessage {}

  /** Asks for a checkpoint. */
  record Fetch(long transfer, Want want) implements PeerMessage {}

  /** Which checkpoint is asked for. A <em>barrier</em> is an entry proposed after the request. */
  enum Want {
    NEWEST,
    /** One past a barrier. */
    FRESH,
    /** The newest, and a barrier's position. Version 0.6 takes this for {@link #FRESH}. */
    BARRIER
  }

  /** {@code reached} is the position of the checkpoint, or of the barrier if that is later. */
  record Offer(long transfer, Manifest manifest, long reached) implements PeerMessage {}

  /**
   * Asks for at most {@code length} bytes of a file, which may be sent compressed if {@code
   * packed}. Version 0.6 sends and heeds neither.
   */
  record Read(long transfer, int file, long offset, int length, boolean packed)
      implements PeerMessage {
    static final int UNSTATED_LENGTH = Integer.MAX_VALUE;

    /** Whether the asker is later than version 0.6, and so takes chunks on either connection. */
    public boolean statesLength() {
      return length != UNSTATED_LENGTH;
    }
  }

  /** {@code plainLength} is 0 unless the bytes are compressed. */
  record Chunk(long transfer, int file, long offset, byte[] bytes, int plainLength)
      implements PeerMessage {
    private static final int LEVEL = 1;

    /** The answer to a read, compressed if that was asked for and helps. */
    public static Chunk of(Read read, byte[] plain) {
      byte[] packed = read.packed ? Compression.compress(plain, LEVEL) : plain;
      return packed.length < plain.length
          ? new Chunk(read.transfer, read.file, read.offset, packed, plain.length)
          : new Chunk(read.transfer, read.file, read.offset, plain, 0);
    }

    public byte[] plain() {
      return plainLength == 0 ? bytes : Compression.decompress(bytes, plainLength);
    }

    public boolean answers(Read read) {
      return read.transfer == transfer && read.file == file && read.offset == offset;
    }
  }

  /** What was sent does not match its manifest. */
  record Unsound(long transfer) implements PeerMessage {}

  /** Asks the leader to add or remove a member, if the voters are still these. */
  record Change(long request, List<Member> voters, Member member, boolean add)
      implements PeerMessage {}

  record ChangeRefused(long request, String reason) implements PeerMessage {}

  /** Asks the leader whether a replacement is noted, and perhaps to note it. */
  record AskNoted(long request, Operation.Replacing order, boolean begins) implements PeerMessage {}

  record Noted(long request, boolean found) implements PeerMessage {}

  /**
   * Asks the leader who votes now. It travels as a {@link RollCall}, which is harmless to version
   * 0.6.
   */
  record AskVoters(long request) implements PeerMessage {}

  record CurrentVoters(long request, List<Member> voters) implements PeerMessage {}

  /**
   * The leader asks who is running, before it changes the members. A copier times its source so.
   */
  record RollCall(long nonce) implements PeerMessage {}

  record Present(long nonce) implements PeerMessage {}

  /**
   * A member that has joined says which format it runs, and the newest that it is ready to run. It
   * travels as a {@link Present} that answers no roll call, which version 0.5.0 ignores.
   */
  record Formats(int runs, int readyFor) implements PeerMessage {}

  /** Asks to be told once the receiver has applied a position; see {@link Witnesses}. */
  record AskApplied(long position) implements PeerMessage {}

  record HasApplied(long position, long lastSkipped) implements PeerMessage {}

  /**
   * The sender's {@link StateDigest#parts} at an {@link Operation.Compare}.
   *
   * @param copied the parts that are no second opinion; see {@link Provenance}
   */
  record Digest(long position, Set<String> copied, Map<String, Long> parts)
      implements PeerMessage {}
}
