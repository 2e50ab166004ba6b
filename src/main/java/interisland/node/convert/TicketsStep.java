package interisland.node.convert;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.ask.Arrival;
import interisland.ticket.TicketLoader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Moves the tickets from a row each, and four indexes, into their two logs. Their numbers, IDs and
 * places in inboxes stay. It follows {@link EarlyStampsStep}, which amends the times of answers.
 */
final class TicketsStep implements Step {
  private static final int TOTALS = 1;
  private static final int TICKETS = 2;
  private static final int ANSWERED = 8;
  private static final int NAME_WAKES = 9;
  private static final int ZONE_WAKES = 10;

  /** Also the indexes by fingerprint, by awaited name and by inbox. */
  static final List<Integer> DROPPED = List.of(TICKETS, 3, 4, 7, ANSWERED, NAME_WAKES, ZONE_WAKES);

  @Override
  public void rewrite(Format4 old, Conversion next) {
    convert(next.store());
  }

  static void convert(Store store) {
    byte[] totals = store.get(table(TOTALS));
    if (totals != null) {
      // No answer has yet expired from the new log.
      store.put(table(TOTALS), new ByteWriter().raw(totals).varint(0).toBytes());
    }
    try (TicketLoader loader = new TicketLoader(store)) {
      Page.walk(
          store,
          table(TICKETS),
          row -> {
            if (isPending(row.value())) {
              long number = ByteBuffer.wrap(row.key()).getLong(Keyspace.TABLE_BYTES);
              loader.add(record(number, 0, row.value()));
            }
          });
      forEachItem(
          store,
          ANSWERED,
          in -> {
            long time = in.varint();
            long number = in.varint();
            byte[] row = store.get(Keyspace.TICKET.key(TICKETS).u64(number).toBytes());
            loader.add(record(number, time, requireNonNull(row, "an answered ticket")));
          });
      forEachItem(store, NAME_WAKES, in -> wake(loader, in));
      forEachItem(store, ZONE_WAKES, in -> loader.wakeWithin(Name.fromWire(in.sized())));
    }
    DROPPED.forEach(table -> store.deletePrefix(table(table)));
  }

  /** A wake that was under way begins again, and finds only the tickets that still wait. */
  @SuppressWarnings("EnumOrdinal") // the order is the format
  private static void wake(TicketLoader loader, ByteReader in) {
    Name name = Name.fromWire(in.sized());
    Arrival arrival = Arrival.values()[in.u8()];
    in.sized();
    loader.wake(name, arrival, in.remaining() > 0 ? in.varint() : 0);
  }

  private static boolean isPending(byte[] row) {
    ByteReader in = new ByteReader(row);
    if (in.varint() == 0) { // the epoch
      in.varint(); // the era
    }
    in.sized(); // the inbox
    in.sized(); // the address
    in.sized(); // the name
    in.varint(); // the type
    in.u8(); // whether to confirm
    return in.varint() >>> 1 == 0; // the place in the inbox
  }

  private static byte[] record(long number, long answeredAt, byte[] row) {
    return new ByteWriter().varint(number).varint(answeredAt).raw(row).toBytes();
  }

  /** A queue keeps its ends under the bare prefix. */
  private static void forEachItem(Store store, int queue, Consumer<ByteReader> action) {
    Page.walk(
        store,
        table(queue),
        row -> {
          if (row.key().length > Keyspace.TABLE_BYTES) {
            action.accept(new ByteReader(row.value()));
          }
        });
  }

  private static byte[] table(int number) {
    return Keyspace.TICKET.key(number).toBytes();
  }
}
