package interisland.ticket;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Arrival;
import interisland.ticket.Wakes.Wake;
import interisland.zone.lookup.Answer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers waiting tickets. An arrival only queues a wake, and commands work through the wakes in
 * slices, so neither many waiters nor many replies hold up the state loop. The state loop owns it.
 */
final class Resolution {
  /** How many tickets and wakes one command looks at. */
  private static final int SLICE = 256;

  private static final Comparator<Question> QUESTIONS =
      Comparator.<Question, byte[]>comparing(question -> question.name().wire(), Arrays::compare)
          .thenComparingInt(Question::type)
          .thenComparing(Question::confirm);

  private static final long RECENT_MS = Duration.ofDays(1).toMillis();

  /** Passing over this many tickets costs about as much as looking at one. */
  private static final int PASSED_FOR_ONE = 32;

  private static final Wake NO_REPLY = new Wake(Name.ROOT, Arrival.OTHER, 0, 0);

  /** What becomes of a question's tickets: they wait for a name, or with null are answered. */
  private record Fate(@Nullable Name awaited, boolean homeless) {}

  private final StateContext replica;
  private final Partials partials;
  private final TicketStore ticketStore;
  private final Consumer<TicketRequest> delivered;
  private final Wakes wakes;
  private final LateTickets late;

  /** The consumer hears of each ticket that enters its inbox. */
  Resolution(
      StateContext replica,
      Partials partials,
      TicketStore ticketStore,
      Consumer<TicketRequest> delivered) {
    this.replica = replica;
    this.partials = partials;
    this.ticketStore = ticketStore;
    this.delivered = delivered;
    wakes = new Wakes(replica.store());
    late = new LateTickets(replica.store(), partials);
  }

  void flush() {
    wakes.flush();
  }

  void wake(Name name, Arrival arrival) {
    long through = late.arrived(name, arrival, ticketStore.issued());
    if (ticketStore.open() > 0) {
      wakes.add(new Wake(name, arrival, replica.time(), through));
    }
  }

  /** Notes a new ticket that is pending. */
  void waits(Ticket ticket) {
    late.waits(ticket, ticket.awaited());
  }

  /** Notes that a pending ticket was given out again. */
  void repeated(Ticket ticket) {
    late.repeated(ticket, wakes.firstName() != null);
  }

  void wakeWithin(Name apex) {
    if (ticketStore.mayWaitWithin(apex)) {
      wakes.addSubtree(apex);
    }
  }

  boolean isDue() {
    return !wakes.isEmpty();
  }

  /** Replies go first: a look at a subtree must not ask again for a name whose reply is queued. */
  void resolveSlice() {
    for (int left = SLICE; left > 0 && isDue(); ) {
      Wake wake = wakes.firstName();
      left -= Math.max(1, wake == null ? surveySome(left) : wakeSome(wake, left));
    }
  }

  /** Looks at up to so many of a name's tickets, and returns the work done. */
  private int wakeSome(Wake wake, int limit) {
    TicketStore.Waiters waiters = ticketStore.waitersOf(wake.name(), wakes.nameFrom(), limit);
    wakes.nameReached(waiters.next());
    lookAt(waiters.tickets(), wake);
    return waiters.work();
  }

  /** Reads up to so many tickets, looks at those in woken subtrees, and returns the work done. */
  private int surveySome(int limit) {
    Wakes.Survey survey = wakes.survey(ticketStore.waitingEnd());
    TicketStore.Stretch read =
        ticketStore.waitingWithin(wakes.surveyed(), survey.from(), survey.to(), limit);
    List<Ticket> woken =
        read.tickets().stream().filter(each -> wakes.isSurveyed(each.awaited())).toList();
    wakes.surveyReached(read.next());
    lookAt(woken, NO_REPLY);
    return woken.size() + (int) Math.min(limit, read.work() / PASSED_FOR_ONE);
  }

  private void lookAt(List<Ticket> tickets, Wake wake) {
    Map<Question, Fate> fates = new TreeMap<>(QUESTIONS);
    Map<Question, Fate> ofLater = new TreeMap<>(QUESTIONS);
    for (Ticket ticket : tickets) {
      Question question = ticket.question();
      Fate fate =
          late.passesOver(ticket, wake)
              ? ofLater.computeIfAbsent(question, _ -> decide(question, NO_REPLY))
              : fates.computeIfAbsent(question, _ -> decide(question, wake));
      if (fate.awaited == null) {
        answer(ticket, fate.homeless);
      } else if (!fate.awaited.equals(ticket.awaited())) {
        ticketStore.move(ticket, fate.awaited);
        late.waits(ticket, fate.awaited);
      }
    }
  }

  void answer(Ticket ticket, boolean homeless) {
    ticketStore.answer(ticket, homeless, replica.elapsed());
    late.answered(ticket);
    // The read fence then keeps any node from calling the ticket pending once another has shown it.
    replica.makeView();
    delivered.accept(ticket.application());
  }

  private Fate decide(Question question, Wake wake) {
    Answer answer = partials.outline(question.name(), question.type());
    if (question.isMissedBy(answer, replica.island())) {
      boolean missing = question.isYetToCome(answer);
      Arrival arrival = answer.last().equals(wake.name()) ? wake.arrival() : Arrival.OTHER;
      if (arrival == Arrival.NO_ZONE) {
        // A name that was dropped may have been wanted again since, and then has a wake to come.
        return partials.isBeingResolved(answer.last(), question.type())
            ? new Fate(answer.last(), false)
            : new Fate(null, true);
      }
      if (arrival == Arrival.HALF) {
        return new Fate(answer.last(), false);
      }
      if (missing || arrival != Arrival.REPLY) {
        partials.want(answer.last(), question.type(), !missing);
        return new Fate(answer.last(), false);
      }
    }
    if (!isPinnedByItsReply(answer, wake)) {
      partials.pin(answer);
    }
    return new Fate(null, false);
  }

  /** Whether a pin can be skipped: a recent reply counts as a use of its name. */
  private boolean isPinnedByItsReply(Answer answer, Wake wake) {
    return (wake.arrival() == Arrival.REPLY || wake.arrival() == Arrival.RELAYED)
        && replica.time() - wake.at() < RECENT_MS
        && answer.chain().equals(List.of(wake.name()));
  }
}
