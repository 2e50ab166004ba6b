package interisland.cluster.raft;

import static interisland.cluster.message.PeerEnvelope.bit;
import static interisland.cluster.raft.RaftModels.FACTORY;
import static interisland.cluster.raft.RaftModels.GROUP;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.Member;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** MicroRaft's messages in binary form. We use none of its queries or snapshot transfers. */
public final class RaftCodec {
  /** An append stops at the entry that takes it past this size. */
  static final int APPEND_BYTES = 1 << 20;

  /**
   * A message and what we add to it.
   *
   * @param hint in an append, the last position that the receiver has acknowledged; in a failure,
   *     the sender's commit position; in a success, how far the sender has applied
   * @param syncMicros what the sender's syncs take. An append does not say, and 0.6 does only in a
   *     success
   */
  public record Hinted(RaftMessage message, long hint, long syncMicros) {}

  private RaftCodec() {}

  public static byte[] encode(Hinted hinted) {
    RaftMessage message = hinted.message();
    ByteWriter out = new ByteWriter().u32(message.getTerm()).varint(hinted.hint());
    ByteWriter whole =
        switch (message) {
          case AppendEntriesRequest append -> writeAppend(out.u8('A'), append);
          case AppendEntriesSuccessResponse success ->
              out.u8('S')
                  .varint(success.getLastLogIndex())
                  .varint(success.getFlowControlSequenceNumber());
          case AppendEntriesFailureResponse failure ->
              out.u8('F')
                  .varint(failure.getExpectedNextIndex())
                  .varint(failure.getFlowControlSequenceNumber());
          case PreVoteRequest request ->
              out.u8('P').varint(request.getLastLogIndex()).u32(request.getLastLogTerm());
          case PreVoteResponse response -> out.u8('p').u8(bit(response.isGranted()));
          case VoteRequest request ->
              out.u8('V')
                  .varint(request.getLastLogIndex())
                  .u32(request.getLastLogTerm())
                  .u8(bit(request.isSticky()));
          case TriggerLeaderElectionRequest request ->
              out.u8('T').varint(request.getLastLogIndex()).u32(request.getLastLogTerm());
          case VoteResponse response -> out.u8('v').u8(bit(response.isGranted()));
          default -> throw new IllegalArgumentException("unexpected " + message);
        };
    return (message instanceof AppendEntriesRequest ? whole : whole.varint(hinted.syncMicros()))
        .finish();
  }

  public static Hinted decode(Member sender, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    RaftEndpoint from = RaftModels.endpoint(sender);
    int term = in.u32();
    long hint = in.varint();
    RaftMessage message =
        switch (in.u8()) {
          case 'A' -> readAppend(from, term, in);
          case 'S' ->
              FACTORY
                  .createAppendEntriesSuccessResponseBuilder()
                  .setGroupId(GROUP)
                  .setSender(from)
                  .setTerm(term)
                  .setLastLogIndex(in.varint())
                  .setFlowControlSequenceNumber(in.varint())
                  .build();
          case 'F' -> failure(from, term, in.varint(), in.varint());
          case 'P' ->
              FACTORY
                  .createPreVoteRequestBuilder()
                  .setGroupId(GROUP)
                  .setSender(from)
                  .setTerm(term)
                  .setLastLogIndex(in.varint())
                  .setLastLogTerm(in.u32())
                  .build();
          case 'p' ->
              FACTORY
                  .createPreVoteResponseBuilder()
                  .setGroupId(GROUP)
                  .setSender(from)
                  .setTerm(term)
                  .setGranted(in.u8() != 0)
                  .build();
          case 'V' ->
              FACTORY
                  .createVoteRequestBuilder()
                  .setGroupId(GROUP)
                  .setSender(from)
                  .setTerm(term)
                  .setLastLogIndex(in.varint())
                  .setLastLogTerm(in.u32())
                  .setSticky(in.u8() != 0)
                  .build();
          case 'T' ->
              FACTORY
                  .createTriggerLeaderElectionRequestBuilder()
                  .setGroupId(GROUP)
                  .setSender(from)
                  .setTerm(term)
                  .setLastLogIndex(in.varint())
                  .setLastLogTerm(in.u32())
                  .build();
          case 'v' ->
              FACTORY
                  .createVoteResponseBuilder()
                  .setGroupId(GROUP)
                  .setSender(from)
                  .setTerm(term)
                  .setGranted(in.u8() != 0)
                  .build();
          default -> throw new MalformedException("an unknown kind of Raft message");
        };
    long syncMicros = in.remaining() > 0 ? in.varint() : 0;
    return new Hinted(message, hint, syncMicros);
  }

  static AppendEntriesFailureResponse failure(
      RaftEndpoint from, int term, long expectedNext, long flow) {
    return FACTORY
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setExpectedNextIndex(expectedNext)
        .setFlowControlSequenceNumber(flow)
        .build();
  }

  public static AppendEntriesRequest.AppendEntriesRequestBuilder append(
      RaftEndpoint from, int term) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term);
  }

  private static ByteWriter writeAppend(ByteWriter out, AppendEntriesRequest append) {
    out.varint(append.getPreviousLogIndex())
        .u32(append.getPreviousLogTerm())
        .varint(append.getCommitIndex())
        .varint(append.getFlowControlSequenceNumber());
    for (LogEntry entry : append.getLogEntries()) {
      if (out.size() < APPEND_BYTES) {
        out.u32(entry.getTerm()).sized(RaftModels.record(entry).operation());
      }
    }
    return out;
  }

  private static AppendEntriesRequest readAppend(RaftEndpoint from, int term, ByteReader in) {
    long position = in.varint();
    var append =
        append(from, term)
            .setPreviousLogIndex(position)
            .setPreviousLogTerm(in.u32())
            .setCommitIndex(in.varint())
            .setFlowControlSequenceNumber(in.varint());
    List<LogEntry> entries = new ArrayList<>();
    while (in.remaining() > 0) {
      entries.add(RaftModels.entry(new LogRecord(++position, in.u32(), in.sized())));
    }
    return append.setLogEntries(entries).build();
  }
}
