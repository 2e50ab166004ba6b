package interisland.cluster.raft;

import interisland.base.codec.ByteReader;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Converts between our values and MicroRaft's. */
public final class RaftModels {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
  static final String GROUP = "island";

  /**
   * MicroRaft commits on half of an even number of voters. So such a group gets one more, which
   * never answers: a majority of the odd group is then a majority of the real voters.
   */
  private static final RaftEndpoint PHANTOM = () -> "(phantom)";

  private record Endpoint(Member member) implements RaftEndpoint {
    @Override
    public Object getId() {
      return member.name();
    }
  }

  private RaftModels() {}

  public static RaftEndpoint endpoint(Member member) {
    return new Endpoint(member);
  }

  static Member member(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).member();
  }

  static List<Member> members(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().filter(each -> !isPhantom(each)).map(RaftModels::member).toList();
  }

  static boolean isPhantom(RaftEndpoint endpoint) {
    return endpoint.equals(PHANTOM);
  }

  static LogRecord record(LogEntry entry) {
    byte[] operation =
        entry.getOperation() instanceof UpdateRaftGroupMembersOp change
            ? new Operation.Voters(members(change.getVotingMembers()), member(change.getEndpoint()))
                .encode()
            : (byte[]) entry.getOperation();
    return new LogRecord(entry.getIndex(), entry.getTerm(), operation);
  }

  public static LogEntry entry(LogRecord record) {
    Object operation = record.operation();
    if (new ByteReader(record.operation()).u8() == Operation.VOTERS
        && Operation.decode(record.operation()) instanceof Operation.Voters change) {
      operation = change(change);
    }
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(record.position())
        .setTerm(record.term())
        .setOperation(operation)
        .build();
  }

  static UpdateRaftGroupMembersOp change(Operation.Voters change) {
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(endpoints(change.voters()))
        .setVotingMembers(endpoints(change.voters()))
        .setEndpoint(endpoint(change.changed()))
        .setMode(
            change.voters().contains(change.changed())
                ? MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER
                : MembershipChangeMode.REMOVE_MEMBER)
        .build();
  }

  /**
   * The log as MicroRaft starts from it: the horizon stands for a snapshot and the first members.
   */
  static RestoredRaftState restore(Member self, LogStore log) {
    Mark horizon = log.horizon();
    LogStore.Vote vote = log.vote();
    List<RaftEndpoint> voters = endpoints(horizon.voters());
    RaftGroupMembersView view =
        FACTORY
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(voters)
            .setVotingMembers(voters)
            .build();
    SnapshotChunk chunk =
        FACTORY
            .createSnapshotChunkBuilder()
            .setIndex(horizon.position())
            .setTerm(horizon.term())
            .setOperation(GROUP)
            .setSnapshotChunkCount(1)
            .setGroupMembersView(view)
            .build();
    List<LogEntry> entries = new ArrayList<>();
    log.scanFrom(horizon.position() + 1, record -> entries.add(entry(record)));
    // A node that took its term from a checkpoint may have voted in it before, so it must not
    // again.
    boolean known = vote.term() >= horizon.term();
    Member votedFor = known ? vote.candidate() : self;
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(endpoint(self))
            .setVoting(horizon.voters().contains(self))
            .build(),
        view,
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(known ? vote.term() : horizon.term())
            .setVotedFor(votedFor == null ? null : endpoint(votedFor))
            .build(),
        FACTORY
            .createSnapshotEntryBuilder()
            .setIndex(horizon.position())
            .setTerm(horizon.term())
            .setSnapshotChunks(List.of(chunk))
            .setGroupMembersView(view)
            .build(),
        entries);
  }

  private static List<RaftEndpoint> endpoints(List<Member> members) {
    return Stream.concat(
            members.stream().map(RaftModels::endpoint),
            members.size() % 2 == 0 ? Stream.of(PHANTOM) : Stream.empty())
        .toList();
  }
}
