package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.Views;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.Lookup;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Where tickets are collected. A read first passes the fence, so it sees every answer that any node
 * has shown, and its records come from a fenced view (P2). Any thread may call.
 */
public final class TicketReader {
  /** The most answers in one page of an inbox. */
  public static final int MAX_PAGE = 1000;

  private static final long NAME_POLL_MS = 200;

  /**
   * A ticket, as its holder sees it.
   *
   * @param seq its place in its inbox; 0 while it is pending, or {@link #UNNUMBERED}
   * @param homeless its origin has refused a name of its chain, and so confirmed no denial
   */
  public record Slip(String id, Question question, long seq, boolean homeless) {
    /** The place of a ticket that is answered, in an inbox whose numbers await a reader. */
    public static final long UNNUMBERED = -1;

    /**
     * Whether this lookup of its question is shown as its answer. If an alias has moved since it
     * was answered, that is the chain as far as it is held. Only a first name that is no longer
     * held leaves nothing to show.
     */
    public boolean isAnsweredBy(Answer answer) {
      return seq != 0
          && (answer.status() != Answer.Status.MISS || homeless || answer.missesTarget());
    }
  }

  /** Tickets, and zones that hold whatever answered them. */
  public record Collected(List<Slip> slips, Zones zones) {}

  /**
   * How far a reader has read its inbox.
   *
   * @param epoch that of the page which gave that seq, if the reader has kept it
   */
  public record Place(long after, OptionalLong epoch) {}

  /**
   * A part of an inbox, and the epoch of its numbers.
   *
   * @param expiredThrough the last seq that it passes over because the answer was dropped, or 0
   */
  public record InboxPage(List<Slip> slips, Zones zones, long epoch, long expiredThrough) {}

  private final Tickets tickets;
  private final StateContext replica;
  private final Views views;

  public TicketReader(Tickets tickets, Views views) {
    this.tickets = tickets;
    this.replica = tickets.replica;
    this.views = views;
  }

  /**
   * The ticket with this ID. Fails as NOT_FOUND if there is none. It is never pending once a lookup
   * of its name would be answered.
   */
  public CompletableFuture<Collected> ticket(String id) {
    return views
        .read()
        .thenComposeAsync(
            _ ->
                (ticketStore().find(id) == null ? await(id) : show(id))
                    .exceptionallyComposeAsync(failure -> withoutLog(id, failure), replica.loop()),
            replica.loop());
  }

  /** A node whose log takes nothing, as on a full disk, still shows a ticket that it holds. */
  private CompletableFuture<Collected> withoutLog(String id, Throwable failure) {
    if (!(Failures.cause(failure) instanceof Refusal refusal)
        || refusal.reason() == Refusal.Reason.NOT_FOUND) {
      return CompletableFuture.failedFuture(failure);
    }
    return tickets
        .journaled()
        .thenComposeAsync(
            batches -> {
              Ticket stored = ticketStore().find(id);
              return withZones(
                  List.of(stored == null ? journaled(id, batches, refusal) : slip(stored)));
            },
            replica.loop());
  }

  private Slip journaled(String id, List<JournalBatch> batches, Refusal why) {
    TicketIds ids = ticketStore().ids;
    Era era = tickets.terms().era();
    for (JournalBatch batch : ids.mayBeOf(era, id) ? batches : List.<JournalBatch>of()) {
      for (ByteReader in = new ByteReader(batch.applications()); in.remaining() > 0; ) {
        TicketRequest request = TicketRequest.read(in);
        String derived = ids.derive(ids.fingerprint(request), era);
        if (derived.equalsIgnoreCase(id)) {
          return new Slip(derived, request.question(), 0, false);
        }
      }
    }
    throw new Refusal(
        Refusal.Reason.UNAVAILABLE,
        why.getMessage() + ", so this gateway may lack the newest tickets; ask another");
  }

  /**
   * Waits for a ticket that is not in the store. It may be in the log or this node's journal, or
   * rarely in the other journals alone.
   */
  private CompletableFuture<Collected> await(String id) {
    return tickets
        .catchUp()
        .thenComposeAsync(
            _ ->
                ticketStore().find(id) == null
                        && ticketStore().ids.mayBeOf(tickets.terms().era(), id)
                    ? tickets.turnover.drain().thenComposeAsync(_ -> show(id), replica.loop())
                    : show(id),
            replica.loop());
  }

