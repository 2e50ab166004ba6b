package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.store.IndexedLog;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored tickets, in two logs. Invariant: between commands, a ticket is in exactly one of them.
 * A pending ticket is found by the name that it awaits and by the {@link SubtreeTags} above that,
 * and an answered one by its place in its inbox. Both are found by their fingerprint, and by their
 * number if that is in their ID. The state loop owns it.
 */
final class TicketStore {
  /** For more subtrees than this, one pass over all tickets is quicker than asking the index. */
  private static final int MAX_SOUGHT_SUBTREES = 64;

  private static final byte[] TOTALS = TicketTable.TOTALS.key().toBytes();
  private static final byte[] UNPINNED = TicketTable.UNPINNED.key().toBytes();

  /**
   * Some of a name's waiting tickets.
   *
   * @param work how many places were looked at
   * @param next the place to go on from, or 0 after the last
   */
  record Waiters(List<Ticket> tickets, int work, long next) {}

  /**
   * The waiting tickets of some pages.
   *
   * @param work how many places were passed over
   * @param next the place to go on from
   */
  record Stretch(List<Ticket> tickets, long work, long next) {}

  final TicketIds ids;
  final Counts counts;

  private final Store store;
  private final IndexedLog waiting;
  private final IndexedLog answered;
  private final SubtreeTags tags;
  private long issued;
  private long open;

  /** Answers expire in order, so this is also the place of the oldest that is kept. */
  private long expired;

  TicketStore(Store store, byte[] secret) {
    this.store = store;
    ids = new TicketIds(store, secret);
    tags = new SubtreeTags(ids);
    waiting = TicketTable.WAITING.log(store);
    answered = TicketTable.ANSWERED.log(store);
    counts = new Counts(store, new ByteReader(Sha256.of(secret, secret)).u64());
    byte[] totals = store.get(TOTALS);
    if (totals != null) {
      ByteReader in = new ByteReader(totals);
      issued = in.varint();
      open = in.varint();
      expired = in.varint();
    }
  }

  long issued() {
    return issued;
  }

  long open() {
    return open;
  }

  /** How many answers were ever given. */
  long answers() {
    return answered.end();
  }

  long keptAnswers() {
    return answered.end() - expired;
  }

  boolean holdsAnswer(byte[] inbox) {
    return answerAt(inbox, counts.inboxSize(inbox)) != null;
  }

  void unpin() {
    store.put(UNPINNED, new ByteWriter().varint(issued).toBytes());
  }

  long unpinnedThrough() {
    byte[] row = store.get(UNPINNED);
    return row == null ? 0 : new ByteReader(row).varint();
  }

  void saveTotals() {
    store.put(TOTALS, new ByteWriter().varint(issued).varint(open).varint(expired).toBytes());
  }

  void flush() {
    waiting.flush();
    answered.flush();
    counts.flush();
  }

  /**
   * The ticket with this ID, or null. Any block decrypts to something, so only a stored ticket
   * proves an ID real.
   */
  @Nullable Ticket find(String id) {
    for (byte[] block : ids.open(id).reversed()) {
      long number = ByteBuffer.wrap(block).getLong(Long.BYTES);
      long hash = number > 0 && number <= issued ? hashOfNumber(number) : hashOf(block);
      for (IndexedLog log : List.of(answered, waiting)) {
        // Oldest first, since only a question's first ticket has a derived ID.
        for (long place : log.find(hash, 0, Integer.MAX_VALUE)) {
          Ticket ticket = get(log, place);
          if (ticket != null && ids.id(ticket).equalsIgnoreCase(id)) {
            return ticket;
          }
        }
      }
    }
    return null;
  }

  /** Makes the {@link #latest} of each of these fingerprints quicker. Any thread may call. */
  void prefetch(List<byte[]> fingerprints) {
    long[] hashes = new long[fingerprints.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = hashOf(fingerprints.get(i));
    }
    waiting.prefetch(hashes);
    answered.prefetch(hashes);
  }

