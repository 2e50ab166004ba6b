package interisland.cluster.raft;

import interisland.base.time.Loop;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Operation;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What MicroRaft takes for its store and its state machine. Its snapshots hold nothing: each only
 * moves the log's horizon, and frees the entries below it from memory. They stay on disk until one
 * of our checkpoints covers them. The raft loop owns it.
 */
final class RaftStorage implements RaftStore, StateMachine {
  private final LogStore log;
  private final Loop loop;
  private final RaftClock clock;
  private @Nullable UncheckedIOException failure;

  RaftStorage(LogStore log, Loop loop, RaftClock clock) {
    this.log = log;
    this.loop = loop;
    this.clock = clock;
  }

  /**
   * The disk's first failure. MicroRaft is not told, as it would swallow some; instead nothing more
   * is written, sent or applied.
   */
  @Nullable UncheckedIOException failure() {
    return failure;
  }

  void attempt(Runnable diskWork) {
    try {
      if (failure == null) {
        diskWork.run();
      }
    } catch (UncheckedIOException e) {
      failure = e;
    }
  }

  /** The sync waits for the next message out, so that a new term and a vote in it cost one. */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    attempt(
        () ->
            log.setVote(
                new LogStore.Vote(
                    term.getTerm(),
                    term.getVotedFor() == null ? null : RaftModels.member(term.getVotedFor()))));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    attempt(() -> entries.forEach(entry -> log.append(RaftModels.record(entry))));
  }

  @Override
  public void truncateLogEntriesFrom(long position) {
    attempt(() -> log.dropFrom(position));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    attempt(
        () ->
            log.setHorizon(
                new Mark(
                    chunk.getIndex(),
                    chunk.getTerm(),
                    RaftModels.members(chunk.getGroupMembersView().getVotingMembers()))));
  }

  @Override
  public void flush() {
    attempt(
        () -> {
          long start = loop.nanos();
          if (log.sync()) {
            clock.synced(loop.nanos() - start);
          }
        });
  }

  @Override
  public Object runOperation(long position, Object operation) {

    return position;
  }

  @Override
  public void takeSnapshot(long position, Consumer<Object> chunks) {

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
