package interisland.cluster.raft;

import interisland.cluster.log.Member;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.util.HashMap;
import java.util.Map;

/**
 * How much longer than usual each voter may take to reply, by what it last said of its disk. A
 * majority may need that voter, so a leader or a candidate with a fast disk must wait for it. Times
 * are {@link RaftClock}'s, and the raft loop owns it.
 */
final class SlowVoters {
  private static final class Voter {
    long syncMicros;
    long heardAt;
    int votedInTerm;
  }

  private final RaftClock clock;
  private final long silenceMillis;
  private final Map<Member, Voter> voters = new HashMap<>();

  /** {@code silenceMillis} is how long a voter with an ordinary disk may be silent. */
  SlowVoters(RaftClock clock, long silenceMillis) {
    this.clock = clock;
    this.silenceMillis = silenceMillis;
  }

  /** {@code syncMicros} is 0 in a message that does not say. */
  void heard(Member sender, RaftMessage message, long syncMicros) {
    Voter voter = voters.computeIfAbsent(sender, _ -> new Voter());
    voter.heardAt = clock.millis();
    if (syncMicros > 0) {
      voter.syncMicros = syncMicros;
    }
    if (message instanceof VoteResponse) {
      voter.votedInTerm = message.getTerm();
    }
  }

  boolean isSlow(Member member) {
    return stretch(member) > 1;
  }

  /** Whether a voter that last replied at this time is not yet overdue. */
  boolean isInTime(Member member, long repliedAt) {
    return clock.millis() - repliedAt < silenceMillis * stretch(member);
  }

  /** Whether a running voter may still be syncing its vote, after so many election timeouts. */
  boolean mayYetVote(Member member, int term, int timeouts) {
    Voter voter = voters.get(member);
    return voter != null
        && voter.votedInTerm < term
        && timeouts < stretch(member)
        && isInTime(member, voter.heardAt);
  }

  private double stretch(Member member) {
    Voter voter = voters.get(member);
    return voter == null ? 1 : clock.stretchFor(voter.syncMicros * 1000);
  }
}
