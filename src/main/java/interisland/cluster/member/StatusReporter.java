package interisland.cluster.member;

import interisland.base.health.Alarms.Alarm;
import interisland.base.store.DiskRoom;
import interisland.cluster.folder.CheckpointStore;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells peers, the operator and the other loops how this node stands. The raft loop owns it. */
final class StatusReporter {

  /** A stopped node starts again above this. */
  private static final long RESUME_BYTES = 64 << 20;

  private static final long OLD_NANOS = 3_000_000_000L;

  private final Member self;
  private final Environment environment;
  private final Peers peers;
  private final CheckpointStore checkpoints;
  private long freeBytes;
  private DiskRoom ownRoom = DiskRoom.AMPLE;
  private boolean wantsRoom;
  private boolean unlisted;
  private volatile long reportedNanos;
  private volatile ClusterStatus status =
      new ClusterStatus(
          "",
          0,
          Condition.STOPPED,
          0,
          null,
          0,
          0,
          0,
          false,
          List.of(),
          List.of(),
          Map.of(),
          DiskRoom.AMPLE,
          Long.MAX_VALUE);

  StatusReporter(Member self, Environment environment, Peers peers, CheckpointStore checkpoints) {
    this.self = self;
    this.environment = environment;
    this.peers = peers;
    this.checkpoints = checkpoints;
    reportedNanos = environment.raft().nanos();
  }

  /** Any thread may call. */
  ClusterStatus status() {
    return status;
  }

  /** Whether several reports are overdue. Any thread may call. */
  boolean isOld() {
    return environment.raft().nanos() - reportedNanos > OLD_NANOS;
  }

  /** Whether a disk that every write needs is nearly full. Any thread may call. */
  boolean diskNearlyFull() {
    return status.neededRoom() != DiskRoom.AMPLE;
  }

  /** Whether the newest voters that the last report knew of were without this node. */
  boolean isUnlisted() {
    return unlisted;
  }

  boolean ownDiskNearlyFull() {
    return ownRoom != DiskRoom.AMPLE;
  }

  /** Whether the member is running, on a disk that is not nearly full. */
  boolean hasRoom(Member member) {
    return runsWith(member, DiskRoom.AMPLE);
  }

  private boolean runsWith(Member member, DiskRoom least) {
    PeerMessage.Hello hello = peers.current(member);
    return roomOf(member).isAtLeast(least)
        && (member.equals(self) || (hello != null && hello.condition() == Condition.RUNNING));
  }

  boolean majorityHasRoom(List<Member> voters) {
    return majorityRunsWith(voters, DiskRoom.AMPLE);
  }

  private boolean majorityRunsWith(List<Member> voters, DiskRoom least) {
    return voters.stream().filter(each -> runsWith(each, least)).count() > voters.size() / 2;
  }

  /**
   * Whether the voters that are running could commit, and so refill this node, without it. Of those
   * that wait to be refilled, the earlier in the list goes first.
   */
  boolean othersAreAMajority() {
    List<Member> voters = status.voters();
    Map<Member, PeerMessage.Hello> running = peers.running();
    running
        .entrySet()
        .removeIf(
            peer ->
                peer.getValue().leaving() && voters.indexOf(peer.getKey()) < voters.indexOf(self));
    return voters.stream().filter(running::containsKey).filter(peers::isFresh).count()
        > voters.size() / 2;
  }

  private DiskRoom roomOf(@Nullable Member member) {
    if (self.equals(member)) {
      return ownRoom;
    }
    PeerMessage.Hello hello = member == null ? null : peers.current(member);
    return hello == null ? DiskRoom.AMPLE : hello.room();
  }

  /** The most room that a majority runs with. If none runs, it is the least that any voter has. */
  private DiskRoom roomOfMajority(List<Member> voters) {
    return Stream.of(DiskRoom.values())
        .filter(least -> majorityRunsWith(voters, least))
        .findFirst()
        .orElseGet(() -> least(voters.stream().map(this::roomOf)));
  }

  private static DiskRoom least(Stream<DiskRoom> rooms) {
    return rooms.max(Comparator.naturalOrder()).orElse(DiskRoom.AMPLE);
  }

  /** Whether the disk has been nearly full, and has yet to get well clear of that. */
  boolean wantsRoom() {
    return wantsRoom;
  }

  boolean hasRoomToStart() {
    return freeBytes >= RESUME_BYTES;
  }

  void measureDisk() {
    freeBytes = environment.disk().freeBytes();
    long reserve = checkpoints.reserveBytes();
    ownRoom = DiskRoom.of(freeBytes, reserve);
    wantsRoom = freeBytes < (wantsRoom ? 2 * reserve : reserve);
    NodeAlarm.DISK_NEARLY_FULL.set(
        ownDiskNearlyFull(), environment.alarms(), self, freeBytes >> 20);
  }

  /** The newest voters that this node, which may be out of the log, or a peer knows of. */
  List<Member> voters(@Nullable RaftDriver raft) {
    return raft == null
        ? peers.newestVoters(0, status.voters())
        : peers.newestVoters(raft.committed(), raft.voters());
  }

  void report(
      Condition condition,
      boolean leaving,
      boolean returning,
      PeerMessage.@Nullable Doubt doubt,
      @Nullable RaftDriver raft,
      int term,
      @Nullable Member leader,
      long applied,
      int format) {
    List<Member> voters = voters(raft);
    long committed = raft == null ? 0 : raft.committed();
    boolean leading = raft != null && raft.isLeader();
    List<Member> ownVoters = raft == null ? List.of() : raft.voters();
    List<Alarm> alarms = environment.alarms().digest();
    peers.greet(
        voters,
        yours ->
            new PeerMessage.Hello(
                condition, leading, ownRoom, committed, ownVoters, yours, alarms, leaving,
                returning, doubt));
    unlisted = !voters.isEmpty() && !voters.contains(self);
    NodeAlarm.NOT_A_MEMBER.set(unlisted, environment.alarms(), self, self.address());
    List<ClusterStatus.Peer> others = peers.status(voters);
    Map<String, List<Alarm>> peerAlarms = new HashMap<>();
    for (ClusterStatus.Peer peer : others) {
      PeerMessage.Hello hello = peers.current(peer.member());
      if (hello != null) {
        peerAlarms.put(peer.member().name(), hello.alarms());
      }
    }
    reportedNanos = environment.raft().nanos();
    status =
        new ClusterStatus(
            peers.cluster() == 0 ? "" : HexFormat.of().toHexDigits(peers.cluster()),
            format,
            condition,
            term,
            leader == null ? null : leader.name(),
            committed,
            applied,
            checkpoints.position(),
            ownDiskNearlyFull(),
            voters,
            others,
            peerAlarms,
            least(Stream.of(ownRoom, roomOf(leader), roomOfMajority(voters))),
            freeBytes - checkpoints.reserveBytes());
  }
}
