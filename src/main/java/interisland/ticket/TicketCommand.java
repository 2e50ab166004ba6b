package interisland.ticket;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.base.health.Refusal;
import interisland.cluster.log.Member;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.replication.partial.ask.Fetch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the tickets. {@link Issue} has a result for each application, in order. {@link Fold}
 * has one only if it came too late.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TicketCommand extends Command<List<TicketCommand.Issued>> {
  /**
   * Gives each of a batch of applications its ticket.
   *
   * @param diskNearlyFull if so, only tickets that exist are given
   */
  record Issue(byte[] applications, boolean diskNearlyFull) implements TicketCommand {}

  /** Stores the tickets of a journal that are not stored yet. No limit can refuse them. */
  record Fold(long epoch, long era, byte[] applications) implements TicketCommand {}

  /** Ends an {@link Era}, and says what the next is to have. */
  record Close(long era, List<Member> voters, byte @Nullable [] newSecret)
      implements TicketCommand {}

  /** A voter's journal takes no more for a closed era, and all that it held is folded. */
  record Drained(long era, Member voter) implements TicketCommand {}

  /** Looks at some of the tickets that arrivals have woken. */
  record Resolve() implements TicketCommand {}

  /** Answers one ticket ahead of its turn, if what it asks for is held. */
  record Hasten(String id) implements TicketCommand {}

  /** Wakes the tickets that wait for these names. */
  record Wake(List<Name> names) implements TicketCommand {}

  /** Asks again for a name that an answered ticket needs, and that is no longer held. */
  record Refetch(Name name, int type) implements TicketCommand {}

  /**
   * Goes before an operator's drop of names, so that the tickets issued so far do not fetch them
   * again unless they are read.
   */
  record Unpin() implements TicketCommand {}

  /** Discards some of the tickets that were answered long ago, while more than so many are kept. */
  record Expire(long keep) implements TicketCommand {}

  /** Looks at some of the counts of addresses and inboxes, to forget the idle ones. */
  record Sweep() implements TicketCommand {}

  /** Numbers the answers that await a reader, in an inbox whose numbers may have been lost. */
  record Resume(byte[] inbox, long seq) implements TicketCommand {}

  /** Notes the seqs of a page that a reader with no epoch is given; see {@link ReaderPlaces}. */
  record Read(byte[] inbox, long after, long through) implements TicketCommand {}

  /** Sets how many tickets one address may have pending. */
  record SetLimit(long perAddress) implements TicketCommand {}

  /** Sets how many names the island may hold or await on demand. */
  record SetNameLimit(long names) implements TicketCommand {}

  /** What became of one application. */
  sealed interface Issued {}

  /**
   * The application has a ticket.
   *
   * @param fetch null if the ticket is answered already
   * @param spent whether it was answered before this command
   */
  record Granted(String id, @Nullable Fetch fetch, boolean spent) implements Issued {}

  /** The application was refused a ticket. */
  record Denied(Refusal refusal) implements Issued {}
}
