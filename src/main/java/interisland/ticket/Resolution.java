package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Arrival;
import interisland.zone.lookup.Answer;
import java.time.Duration;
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
      Comparator.comparing(Question::name)
          .thenComparingInt(Question::type)
          .thenComparing(Question::confirm);

  private static final long RECENT_MS = Duration.ofDays(1).toMillis();

  /**
   * Tickets to look at.
   *
   * @param from where to go on in the waiting table; empty at the start
   * @param at the mission time of the arrival, or 0 if it was stored without one
   */
  private record Wake(Name name, Arrival arrival, byte[] from, long at) {
    @SuppressWarnings("EnumOrdinal") // the order is the format
    static Wake read(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Wake(
          Name.fromWire(in.sized()),
          Arrival.values()[in.u8()],
          in.sized(),
          in.remaining() > 0 ? in.varint() : 0);
    }

    @SuppressWarnings("EnumOrdinal") // the order is the format
    byte[] toBytes() {
      return new ByteWriter()
          .sized(name.wire())
          .u8(arrival.ordinal())
          .sized(from)
          .varint(at)
          .toBytes();
    }
  }

  /** What becomes of a question's tickets: they wait for a name, or with null are answered. */
  private record Fate(@Nullable Name awaited, boolean homeless) {}

  private final StateContext replica;
  private final Partials partials;
  private final TicketStore ticketStore;
  private final Consumer<TicketRequest> delivered;
  private final StoredQueue names;
  private final StoredQueue subtrees;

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
    names = new StoredQueue(replica.store(), TicketTable.NAME_WAKES.key().toBytes());
    subtrees = new StoredQueue(replica.store(), TicketTable.ZONE_WAKES.key().toBytes());
  }

  void wake(Name name, Arrival arrival) {
    if (ticketStore.open() > 0) {
      names.add(new Wake(name, arrival, new byte[0], replica.time()).toBytes());
    }
  }

  void wakeWithin(Name apex) {
    if (ticketStore.open() > 0) {
      subtrees.add(new Wake(apex, Arrival.OTHER, new byte[0], replica.time()).toBytes());
    }
  }

  boolean isDue() {
    return !names.isEmpty() || !subtrees.isEmpty();
  }

  /** Replies go first: a look at a subtree must not ask again for a name whose reply is queued. */
  void resolveSlice() {
    if (isDue() && ticketStore.flat.size() > 0) {
      ticketStore.indexSome();
      if (ticketStore.flat.size() > 0) {
        return;
      }
    }
    for (int left = SLICE; left > 0 && isDue(); ) {
      boolean exact = !names.isEmpty();
      StoredQueue queue = exact ? names : subtrees;
      Wake wake = Wake.read(queue.first());
      ByteWriter within = TicketStore.waitingWithin(wake.name);
      byte[] prefix = (exact ? within.u8(0) : within).toBytes();
      byte[] from = wake.from.length == 0 ? prefix : wake.from;
      Page page = Page.read(replica.store(), from, Store.after(prefix), left);
      byte[] next = page.next();
      if (next == null) {
        queue.dropFirst();
      } else {
        queue.replaceFirst(new Wake(wake.name, wake.arrival, next, wake.at).toBytes());
      }
      Map<Question, Fate> fates = new TreeMap<>(QUESTIONS);
      for (Page.Row row : page.rows()) {
        Ticket ticket = TicketStore.waiter(row);
        Fate fate = fates.computeIfAbsent(ticket.question(), question -> decide(question, wake));
        if (fate.awaited == null) {
          answer(ticket, fate.homeless);
        } else if (!fate.awaited.equals(ticket.awaited())) {
          ticketStore.move(ticket, fate.awaited);
        }
      }
      left -= Math.max(1, page.rows().size());
    }
  }

  void answer(Ticket ticket, boolean homeless) {
    ticketStore.answer(ticket, homeless, replica.elapsed());
    // The read fence then keeps any node from calling it pending once another has shown it.
    replica.makeView();
    delivered.accept(ticket.application());
  }

  private Fate decide(Question question, Wake wake) {
    Answer answer = partials.lookUp(question.name(), question.type());
    if (question.isMissedBy(answer, replica.island())) {
      boolean missing = answer.status() == Answer.Status.MISS;
      Arrival arrival = answer.last().equals(wake.name) ? wake.arrival : Arrival.OTHER;
      if (arrival == Arrival.NO_ZONE) {
        // A name that was dropped may have been wanted again since, and then has a wake to come.
        return partials.isBeingResolved(answer.last(), question.type())
            ? new Fate(answer.last(), false)
            : new Fate(null, true);
      }
      if (arrival == Arrival.HALF) {
        return new Fate(answer.last(), false);
      }
      if (missing || arrival == Arrival.OTHER) {
        partials.want(answer.last(), question.type(), !missing);
        return new Fate(answer.last(), false);
      }
    }
    if (!isPinnedByItsReply(answer, wake)) {
      partials.pin(answer);
    }
    return new Fate(null, false);
  }

  /** A reply counts as a use of its name, so for a while a pin would only cost a read. */
  private boolean isPinnedByItsReply(Answer answer, Wake wake) {
    return wake.arrival == Arrival.REPLY
        && replica.time() - wake.at < RECENT_MS
        && answer.chain().equals(List.of(wake.name));
  }
}
