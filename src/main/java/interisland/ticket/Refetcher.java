package interisland.ticket;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Delegations;
import java.util.BitSet;
import java.util.List;

/**
 * A leader's walk over the answered tickets, for those that need a name which is not held: an alias
 * has moved, or a zone has been replaced or is no longer held whole. It asks for that name while
 * the link may still be open, so that the answer is there when the ticket is read. It rests while
 * no zone changes. It passes over answers of over 30 days, which would keep their names held for
 * good. The state loop owns it.
 */
final class Refetcher {
  /** About a millisecond's work, which comes to a million tickets in seven minutes. */
  private static final int TICKETS_AT_ONCE = 250;

  private static final int HASH_BITS = 23;

  private final StateContext replica;
  private final Partials partials;

  /**
   * By their hashes, the names that were asked for. Each is asked for once until it comes, as its
   * origin may not have it. One that shares a bit with another waits for its ticket to be read.
   */
  private BitSet asked = new BitSet();

  /** The place to go on from, or 0 between walks. */
  private long next;

  private long viewOfLastWalk = -1;

  Refetcher(StateContext replica, Partials partials) {
    this.replica = replica;
    this.partials = partials;
  }

  void zoneReplaced() {
    asked = new BitSet();
  }

  /**
   * The request has ended with no refusal, so the name is worth asking for whenever it is missing.
   */
  void replied(Name name) {
    asked.clear(bit(name));
  }

  private static int bit(Name name) {
    return (int) (name.hash() >>> (Long.SIZE - HASH_BITS));
  }

  void step(TicketStore store, long view) {
    if (next == 0) {
      if (viewOfLastWalk == view || store.open() == store.issued()) {
        return;
      }
      viewOfLastWalk = view;
      next = store.firstAnswerSince(replica.elapsed() - Tickets.KEEP_ANSWERED_MS);
    }
    List<Ticket> tickets = store.answered(next, TICKETS_AT_ONCE);
    long unpinned = store.unpinnedThrough();
    for (Ticket ticket : tickets) {
      look(ticket, ticket.number() > unpinned);
    }
    next = tickets.size() < TICKETS_AT_ONCE ? 0 : tickets.getLast().place() + 1;
  }

  private void look(Ticket ticket, boolean pinned) {
    Question question = ticket.question();
    Answer answer = partials.outline(question.name(), question.type());
    Name name = answer.last();
    int bit = bit(name);
    if (answer.status() != Answer.Status.MISS
        || (ticket.homeless() && name.equals(ticket.awaited()))
        || asked.get(bit)
        || partials.isComing(name, question.type())) {
      return;
    }
    boolean moved = answer.missesTarget() && !name.equals(ticket.awaited());
    if (moved || (pinned && !mayHaveGivenWay(name))) {
      asked.set(bit);
      // The command names what is missing, since the alias may lead elsewhere by the time it is
      // applied.
      var _ =
          replica
              .propose(new TicketCommand.Refetch(name, question.type()))
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure != null || !isMissing(name, question.type())) {
                      asked.clear(bit);
                      viewOfLastWalk = -1;
                    }
                  },
                  replica.loop());
    }
  }

  private boolean isMissing(Name name, int type) {
    Answer answer = partials.outline(name, type);
    return answer.status() == Answer.Status.MISS && !answer.missesTarget();
  }

  /**
   * Whether the name is in a resolver's zone. That pushes junk out to make room, which asking again
   * would undo.
   */
  private boolean mayHaveGivenWay(Name name) {
    Zone zone = replica.zones().snapshot().enclosing(name);
    return zone != null && Delegations.isResolvers(zone);
  }
}
