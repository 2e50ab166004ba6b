package interisland.dtn.link.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.routing.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The packets that a party answers for, and which of them are in flight, in a store. A gateway's is
 * replicated state. One loop owns it, but any thread may {@link #read}.
 */
public final class Custody {
  /** About 4 GB. Packets passing through are turned away past it, or past half of it in a lane. */
  public static final long MAX_PACKETS = 3_000_000;

  /** What a link starts from. */
  public record Snapshot(
      SortedMap<CustodyQueue, Ranges> held, List<Flight> flights, List<String> silent) {}

  /** Makes packets from references, on any thread. */
  public interface Maker {
    /**
     * Makes the packet that a reference names. It gives the same bytes until a key changes, or null
     * once the packet need not go.
     *
     * @param offset the packet's place among those that were added with the reference
     * @param asSent whether to give null, too, if a key has changed since the reference was made
     */
    @Nullable Packet make(byte[] reference, int offset, boolean asSent);
  }

  /**
   * A lane's table of contents.
   *
   * @param runs for each row that stands for several packets, its first index by its last
   */
  private record Shelf(
      CustodyQueue lane,
      long next,
      Ranges held,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          ConcurrentSkipListMap<Long, Long> runs) {}

  /** Post has the other tables of the keyspace. */
  private static final int PACKETS = 0;

  private static final int SHELVES = 1;
  private static final int FLIGHTS = 2;
  private static final int LAST_PULSES = 30;
  private static final int SPENDING = 31;
  private static final byte[] SILENT = Keyspace.POST.key(7).toBytes();
  private static final int SHARED = 0x80;

  /**
   * The first byte of a reference. A packet starts with its source, and no party has this number.
   */
  private static final byte REFERENCE = 0;

  private static final int MAX_SINGLE_DELETES = 256;

  private final Store store;
  private final long limit;
  private final Maker maker;
  // An empty shelf stays, so that an index is never used twice and a late release is harmless.
  private final Map<CustodyQueue, Shelf> shelves = new ConcurrentHashMap<>();
  private final Set<CustodyQueue> changed = new TreeSet<>();
  private final Map<CustodyQueue, Duplicates> duplicates = new TreeMap<>();
  private final Map<CustodyQueue, Long> packetsByFlow = new ConcurrentHashMap<>();
  private volatile Set<String> silent = Set.of();
  private ObjLongConsumer<CustodyQueue> replaced = (_, _) -> {};
  private long packets;

  public Custody(Store store, long limit) {
    this(store, limit, (_, _, _) -> null);
  }

  public Custody(Store store, long limit, Maker maker) {
    this.maker = maker;
    this.store = store;
    this.limit = limit;
  }

  public void reload() {
    shelves.clear();
    changed.clear();
    duplicates.clear();
    packets = 0;
    packetsByFlow.clear();
    byte[] names = store.get(SILENT);
    silent = names == null ? Set.of() : Set.of(Cbor.decode(names, String[].class));
    for (Shelf shelf : all(SHELVES, Shelf.class)) {
      shelves.put(shelf.lane(), shelf);
      count(shelf.lane(), shelf.held().size());
    }
  }

  /** Writes the lanes' tables of contents. Packets added since the last flush go in a crash. */
  public void flush() {
    changed.forEach(this::save);
    changed.clear();
  }

  private void save(CustodyQueue lane) {
    store.put(key(SHELVES, lane).toBytes(), Cbor.encode(shelf(lane)));
  }

  public boolean hasRoom(CustodyQueue lane) {
    return packets < limit && shelf(lane).held().size() < limit / 2;
  }

  /** Returns the packet's index in its lane. A pulse replaces the last of its source and topic. */
  public long add(CustodyQueue lane, Packet packet) {
    long index = add(lane, packet.toBytes(), 1);
    if (packet.pulse() && !lane.shared()) {
      byte[] key = key(LAST_PULSES, lane).varint(packet.source()).varint(packet.topic()).toBytes();
      byte[] row = store.get(key);
      long last = row == null ? index : new ByteReader(row).varint();
      // After a crash, another packet may have been given that index.
      byte[] held = last < index ? readHeld(lane, last) : null;
      if (held != null && Packet.read(held).isReplacedBy(packet)) {
        release(lane, new Ranges.Run(last, last + 1));
        replaced.accept(lane, last);
      }
      store.put(key, new ByteWriter().varint(index).toBytes());
    }
    return index;
  }

  /** The listener hears the lane and index of each pulse that is replaced. */
  public void onReplaced(ObjLongConsumer<CustodyQueue> listener) {
    replaced = listener;
  }

  /**
   * Holds so many packets of our own as a reference, from which each is made when it is read.
   * Returns the index of the first.
   */
  public long addReferences(CustodyQueue lane, byte[] reference, int count) {
    return add(lane, new ByteWriter().u8(REFERENCE).varint(count).raw(reference).toBytes(), count);
  }

  /** The row is kept under the index of its last packet. */
  private long add(CustodyQueue lane, byte[] row, int count) {
    Shelf shelf = shelf(lane);
    long end = shelf.next() + count;
    store.put(key(PACKETS, lane).u64(end - 1).toBytes(), row);
    shelf.held().add(shelf.next(), end);
    if (count > 1) {
      shelf.runs().put(end - 1, shelf.next());
    }
    shelves.put(lane, new Shelf(lane, end, shelf.held(), shelf.runs()));
    changed.add(lane);
    count(lane, count);
    return shelf.next();
  }

  private void count(CustodyQueue lane, long more) {
    packets += more;
    packetsByFlow.merge(CustodyQueue.planned(lane.priority(), lane.destination()), more, Long::sum);
  }

  /** How many packets of a priority are held for there, whoever gave them. Any thread may call. */
  public long packetsFor(String destination, int priority) {
    return packetsByFlow.getOrDefault(CustodyQueue.planned(priority, destination), 0L);
  }

  /** Whether the very same packet is among the lane's latest, and still held. */
  public boolean holds(CustodyQueue lane, Packet packet) {
    Shelf shelf = shelf(lane);
    return !shelf.held().isEmpty()
        && duplicates
            .computeIfAbsent(lane, _ -> new Duplicates(index -> readHeld(lane, index)))
            .holds(packet.toBytes(), shelf.held().first(), shelf.next());
  }

  byte @Nullable [] readHeld(CustodyQueue lane, long index) {
    return shelf(lane).held().contains(index) ? read(lane, index) : null;
  }

  public byte @Nullable [] read(CustodyQueue lane, long index) {
    return read(lane, index, false);
  }

  /** For a repair, which must be a sum of the very bytes that an earlier sender sent. */
  public byte @Nullable [] readAsSent(CustodyQueue lane, long index) {
    return read(lane, index, true);
  }

  private byte @Nullable [] read(CustodyQueue lane, long index, boolean asSent) {
    var run = shelf(lane).runs().ceilingEntry(index);
    long last = run != null && run.getValue() <= index ? run.getKey() : index;
    byte[] row = store.get(key(PACKETS, lane).u64(last).toBytes());
    if (row == null || row[0] != REFERENCE) {
      return row;
    }
    ByteReader in = new ByteReader(row);
    var _ = in.u8();
    long first = last + 1 - in.varint();
    Packet packet = maker.make(in.raw(in.remaining()), (int) (index - first), asSent);
    return packet == null ? null : packet.toBytes();
  }

  /** The neighbours that the sender last reported silent. Any thread may call. */
  public Set<String> silent() {
    return silent;
  }

  /** What senders have reported of a party whose contacts have a cap. Any thread may call. */
  public Optional<Spending> spending(String party) {
    return Optional.ofNullable(store.get(spendingKey(party)))
        .map(row -> Cbor.decode(row, Spending.class));
  }

  private static byte[] spendingKey(String party) {
    return Keyspace.POST.key(SPENDING).text(party).toBytes();
  }

  /** Sorts multicast packets by the plan at this time, round the silent. */
  public MulticastSplitter sorter(Topology topology, long time) {
    return new MulticastSplitter(topology, silent(), time);
  }

  public void apply(Progress progress) {
    for (Flight flight : progress.begun()) {
      // A crash must not keep a flight, and then give its indexes to other packets.
      if (changed.remove(flight.lane())) {
        save(flight.lane());
      }
      store.put(key(flight), Cbor.encode(flight));
    }
    release(progress.released());
    progress.ended().forEach(flight -> store.delete(key(flight)));
    progress.spent().forEach(this::raise);
    if (progress.silent() != null) {
      silent = Set.copyOf(progress.silent());
      store.put(SILENT, Cbor.encode(progress.silent()));
    }
  }

  /** A report that had to be repeated may come after a later one, for which its sender waits. */
  private void raise(Spending next) {
    if (spending(next.party()).filter(last -> last.total() > next.total()).isEmpty()) {
      store.put(spendingKey(next.party()), Cbor.encode(next));
    }
  }

  public void release(List<Progress.Release> releases) {
    Map<CustodyQueue, Ranges> released = new TreeMap<>();
    for (Progress.Release release : releases) {
      released.computeIfAbsent(release.lane(), _ -> new Ranges()).add(release.from(), release.to());
    }
    released.forEach((lane, indexes) -> indexes.runs().forEach(run -> release(lane, run)));
  }

  private void release(CustodyQueue lane, Ranges.Run indexes) {
    for (Ranges.Run run : shelf(lane).held().remove(indexes.from(), indexes.to())) {
      deleteRows(shelf(lane), run);
      count(lane, run.from() - run.to());
      changed.add(lane);
    }
    if (shelf(lane).held().isEmpty()) {
      duplicates.remove(lane);
    }
  }

  /** Deletes the rows of packets that are no longer held. A row of several goes with the last. */
  private void deleteRows(Shelf shelf, Ranges.Run released) {
    Ranges rows = new Ranges();
    rows.add(released.from(), released.to());
    for (var run : shelf.runs().tailMap(released.from()).entrySet()) {
      long first = run.getValue();
      long last = run.getKey();
      if (first >= released.to()) {
        break;
      }
      rows.remove(first, last + 1);
      if (shelf.held().count(first, last + 1) == 0) {
        rows.add(last);
        shelf.runs().remove(last);
      }
    }
    rows.runs()
        .forEach(
            run -> deleteRun(store, index -> key(PACKETS, shelf.lane()).u64(index).toBytes(), run));
  }

  /** Deletes numbered keys. A range costs the store more than a few keys, and less than many. */
  public static void deleteRun(Store store, LongFunction<byte[]> key, Ranges.Run run) {
    if (run.to() - run.from() > MAX_SINGLE_DELETES) {
      store.deleteRange(key.apply(run.from()), key.apply(run.to()));
    } else {
      for (long number = run.from(); number < run.to(); number++) {
        store.delete(key.apply(number));
      }
    }
  }

  public Snapshot snapshot() {
    SortedMap<CustodyQueue, Ranges> held = new TreeMap<>();
    shelves.forEach((lane, shelf) -> held.put(lane, Ranges.read(shelf.held().toBytes())));
    return new Snapshot(held, all(FLIGHTS, Flight.class), silent.stream().sorted().toList());
  }

  /** The index that the lane's next packet will get. Any thread may call. */
  public long next(CustodyQueue lane) {
    return shelf(lane).next();
  }

  /** Every lane that has ever had a packet. */
  public Set<CustodyQueue> lanes() {
    return Set.copyOf(shelves.keySet());
  }

  public boolean holdsBelow(CustodyQueue lane, long index) {
    return shelf(lane).held().first() < index;
  }

  public long packets() {
    return packets;
  }

  private Shelf shelf(CustodyQueue lane) {
    Shelf shelf = shelves.get(lane);
    return shelf != null ? shelf : new Shelf(lane, 0, new Ranges(), new ConcurrentSkipListMap<>());
  }

  private <T> List<T> all(int table, Class<T> type) {
    List<T> values = new ArrayList<>();
    store.scanPrefix(
        Keyspace.POST.key(table).toBytes(), (key, value) -> values.add(Cbor.decode(value, type)));
    return values;
  }

  private static ByteWriter key(int table, CustodyQueue lane) {
    return Keyspace.POST
        .key(table)
        .text(lane.destination())
        .u8(lane.priority() | (lane.shared() ? SHARED : 0))
        .text(lane.previous());
  }

  private static byte[] key(Flight flight) {
    return Keyspace.POST
        .key(FLIGHTS)
        .text(flight.neighbour())
        .u32(flight.session())
        .u64(flight.sequence())
        .toBytes();
  }
}
