package interisland.ticket;

import interisland.cluster.log.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the log in which the journals' voters and the key of IDs stay the same. Once it is
 * closed, each voter takes no more for it, folds what it holds, and says so. When those who have
 * done that meet every majority, all of its tickets are in the log, and the next era opens.
 *
 * @param epoch the island's; an era of another epoch takes no tickets, and has none to drain
 * @param openedAt the elapsed time at its start
 */
record Era(long epoch, long number, long openedAt, List<Member> voters, @Nullable Closing closing) {
  /** The state before the first era. */
  static final Era NONE = new Era(0, 0, 0, List.of(), null);

  /** The next era's voters, the secret that its IDs will depend on too, and who has drained. */
  record Closing(List<Member> voters, byte @Nullable [] secret, List<Member> drained) {}

  int majority() {
    return voters.size() / 2 + 1;
  }

  boolean is(long itsEpoch, long itsNumber) {
    return epoch == itsEpoch && number == itsNumber;
  }

  boolean hasVoters(List<Member> members) {
    return Set.copyOf(voters).equals(Set.copyOf(members));
  }

  Era closed(List<Member> next, byte @Nullable [] secret) {
    return closing != null
        ? this
        : new Era(epoch, number, openedAt, voters, new Closing(next, secret, List.of()));
  }

  boolean awaits(Member member) {
    return closing != null && voters.contains(member) && !closing.drained.contains(member);
  }

  Era drainedBy(Member member) {
    if (closing == null || !awaits(member)) {
      return this;
    }
    List<Member> drained = Stream.concat(closing.drained.stream(), Stream.of(member)).toList();
    return new Era(
        epoch, number, openedAt, voters, new Closing(closing.voters, closing.secret, drained));
  }

  boolean isDrained() {
    return closing != null && closing.drained.size() > voters.size() - majority();
  }
}
