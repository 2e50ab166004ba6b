package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.dns.Name;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored tickets and their indexes. Invariant: a ticket is either pending, with one row in the
 * waiting table, or answered, with one row in its inbox. The state loop owns it.
 */
final class TicketStore {
  private static final byte[] TOTALS = TicketTable.TOTALS.key().toBytes();

  final TicketIds ids;
  final Counts counts;
  final FlatTickets flat;
  private final Store store;
  private final StoredQueue answered;
  private long issued;
  private long open;

  TicketStore(Store store, byte[] secret) {
    this.store = store;
    ids = new TicketIds(store, secret);
    answered = new StoredQueue(store, TicketTable.ANSWERED.key().toBytes());
    flat = new FlatTickets(store);
    counts = new Counts(store, new ByteReader(Sha256.of(secret, secret)).u64(), flat);
    byte[] totals = store.get(TOTALS);
    if (totals != null) {
      ByteReader in = new ByteReader(totals);
      issued = in.varint();
      open = in.varint();
    }
  }

  long issued() {
    return issued;
  }

  long open() {
    return open;
  }

  boolean holdsAnswer(byte[] inbox) {
    return store.get(inbox(inbox).u64(counts.inboxSize(inbox)).toBytes()) != null;
  }

  void unpin() {
    setNumber(TicketTable.UNPINNED.key().toBytes(), issued);
  }

  long unpinnedThrough() {
    return number(store.get(TicketTable.UNPINNED.key().toBytes()));
  }

  void saveTotals() {
    flat.save();
    store.put(TOTALS, new ByteWriter().varint(issued).varint(open).toBytes());
  }

  @Nullable Ticket get(long number) {
    return flat.has(number) ? flat.get(number) : get(store, number);
  }

  /** Any thread may call. */
  static @Nullable Ticket get(Store store, long number) {
    byte[] value = number == 0 ? null : store.get(key(number));
    return value == null ? null : Ticket.read(number, value);
  }

  /** Any block stands for something, so only a stored ticket with this ID proves it real. */
  @Nullable Ticket find(String id) {
    for (byte[] block : ids.open(id).reversed()) {
      long number = lastNumber(block);
      if (number <= 0 || number > issued) {
        number = first(store.get(latestKey(Arrays.copyOf(block, TicketIds.INDEX_BYTES))));
      }
      Ticket ticket =
          number == 0 ? flat.find(Arrays.copyOf(block, TicketIds.INDEX_BYTES)) : get(number);
      if (ticket != null && ids.id(ticket).equalsIgnoreCase(id)) {
        return ticket;
      }
    }
    return null;
  }

  /** The newest ticket of the requester and question with this fingerprint. */
  @Nullable Ticket latest(byte[] fingerprint) {
    Ticket fresh = flat.find(fingerprint);
    return fresh != null ? fresh : get(number(store.probe(latestKey(fingerprint))));
  }

  /** The same for any thread. */
  static @Nullable Ticket latest(Store store, FlatTickets flat, byte[] fingerprint) {
    Ticket fresh = flat.find(fingerprint);
    return fresh != null ? fresh : get(store, number(store.peek(latestKey(fingerprint))));
  }

  /** The stamp is as in {@link Ticket}, and {@code renewed} says that there is a latest. */
  Ticket add(
      TicketRequest application, byte[] fingerprint, boolean renewed, long stamp, Name awaited) {
    Ticket ticket = new Ticket(++issued, stamp, application, awaited, 0, false);
    open++;
    if (renewed || !ticket.isDerived()) {
      while (flat.size() > 0) {
        indexSome();
      }
      index(ticket, fingerprint, renewed);
    } else {
      flat.add(ticket, fingerprint);
      if (flat.size() > FlatTickets.MAX_TICKETS) {
        indexSome();
      }
    }
    return ticket;
  }

  /** Gives the oldest flat tickets their own rows. */
  void indexSome() {
    synchronized (flat) {
      flat.take(1024).forEach(each -> index(each.ticket(), each.fingerprint(), false));
    }
  }

  private void index(Ticket ticket, byte[] fingerprint, boolean renewed) {
    store.put(key(ticket.number()), ticket.toBytes());
    byte[] latestKey = latestKey(fingerprint);
    ByteWriter numbers = new ByteWriter().varint(ticket.number());
    Ticket first = renewed ? get(first(store.get(latestKey))) : null;
    if (first != null && first.isDerived()) {
      numbers.varint(first.number());
    }
    store.put(latestKey, numbers.toBytes());
    store.put(waitingKey(ticket), ticket.toWaitingBytes());
    counts.issue(ticket.application());
  }

