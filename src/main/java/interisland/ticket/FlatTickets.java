package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest tickets, which are stored as one row for each command and indexed only in memory. The
 * state loop changes it, and any thread may read.
 */
final class FlatTickets {
  static final int MAX_TICKETS = 1 << 18;

  private static final int RING = 2 * MAX_TICKETS;

  /** A ticket that is to get its own rows. */
  record Flat(byte[] fingerprint, Ticket ticket) {}

  private final Store store;
  private final byte[][] records = new byte[RING][];
  private final long[] lastInSlot = new long[RING];
  private final long[] beforeInSlot = new long[RING];
  private final Map<Host, Integer> byAddress = new HashMap<>();
  private final Deque<Long> rowEnds = new ArrayDeque<>();
  private final ByteWriter unsaved = new ByteWriter();
  private long last;
  private int size;

  FlatTickets(Store store) {
    this.store = store;
    Page.walk(
        store,
        TicketTable.FLAT.key().toBytes(),
        row -> {
          for (ByteReader in = new ByteReader(row.value()); in.remaining() > 0; ) {
            long number = in.varint();
            byte[] record = in.sized();
            index(read(number, record).ticket, record);
          }
          rowEnds.add(last);
        });
  }

  synchronized int size() {
    return size;
  }

  synchronized void add(Ticket ticket, byte[] fingerprint) {
    byte[] record = new ByteWriter().raw(fingerprint).raw(ticket.toBytes()).toBytes();
    unsaved.varint(ticket.number()).sized(record);
    index(ticket, record);
  }

  private void index(Ticket ticket, byte[] record) {
    last = ticket.number();
    size++;
    records[(int) (last % RING)] = record;
    beforeInSlot[(int) (last % RING)] = lastInSlot[slot(record)];
    lastInSlot[slot(record)] = last;
    byAddress.merge(Host.of(ticket.application().address()), 1, Integer::sum);
  }

  /** Ends a command's row. */
  synchronized void save() {
    if (unsaved.size() > 0) {
      store.put(TicketTable.FLAT.key().u64(last).toBytes(), unsaved.toBytes());
      rowEnds.add(last);
      unsaved.clear();
    }
  }

  synchronized long countOf(byte[] address) {
    return byAddress.getOrDefault(Host.of(address), 0);
  }

  synchronized boolean has(long number) {
    return number > last - size && number <= last;
  }

  synchronized @Nullable Ticket get(long number) {
    return has(number) ? read(number, records[(int) (number % RING)]).ticket : null;
  }

  synchronized @Nullable Ticket find(byte[] fingerprint) {
    for (long at = lastInSlot[slot(fingerprint)]; has(at); at = beforeInSlot[(int) (at % RING)]) {
      if (Arrays.equals(
          records[(int) (at % RING)], 0, fingerprint.length, fingerprint, 0, fingerprint.length)) {
        return get(at);
      }
    }
    return null;
  }

  /** Takes out the tickets of the oldest rows, until there are this many. */
  synchronized List<Flat> take(int count) {
    save();
    List<Flat> taken = new ArrayList<>();
    while (taken.size() < count && !rowEnds.isEmpty()) {
      long end = rowEnds.remove();
      store.delete(TicketTable.FLAT.key().u64(end).toBytes());
      for (long number = last - size + 1; number <= end; number++, size--) {
        taken.add(read(number, records[(int) (number % RING)]));
        byAddress.computeIfPresent(
            Host.of(taken.getLast().ticket.application().address()),
            (_, left) -> left == 1 ? null : left - 1);
      }
    }
    return taken;
  }

  private static Flat read(long number, byte[] record) {
    ByteReader in = new ByteReader(record);
    return new Flat(in.raw(TicketIds.INDEX_BYTES), Ticket.read(number, in.raw(in.remaining())));
  }

  private static int slot(byte[] fingerprint) {
    return ByteBuffer.wrap(fingerprint).getInt() & (RING - 1);
  }
}
