package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.cluster.state.StateContext;
import interisland.replication.partial.wire.PartialTable;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How much of the island's room for names on demand is in use. It has a limit in names, and one in
 * bytes that its smallest gateway sets. All that it counts is replicated, so every member decides
 * alike. See journal/room-for-names.md. The state loop owns it.
 */
public final class Room {
  /** An island whose gateways have yet to state their memory has this many bytes. */
  public static final long ANY = Long.MAX_VALUE;

  /** What an {@link Origin} takes of the heap, with its streams and its zone list. */
  public static final int ORIGIN_BYTES = 10 << 10;

  /** An outstanding name and an open ticket each take this much in their logs' filters. */
  private static final int AWAITED_BYTES = 16;

  /** An origin's newest outstanding names are on the heap too. */
  private static final int NEWEST_NAMES = 1 << 15;

  private static final int NEWEST_BYTES = 96;
  private static final long PROGRAM_HEAP_BYTES = 150 << 20;
  private static final byte[] KEY = PartialTable.ROOM.key().toBytes();

  /** How far each kind of name may fill the room, in hundredths. */
  public enum Mark {
    /** A name that nobody has asked for, or a new ticket of a host that has had many. */
    SPARE(90),
    /** The answer for a host that awaits many. */
    FLOOD(95),
    ASKED(100),
    /** A held name that has grown. It stays at almost any cost, but not at the gateway's. */
    HELD(150);

    private final int percent;

    Mark(int percent) {
      this.percent = percent;
    }

    private long of(long limit) {
      return limit > ANY / 2
          ? limit
          : limit / 100 * percent + Math.ceilDiv(limit % 100 * percent, 100);
    }
  }

  private final StateContext replica;
  private final NameCount count;
  private final IntSupplier origins;
  private LongSupplier nameLimit = () -> ANY;
  private LongSupplier tickets = () -> 0;
  private long bytes = ANY;

  Room(StateContext replica, NameCount count, IntSupplier origins) {
    this.replica = replica;
    this.count = count;
    this.origins = origins;
  }

  /**
   * The bytes that a gateway with this heap has for it. The heap is about half of the machine's
   * memory, and a table needs three times its size.
   */
  public static long forHeap(long heapBytes) {
    return Math.max(heapBytes / 3, (heapBytes - PROGRAM_HEAP_BYTES) / 3 * 2);
  }

  /** Both must be replicated. */
  public void connect(LongSupplier limitOfNames, LongSupplier openTickets) {
    nameLimit = limitOfNames;
    tickets = openTickets;
  }

  public long bytes() {
    return bytes;
  }

  /** Only for a command. */
  public void setBytes(long least) {
    replica.store().put(KEY, new ByteWriter().varint(least).toBytes());
    bytes = least;
  }

  void reload() {
    byte[] row = replica.store().get(KEY);
    bytes = row == null ? ANY : new ByteReader(row).varint();
  }

  public long usedBytes() {
    long awaited = count.awaited;
    long asked = origins.getAsInt();
    return replica.zones().snapshot().partialBytes()
        + asked * ORIGIN_BYTES
        + (awaited + tickets.getAsLong()) * AWAITED_BYTES
        + Math.min(awaited, asked * NEWEST_NAMES) * NEWEST_BYTES;
  }

  /** Negative past the mark. */
  long bytesBelow(Mark mark) {
    return bytes == ANY ? ANY / 2 : mark.of(bytes) - usedBytes();
  }

  long namesBelow(Mark mark) {
    return mark.of(nameLimit.getAsLong()) - count.get();
  }

  /** How many further names could be asked for, each with a ticket, before the mark is passed. */
  public long asksBelow(Mark mark) {
    return Math.min(
        namesBelow(mark), Math.floorDiv(bytesBelow(mark), 2 * AWAITED_BYTES + NEWEST_BYTES));
  }

  /** Whether one more origin may be asked. They stay for good, so they get only half the room. */
  public boolean takesOrigin(Mark mark) {
    return (long) origins.getAsInt() * ORIGIN_BYTES < mark.of(bytes) / 2;
  }

  /** Whether the memory has no room even for a ticket. */
  public boolean isOutOfMemory() {
    return bytesBelow(Mark.ASKED) <= 0;
  }

  /** Why no further name may be asked for, or null if one may. */
  public @Nullable String whyFull(Mark mark, boolean newOrigin) {
    if (asksBelow(mark) > 0 && (!newOrigin || takesOrigin(mark))) {
      return null;
    }
    boolean byNames = namesBelow(mark) <= 0;
    if (mark != Mark.ASKED && whyFull(Mark.ASKED, newOrigin) == null) {
      return "this island is near its limit of %s on demand, and keeps the rest for other addresses"
          .formatted(byNames ? "names" : "memory for names");
    }
    return namesBelow(Mark.ASKED) <= 0
        ? "this island holds or awaits its limit of " + nameLimit.getAsLong() + " names on demand"
        : "this island has used the %d MiB that its smallest gateway has for %s"
            .formatted(
                (asksBelow(Mark.ASKED) > 0 ? bytes / 2 : bytes) >> 20,
                asksBelow(Mark.ASKED) > 0 ? "asking different islands" : "names on demand");
  }
}