  /** The newest ticket of a requester and question. Any thread may call. */
  @Nullable Ticket latest(TicketRequest application, byte[] fingerprint) {
    long hash = hashOf(fingerprint);
    // In this order, as a ticket is answered before it stops waiting.
    if (!waiting.mayHave(hash) && !answered.mayHave(hash)) {
      return null;
    }
    Predicate<Ticket> isSame = ticket -> ticket.application().isRepeatOf(application);
    Ticket pending = newest(waiting, hash, isSame);
    return pending != null ? pending : newest(answered, hash, isSame);
  }

  /** Whether a pending ticket has been neither answered nor moved. Any thread may call. */
  boolean stillWaits(Ticket ticket) {
    return waiting.get(ticket.place()) != null;
  }

  /** The stamp is as in {@link Ticket}. */
  Ticket add(TicketRequest application, byte[] fingerprint, long stamp, Name awaited) {
    Ticket ticket = pending(++issued, stamp, application, awaited);
    open++;
    append(ticket, fingerprint);
    counts.issue(application);
    return ticket;
  }

  /** Makes a pending ticket wait for the next name of its chain. */
  void move(Ticket ticket, Name awaited) {
    replace(ticket, pending(ticket.number(), ticket.stamp(), ticket.application(), awaited));
  }

  private Ticket pending(long number, long stamp, TicketRequest application, Name awaited) {
    return new Ticket(waiting.end(), number, stamp, application, awaited, 0, false, 0);
  }

  void answer(Ticket ticket, boolean homeless, long now) {
    long seq = counts.answer(ticket.application());
    open--;
    replace(
        ticket,
        new Ticket(
            answered.end(),
            ticket.number(),
            ticket.stamp(),
            ticket.application(),
            ticket.awaited(),
            seq,
            homeless,
            now));
  }

  /**
   * Appends before it removes, so that {@link #latest} on another thread never finds the ticket
   * gone.
   */
  private void replace(Ticket pending, Ticket next) {
    append(next, ids.fingerprint(next.application()));
    waiting.remove(pending.place());
  }

  /** Puts a ticket at the end of its log, and counts nothing. */
  void append(Ticket ticket, byte[] fingerprint) {

    long sought =
        ticket.answered()
            ? hashOfSeq(ticket.application().inbox(), ticket.seq())
            : ids.hash(ticket.awaited().wire());
    long[] hashes =
        ticket.isDerived()
            ? new long[] {sought, hashOf(fingerprint)}
            : new long[] {sought, hashOf(fingerprint), hashOfNumber(ticket.number())};
    if (ticket.answered()) {
      answered.add(ticket.toBytes(), hashes);
    } else {
      waiting.addTagged(ticket.toBytes(), hashes, tags.above(ticket.awaited()));
    }
  }

  /** Whether a ticket that was answered before this time is still kept. */
  boolean keepsAnswerBefore(long time) {
    return expired < answered.end() && requireNonNull(get(answered, expired)).answeredAt() < time;
  }

  void discardOldestAnswer() {
    answered.remove(expired++);
  }

  /** The answered tickets of an inbox that follow one place, up to and including another. */
  List<Ticket> inbox(byte[] inbox, long after, long through, int limit) {
    List<Ticket> page = new ArrayList<>();
    for (long seq = after; seq < through && page.size() < limit; ) {
      Ticket ticket = answerAt(inbox, ++seq);
      if (ticket == null) {
        seq = lastBefore(inbox, 0, through);
      } else {
        page.add(ticket);
      }
    }
    return page;
  }

  /**
   * The last of an inbox's places, up to a given one, whose answer has expired or is among the
   * first so many of the island's. It is 0 if there is none.
   */
  long lastBefore(byte[] inbox, long answers, long through) {
    return lastThat(
        0,
        through,
        seq -> {
          Ticket ticket = answerAt(inbox, seq);
          return ticket == null || ticket.place() < answers;
        });
  }

  /** Searches by halves. The test holds for the first, and never again once it has failed. */
  private static long lastThat(long first, long last, LongPredicate test) {
    long holds = first;
    // The last is tried first, as it is usually the one.
    for (long fails = last + 1, next = last; next > holds; next = (holds + fails) >> 1) {
      if (test.test(next)) {
        holds = next;
      } else {
        fails = next;
      }
    }
    return holds;
  }

