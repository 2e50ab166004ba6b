package interisland.consensus;

import interisland.time.Loop;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;

/**
 * What MicroRaft takes for its store and its state machine. Its snapshots hold nothing: each only
 * moves the log's horizon, and frees the entries below it from memory. They stay on disk until one
 * of our checkpoints covers them. The raft loop owns it.
 */
final class RaftStorage implements RaftStore, StateMachine {
  private final LogStore log;
  private final Loop loop;
  private final RaftClock clock;
  private long bytesInMemory;

  RaftStorage(LogStore log, Loop loop, RaftClock clock) {
    this.log = log;
    this.loop = loop;
    this.clock = clock;
  }

  /** The size of the committed entries above the horizon. */
  long bytesInMemory() {
    return bytesInMemory;
  }

  /** The sync waits for the next message out, so that a new term and a vote in it cost one. */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    log.setVote(
        new LogStore.Vote(
            term.getTerm(),
            term.getVotedFor() == null ? null : RaftModels.member(term.getVotedFor())));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> log.append(RaftModels.record(entry)));
  }

  @Override
  public void truncateLogEntriesFrom(long position) {
    log.dropFrom(position);
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    log.setHorizon(
        new Mark(
            chunk.getIndex(),
            chunk.getTerm(),
            RaftModels.members(chunk.getGroupMembersView().getVotingMembers())));
  }

  @Override
  public void flush() {
    long start = loop.nanos();
    if (log.sync()) {
      clock.synced(loop.nanos() - start);
    }
  }

  @Override
  public Object runOperation(long position, Object operation) {
    bytesInMemory += ((byte[]) operation).length;
    return position;
  }

  @Override
  public void takeSnapshot(long position, Consumer<Object> chunks) {
    bytesInMemory = 0;
    chunks.accept(position);
  }

  @Override
  public Object getNewTermOperation() {
    return new Operation.NewTerm().encode();
  }

  @Override
  public void installSnapshot(long position, List<Object> chunks) {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void truncateLogEntriesUntil(long position) {}

  @Override
  public void deleteSnapshotChunks(long position, int count) {}
}