  /** Makes a pending ticket wait for the next name of its chain. */
  void move(Ticket ticket, Name awaited) {
    Ticket moved =
        new Ticket(ticket.number(), ticket.stamp(), ticket.application(), awaited, 0, false);
    store.delete(waitingKey(ticket));
    store.put(waitingKey(moved), moved.toWaitingBytes());
    store.put(key(ticket.number()), moved.toBytes());
  }

  void answer(Ticket ticket, boolean homeless, long now) {
    while (flat.has(ticket.number())) {
      indexSome();
    }
    TicketRequest application = ticket.application();
    long seq = counts.answer(application);
    long number = ticket.number();
    open--;
    store.delete(waitingKey(ticket));
    store.put(
        key(number),
        new Ticket(number, ticket.stamp(), application, ticket.awaited(), seq, homeless).toBytes());
    setNumber(inbox(application.inbox()).u64(seq).toBytes(), number);
    answered.add(new ByteWriter().varint(now).varint(number).toBytes());
  }

  /** Whether a ticket that was answered before this time is still kept. */
  boolean keepsAnswerBefore(long time) {
    return !answered.isEmpty() && new ByteReader(answered.first()).varint() < time;
  }

  void discardOldestAnswer() {
    ByteReader in = new ByteReader(answered.take());
    in.varint();
    Ticket ticket = requireNonNull(get(in.varint()));
    store.delete(key(ticket.number()));
    store.delete(inbox(ticket.application().inbox()).u64(ticket.seq()).toBytes());
    byte[] latestKey = latestKey(ids.fingerprint(ticket.application()));
    if (number(store.get(latestKey)) == ticket.number()) {
      store.delete(latestKey);
    }
  }

  /** The answered tickets of an inbox that follow one place, up to and including another. */
  List<Ticket> inbox(byte[] inbox, long after, long through, int limit) {
    if (after >= through) {
      return List.of();
    }
    byte[] from = inbox(inbox).u64(after + 1).toBytes();
    return Page.read(store, from, inbox(inbox).u64(through + 1).toBytes(), limit).rows().stream()
        .map(row -> requireNonNull(get(new ByteReader(row.value()).varint())))
        .toList();
  }

  /** The tickets that are still kept, from a number on. */
  List<Ticket> from(long number, int limit) {
    return Page.read(store, key(number), key(issued + 1), limit).rows().stream()
        .map(row -> Ticket.read(lastNumber(row.key()), row.value()))
        .toList();
  }

  /** The start of the waiting rows of a name and all below it. A zero ends the name's own. */
  static ByteWriter waitingWithin(Name name) {
    return TicketTable.WAITING.key().raw(name.treeKey());
  }

  /** The row holds all of its ticket, which spares the answering a read at random for each. */
  static Ticket waiter(Page.Row row) {
    byte[] key = row.key();
    byte[] name =
        Arrays.copyOfRange(key, TicketTable.WAITING.key().size(), key.length - 1 - Long.BYTES);
    return Ticket.readWaiting(lastNumber(key), Name.fromTreeKey(name), row.value());
  }

  private static long lastNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  private static byte[] waitingKey(Ticket ticket) {
    return waitingWithin(ticket.awaited()).u8(0).u64(ticket.number()).toBytes();
  }

  private static byte[] key(long number) {
    return TicketTable.TICKETS.key().u64(number).toBytes();
  }

  private static byte[] latestKey(byte[] fingerprint) {
    return TicketTable.LATEST.key().raw(fingerprint).toBytes();
  }

  /** The last of the one or two numbers in a row of latest tickets. */
  private static long first(byte @Nullable [] value) {
    if (value == null) {
      return 0;
    }
    ByteReader in = new ByteReader(value);
    long latest = in.varint();
    return in.remaining() == 0 ? latest : in.varint();
  }

  private static ByteWriter inbox(byte[] inbox) {
    return TicketTable.INBOXES.key().sized(inbox);
  }

  private static long number(byte @Nullable [] value) {
    return value == null ? 0 : new ByteReader(value).varint();
  }

  private void setNumber(byte[] key, long number) {
    store.put(key, new ByteWriter().varint(number).toBytes());
  }
}