  @Nullable Ticket answerAt(byte[] inbox, long seq) {
    return newest(
        answered,
        hashOfSeq(inbox, seq),
        ticket -> ticket.seq() == seq && Arrays.equals(ticket.application().inbox(), inbox));
  }

  /** Looks at up to so many places, from a given one on, for the tickets that await a name. */
  Waiters waitersOf(Name name, long from, int limit) {
    long[] places = waiting.find(ids.hash(name.wire()), from, limit + 1);
    int work = Math.min(places.length, limit);
    List<Ticket> tickets = new ArrayList<>(work);
    for (int i = 0; i < work; i++) {
      Ticket ticket = get(waiting, places[i]);
      if (ticket != null && ticket.awaited().equals(name)) {
        tickets.add(ticket);
      }
    }
    return new Waiters(tickets, work, places.length > limit ? places[limit] : 0);
  }

  /** The place after that of every pending ticket. */
  long waitingEnd() {
    return waiting.end();
  }

  /** The first pending tickets from one place up to, and not including, another. */
  List<Ticket> waiting(long from, long to, int limit) {
    return tickets(waiting.read(from, to, limit));
  }

  /** False only if no ticket awaits the apex or a name below it. */
  boolean mayWaitWithin(Name apex) {
    return open > 0 && (apex.isRoot() || pagesWithin(Set.of(apex), 0, 1).length > 0);
  }

  /**
   * About so many pending tickets from one place up to, and not including, another. Those that it
   * passes over await no name at or below any of the apexes.
   */
  Stretch waitingWithin(Set<Name> apexes, long from, long to, int limit) {
    if (apexes.size() > MAX_SOUGHT_SUBTREES || apexes.contains(Name.ROOT)) {
      List<Ticket> read = waiting(from, to, limit);
      long next = read.size() < limit ? to : read.getLast().place() + 1;
      return new Stretch(read, next - from, next);
    }
    List<Ticket> read = new ArrayList<>();
    long[] pages = pagesWithin(apexes, from, Math.ceilDiv(limit, waiting.pageSize()));
    long next = to;
    for (long page : pages) {
      next = Math.min(page + waiting.pageSize(), to);
      read.addAll(waiting(Math.max(page, from), next, Integer.MAX_VALUE));
    }
    return new Stretch(read, (long) (pages.length + apexes.size()) * waiting.pageSize(), next);
  }

  private long[] pagesWithin(Set<Name> apexes, long from, int limit) {
    long[] hashes =
        apexes.stream()
            .flatMapToLong(apex -> LongStream.of(ids.hash(apex.wire()), tags.below(apex)))
            .toArray();
    return waiting.findPages(hashes, from, limit);
  }

  /** The place of the first ticket that was answered at this time or later, and is kept. */
  long firstAnswerSince(long time) {
    return lastThat(
            expired - 1,
            answered.end() - 1,
            place -> requireNonNull(get(answered, place)).answeredAt() < time)
        + 1;
  }

  /** The first answered tickets from a place on. */
  List<Ticket> answered(long from, int limit) {
    return tickets(answered.read(Math.max(from, expired), Long.MAX_VALUE, limit));
  }

  private static List<Ticket> tickets(List<IndexedLog.Entry> entries) {
    return entries.stream().map(entry -> Ticket.read(entry.place(), entry.record())).toList();
  }

  private static @Nullable Ticket newest(IndexedLog log, long hash, Predicate<Ticket> isSought) {
    IndexedLog.Entry entry = log.findNewest(hash, record -> isSought.test(Ticket.read(0, record)));
    return entry == null ? null : Ticket.read(entry.place(), entry.record());
  }

  private static @Nullable Ticket get(IndexedLog log, long place) {
    byte[] record = log.get(place);
    return record == null ? null : Ticket.read(place, record);
  }

  private static long hashOf(byte[] fingerprint) {
    return ByteBuffer.wrap(fingerprint).getLong();
  }

  private long hashOfNumber(long number) {
    return ids.hash(new ByteWriter(Long.BYTES).u64(number).finish());
  }

  private long hashOfSeq(byte[] inbox, long seq) {
    return ids.hash(new ByteWriter().sized(inbox).varint(seq).toBytes());
  }
}
