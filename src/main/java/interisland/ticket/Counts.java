package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What is counted for each address and inbox. A sweep forgets those that have not changed since the
 * last one. The state loop owns it.
 */
final class Counts {
  static final long SWEEP_PAUSE_MS = Duration.ofDays(180).toMillis();

  private static final int SLICE = 256;
  private static final int SETTLED_AT_ONCE = 2048;
  private static final byte[] SWEEP = TicketTable.SWEEP.key().toBytes();
  private static final byte[] FIRST = TicketTable.ISSUED.key().toBytes();
  private static final byte[] END = Store.after(TicketTable.INBOX_SIZES.key().toBytes());

  final InboxNumbers numbers;

  private final Store store;
  private final Tallies issued;
  private final Tallies inboxSizes;
  private final Tallies answeredToSecrets;
  private long sweptAt;
  private byte[] cursor = FIRST;

  Counts(Store store, long salt) {
    this.store = store;
    numbers = new InboxNumbers(store);
    issued = new Tallies(store, TicketTable.ISSUED, salt);
    inboxSizes = new Tallies(store, TicketTable.INBOX_SIZES, salt);
    answeredToSecrets = new Tallies(store, TicketTable.ANSWERED_TO_SECRETS, salt);
    byte[] sweep = store.get(SWEEP);
    if (sweep != null) {
      ByteReader in = new ByteReader(sweep);
      sweptAt = in.varint();
      cursor = in.sized();
      numbers.highestForgotten = in.varint();
    }
  }

  /** Brings the counts of these requests' addresses into the processor's cache. */
  void prefetch(List<TicketRequest> requests) {
    issued.prefetch(requests);
    inboxSizes.prefetch(requests);
  }

  long pending(byte[] address) {
    return pending(address, issuedTo(address));
  }

  /** The same, for a caller that has just read {@link #issuedTo}. */
  long pending(byte[] address, long given) {
    return given == 0 ? 0 : given - inboxSize(address) - answeredToSecrets.get(address);
  }

  /**
   * Like {@link #pending}, but for any thread. It may be out by the command that is being applied.
   */
  long peekPending(byte[] address) {
    long given = issued.peek(address);
    return given == 0
        ? 0
        : Math.max(0, given - inboxSizes.peek(address) - answeredToSecrets.peek(address));
  }

  /** How many tickets an address was given, for whichever inbox. */
  long issuedTo(byte[] address) {
    return issued.get(address);
  }

  /** The last place in an inbox. {@link #numbers} gives its seq. */
  long inboxSize(byte[] inbox) {
    return inboxSizes.get(inbox);
  }

  void issue(TicketRequest application) {
    issued.addOne(application.address());
  }

  /** Returns the ticket's place in its inbox. */
  long answer(TicketRequest application) {
    if (!Arrays.equals(application.inbox(), application.address())) {
      answeredToSecrets.addOne(application.address());
    }
    long place = inboxSizes.addOne(application.inbox());
    numbers.filled(application.inbox(), place);
    return place;
  }

  /**
   * Starts the sweeps over. No inbox is then forgotten for a whole pause, so in that time a reader
   * past an inbox's end can only be from the history that the restore lost.
   */
  void restored(long epoch) {
    numbers.restored(epoch);
    startSweepsOver();
  }

  /** The same after a rollback. */
  void wentBack(long time, long elapsed) {
    numbers.wentBack(time, elapsed);
    startSweepsOver();
  }

  private void startSweepsOver() {
    numbers.highestForgotten = 0;
    sweptAt = 0;
    cursor = FIRST;
    store.delete(SWEEP);
  }

  void flush() {
    tables().forEach(Tallies::flush);
  }

  private Stream<Tallies> tables() {
    return Stream.of(issued, inboxSizes, answeredToSecrets);
  }

  boolean isSweepDue(long elapsed) {
    return elapsed - sweptAt > SWEEP_PAUSE_MS;
  }

  /** The predicate says whether an inbox still holds an answer. The first call starts the clock. */
  void sweepSlice(long elapsed, Predicate<byte[]> holdsAnswer) {
    if (sweptAt != 0 && !tables().allMatch(table -> table.settle(SETTLED_AT_ONCE))) {
      return;
    }
    Page page = sweptAt == 0 ? new Page(List.of(), null) : Page.read(store, cursor, END, SLICE);
    for (Page.Row row : page.rows()) {
      byte[] owner = Arrays.copyOfRange(row.key(), FIRST.length, row.key().length);
      boolean address = Arrays.equals(row.key(), 0, FIRST.length, FIRST, 0, FIRST.length);
      if (!(address ? issued : inboxSizes).markIdle(owner) || holdsAnswer.test(owner)) {
        continue;
      }
      if (address && inboxSizes.isIdle(owner) && pending(owner) == 0) {
        issued.forget(owner);
        answeredToSecrets.forget(owner);
        forgetInbox(owner);
      } else if (Requester.isOfSecret(owner)) {
        forgetInbox(owner);
      }
    }
    byte[] next = page.next();
    cursor = next == null ? FIRST : next;
    sweptAt = next == null ? elapsed : sweptAt;
    store.put(
        SWEEP,
        new ByteWriter().varint(sweptAt).sized(cursor).varint(numbers.highestForgotten).toBytes());
  }

  private void forgetInbox(byte[] inbox) {
    numbers.forget(inbox, inboxSize(inbox));
    inboxSizes.forget(inbox);
  }
}
