package interisland.ticket;

import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.zone.lookup.Answer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A leader's walk over the answered tickets, for those that need a name which is not held: an alias
 * has moved, or a zone has been replaced or is no longer held whole. It asks for that name while
 * the link may still be open, so that the answer is there when the ticket is read. A name that was
 * dropped on purpose is left alone. It rests while no zone changes. The state loop owns it.
 */
final class Refetcher {
  /** About a millisecond's work, which comes to a million tickets in seven minutes. */
  private static final int TICKETS_AT_ONCE = 250;

  private static final int MAX_NAMES = 100_000;

  private final Replica replica;
  private final Partials partials;

  /** The hashes of missing names. Each is asked for once, as its origin may not have it. */
  private Set<Long> missing = new HashSet<>();

  private Set<Long> missingInLastWalk = Set.of();

  /** The zones that were replaced since this walk began, and between it and the one before. */
  private Set<Name> replacedSince = new HashSet<>();

  private Set<Name> replacedBefore = Set.of();

  /** The ticket to go on from, or 0 between walks. */
  private long next;

  private long viewOfLastWalk = -1;

  Refetcher(Replica replica, Partials partials) {
    this.replica = replica;
    this.partials = partials;
  }

  void zoneReplaced(Name apex) {
    replacedSince.add(replacedSince.size() < MAX_NAMES ? apex : Name.ROOT);
  }

  void step(TicketStore store, long view) {
    if (next == 0) {
      if (viewOfLastWalk == view || store.open() == store.issued()) {
        return;
      }
      viewOfLastWalk = view;
      missingInLastWalk = missing;
      missing = new HashSet<>();
      replacedBefore = replacedSince;
      replacedSince = new HashSet<>();
    }
    List<Ticket> tickets = store.from(next, TICKETS_AT_ONCE);
    tickets.stream().filter(each -> each.answered() && !each.homeless()).forEach(this::look);
    next = tickets.size() < TICKETS_AT_ONCE ? 0 : tickets.getLast().number() + 1;
  }

  private void look(Ticket ticket) {
    Question question = ticket.question();
    Answer answer = partials.lookUp(question.name(), question.type());
    if (answer.status() != Answer.Status.MISS) {
      return;
    }
    Name name = answer.last();
    boolean moved =
        answer.missesTarget()
            && !name.equals(ticket.awaited())
            && missing.size() < MAX_NAMES
            && missing.add(name.hash())
            && !missingInLastWalk.contains(name.hash());
    if ((moved || wasReplaced(name)) && !partials.isComing(name, question.type())) {
      var _ = replica.propose(new TicketCommand.Refetch(question.name(), question.type()));
    }
  }

  private boolean wasReplaced(Name name) {
    return replacedBefore.contains(name) || (!name.isRoot() && wasReplaced(name.parent()));
  }
}