  /**
   * The stored tickets. A node that has gone back to its checkpoint keeps its later views, so the
   * fence lets reads pass while the store is still being brought up to them.
   */
  private TicketStore ticketStore() {
    if (tickets.areInDoubt()) {
      throw Tickets.inDoubt();
    }
    if (replica.position() < views.latest().position()) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE, "this gateway is rebuilding its tickets from its log");
    }
    return tickets.ticketStore();
  }

  private CompletableFuture<Collected> show(String id) {
    Ticket ticket = find(id);
    return tickets.awaitsItsTurn(ticket)
        ? replica
            .propose(new TicketCommand.Hasten(id))
            .thenComposeAsync(_ -> collect(List.of(find(id))), replica.loop())
        : collect(List.of(ticket));
  }

  private Ticket find(String id) {
    Ticket ticket = ticketStore().find(id);
    if (ticket == null) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "no such ticket on this island; an answered one may be dropped for room after 30 days");
    }
    return ticket;
  }

  /** The requester's answered tickets that follow a seq, waiting this long for the first. */
  public CompletableFuture<InboxPage> inbox(Requester requester, long after, long waitMs) {
    return inbox(requester, new Place(after, OptionalLong.empty()), waitMs, () -> true);
  }

  /**
   * Reads a page of an inbox. The wait ends and gives up its place soon after it is no longer
   * wanted.
   */
  public CompletableFuture<InboxPage> inbox(
      Requester requester, Place place, long waitMs, BooleanSupplier wanted) {
    long deadline = replica.loop().nanos() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    byte[] inbox = requester.inbox();
    return views.read().thenComposeAsync(_ -> poll(inbox, place, deadline, wanted), replica.loop());
  }

  private CompletableFuture<InboxPage> poll(
      byte[] inbox, Place place, long deadline, BooleanSupplier wanted) {
    Counts counts = ticketStore().counts;
    long size = counts.inboxSize(inbox);
    InboxNumbers.History history = history(inbox, size, place);
    InboxNumbers.Start start = counts.numbers.start(inbox, size, place.after, place.epoch, history);
    boolean followed = place.epoch.isEmpty() && reusesNumbers(inbox);
    if (followed) {
      counts.numbers.requireReaderAt(inbox, size, place.after, history);
    }
    List<Slip> page =
        ticketStore().inbox(inbox, start.after(), start.through(), MAX_PAGE).stream()
            .map(this::slip)
            .toList();
    if (page.isEmpty() && start.resumes()) {
      return replica
          .propose(new TicketCommand.Resume(inbox, place.after))
          .thenComposeAsync(_ -> poll(inbox, place, deadline, wanted), replica.loop());
    }
    long expired = expiredThrough(inbox, start);
    // A reader that gets nothing keeps its epoch, so a rollback of later answers leaves it alone.
    long epoch =
        page.isEmpty() && place.epoch.stream().anyMatch(InboxEpochs::isNamed)
            ? place.epoch.getAsLong()
            : start.epoch();
    Supplier<CompletableFuture<InboxPage>> delivery =
        () -> withZones(page).thenApply(found -> new InboxPage(page, found.zones, epoch, expired));
    if (followed) {
      long through = page.isEmpty() ? place.after : page.getLast().seq();
      if (counts.numbers.readers.isNews(inbox, place.after, through)) {
        return replica
            .propose(new TicketCommand.Read(inbox, place.after, through))
            .thenComposeAsync(
                _ -> page.isEmpty() ? poll(inbox, place, deadline, wanted) : delivery.get(),
                replica.loop());
      }
    }
    long leftMs = TimeUnit.NANOSECONDS.toMillis(deadline - replica.loop().nanos());
    return page.isEmpty() && leftMs > 0 && wanted.getAsBoolean()
        ? tickets
            .watchers
            .watch(inbox, leftMs, wanted)
            .thenCompose(_ -> poll(inbox, place, deadline, wanted))
        : delivery.get();
  }

  /**
   * An answered ticket, among all of the island's.
   *
   * @param seq counts the island's answers from 1
   */
  public record Answered(long seq, Question question) {}

  public record IslandPage(List<Answered> answers, long epoch) {}

  /**
   * As {@link #inbox}, for every requester. A reader whose place the island has lost, as by a
   * restore, goes on from the last answer that both share.
   */
  public CompletableFuture<IslandPage> everyInbox(
      Place place, long waitMs, BooleanSupplier wanted) {
    long deadline = replica.loop().nanos() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    return views.read().thenComposeAsync(_ -> pollAll(place, deadline, wanted), replica.loop());
  }

  private CompletableFuture<IslandPage> pollAll(
      Place place, long deadline, BooleanSupplier wanted) {
    InboxEpochs epochs = tickets.epochs();
    OptionalLong shared =
        place.epoch.isPresent() ? epochs.shared(place.epoch.getAsLong()) : OptionalLong.empty();
    List<Answered> answers =
        ticketStore().answered(Math.min(place.after, shared.orElse(place.after)), MAX_PAGE).stream()
            .map(each -> new Answered(each.place() + 1, each.question()))
            .toList();
    long leftMs = TimeUnit.NANOSECONDS.toMillis(deadline - replica.loop().nanos());
    if (answers.isEmpty() && leftMs > 0 && wanted.getAsBoolean()) {
      return tickets
          .watchers
          .watch(InboxWatchers.EVERY_INBOX, leftMs, wanted)
          .thenCompose(_ -> pollAll(place, deadline, wanted));
    }
    var page =
        new IslandPage(
            answers, answers.isEmpty() ? place.epoch.orElse(epochs.newest()) : epochs.newest());
    return withZones(List.of()).thenApply(_ -> page); // lookups then show what answered them
  }

  private InboxNumbers.History history(byte[] inbox, long size, Place place) {
    InboxEpochs epochs = tickets.epochs();
    OptionalLong answers =
        place.epoch.isPresent() ? epochs.shared(place.epoch.getAsLong()) : OptionalLong.empty();
    return new InboxNumbers.History(
        answers.stream().map(count -> ticketStore().lastBefore(inbox, count, size)).findAny(),
        epochs.newest());
  }

  private long expiredThrough(byte[] inbox, InboxNumbers.Start start) {
    TicketStore ticketStore = ticketStore();
    if (start.after() >= start.through()
        || ticketStore.answerAt(inbox, start.after() + 1) != null) {
      return 0;
    }
    long last = ticketStore.lastBefore(inbox, 0, start.through());
    return ticketStore.counts.numbers.seq(inbox, last).orElseThrow();
  }

  /**
   * Whether a reader with no epoch may still call with a seq from a lost history. Every page costs
   * a write meanwhile, so that ends when the first answer with such a seq is dropped for room.
   */
  private boolean reusesNumbers(byte[] inbox) {
    TicketStore ticketStore = ticketStore();
    InboxNumbers numbers = ticketStore.counts.numbers;
    OptionalLong first = numbers.firstReused(inbox);
    if (first.isEmpty()) {
      return false;
    }
    long since = replica.clock().elapsed() - Tickets.KEEP_ANSWERED_MS;
    return numbers.hasFoundRollbackSince(since)
        || ticketStore.answerAt(inbox, first.getAsLong()) != null;
  }

  /** Ends once an answered ticket has something to show, after this long, or if it cannot wait. */
  public CompletableFuture<?> awaitName(Requester requester, Slip slip, long waitMs) {
    long deadline = replica.loop().nanos() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    return views
        .read()
        .thenComposeAsync(_ -> pollName(requester.inbox(), slip, deadline), replica.loop())
        .exceptionally(_ -> false);
  }

  private CompletableFuture<Boolean> pollName(byte[] inbox, Slip slip, long deadline) {
    Question question = slip.question;
    Answer answer =
        Lookup.answer(
            views.latest().zones(), question.name(), question.type(), replica.clock().now());
    return slip.isAnsweredBy(answer)
            || isRefused(slip, answer)
            || replica.loop().nanos() - deadline >= 0
        ? CompletableFuture.completedFuture(true)
        : tickets
            .watchers
            .watch(inbox, NAME_POLL_MS, () -> true)
            .thenCompose(_ -> pollName(inbox, slip, deadline));
  }

  /**
   * Whether this lookup leaves an answered ticket nothing to show, and its origin has just refused
   * to send the name again, as it would for a new ticket.
   */
  public boolean isRefused(Slip slip, Answer answer) {
    return !slip.isAnsweredBy(answer)
        && tickets.refusals.stands(slip.question.name(), replica.clock().elapsed());
  }

  private CompletableFuture<Collected> collect(List<Ticket> page) {
    return withZones(page.stream().map(this::slip).toList());
  }

  private Slip slip(Ticket ticket) {
    TicketStore ticketStore = ticketStore();
    long seq =
        ticket.answered()
            ? ticketStore
                .counts
                .numbers
                .seq(ticket.application().inbox(), ticket.seq())
                .orElse(Slip.UNNUMBERED)
            : 0;
    return new Slip(ticketStore.ids.id(ticket), ticket.question(), seq, ticket.homeless());
  }

  private CompletableFuture<Collected> withZones(List<Slip> slips) {
    return views
        .readAtLeast(views.latest().position())
        .thenApply(view -> new Collected(slips, view.zones()));
  }

  /**
   * When the answer of a ticket that cannot be shown is expected. An answered ticket may need a
   * name that is no longer held, if its alias was changed or its zone was replaced; that is asked
   * for.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // the holder's next call asks again
  public CompletableFuture<Expectation> expectedAt(Slip slip) {
    Question question = slip.question;
    return CompletableFuture.supplyAsync(
        () -> {
          long now = replica.clock().now();
          Zones zones = replica.zones().snapshot();
          Answer answer = Lookup.answer(zones, question.name(), question.type(), now);
          if (!question.isMissedBy(answer, replica.island())) {
            return Expectation.of(now);
          }
          if (slip.seq != 0 && !slip.isAnsweredBy(answer)) {
            tickets.refusals.read(question.name());
          }
          if (slip.seq != 0 && !tickets.partials.isComing(answer.last(), question.type())) {
            replica.propose(new TicketCommand.Refetch(question.name(), question.type()));
          }
          return tickets.partials.expectedAt(answer.last(), question.type());
        },
        replica.loop());
  }
}
