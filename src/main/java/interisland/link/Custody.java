package interisland.link;

import interisland.codec.ByteWriter;
import interisland.codec.Cbor;
import interisland.store.Keyspace;
import interisland.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The parcels that a party answers for, and which of them are in flight, in a store. A gateway's is
 * replicated state. One loop owns it, but any thread may {@link #read}.
 */
public final class Custody {
  /** About 4 GB. Parcels passing through are turned away past it, or past half of it in a lane. */
  public static final long MAX_PARCELS = 3_000_000;

  /** What a link starts from. */
  public record Snapshot(SortedMap<Lane, Ranges> held, List<Flight> flights, List<String> silent) {}

  /** Makes parcels from references, on any thread. */
  public interface Maker {
    /** The same bytes each time, or null once the parcel need not go. */
    @Nullable Parcel make(byte[] reference);
  }

  private record Shelf(Lane lane, long next, Ranges held) {}

  /** Post has the other tables of the keyspace. */
  private static final int PARCELS = 0;

  private static final int SHELVES = 1;
  private static final int FLIGHTS = 2;
  private static final byte[] SILENT = Keyspace.POST.key(7).toBytes();
  private static final int SHARED = 0x80;

  /**
   * The first byte of a reference. A parcel starts with its source, and no party has this number.
   */
  private static final byte REFERENCE = 0;

  private static final int MAX_SINGLE_DELETES = 256;

  private final Store store;
  private final long limit;
  private final Maker maker;
  // An empty shelf stays, so that an index is never used twice and a late release is harmless.
  private final Map<Lane, Shelf> shelves = new TreeMap<>();
  private final Set<Lane> changed = new TreeSet<>();
  private final Map<Lane, Duplicates> duplicates = new TreeMap<>();
  private List<String> silent = List.of();
  private long parcels;

  public Custody(Store store, long limit) {
    this(store, limit, _ -> null);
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
    parcels = 0;
    byte[] names = store.get(SILENT);
    silent = names == null ? List.of() : List.of(Cbor.decode(names, String[].class));
    for (Shelf shelf : all(SHELVES, Shelf.class)) {
      shelves.put(shelf.lane(), shelf);
      parcels += shelf.held().size();
    }
  }

  /** Writes the lanes' tables of contents. Parcels added since the last flush go in a crash. */
  public void flush() {
    changed.forEach(lane -> store.put(key(SHELVES, lane).toBytes(), Cbor.encode(shelf(lane))));
    changed.clear();
  }

  public boolean hasRoom(Lane lane) {
    return parcels < limit && shelf(lane).held().size() < limit / 2;
  }

  /** Returns the parcel's index in its lane. */
  public long add(Lane lane, Parcel parcel) {
    return add(lane, parcel.toBytes());
  }

  /** Holds a parcel of our own as a reference, from which it is made each time that it is read. */
  public long addReference(Lane lane, byte[] reference) {
    return add(lane, new ByteWriter().u8(REFERENCE).raw(reference).toBytes());
  }

  private long add(Lane lane, byte[] row) {
    Shelf shelf = shelf(lane);
    store.put(key(PARCELS, lane).u64(shelf.next()).toBytes(), row);
    shelf.held().add(shelf.next());
    shelves.put(lane, new Shelf(lane, shelf.next() + 1, shelf.held()));
    changed.add(lane);
    parcels++;
    return shelf.next();
  }

  /** Whether the very same parcel is among the lane's latest, and still held. */
  boolean holds(Lane lane, Parcel parcel) {
    Shelf shelf = shelf(lane);
    return !shelf.held().isEmpty()
        && duplicates
            .computeIfAbsent(lane, _ -> new Duplicates(index -> readHeld(lane, index)))
            .holds(parcel.toBytes(), shelf.held().first(), shelf.next());
  }

  byte @Nullable [] readHeld(Lane lane, long index) {
    return shelf(lane).held().contains(index) ? read(lane, index) : null;
  }

  byte @Nullable [] read(Lane lane, long index) {
    byte[] row = store.get(key(PARCELS, lane).u64(index).toBytes());
    if (row == null || row[0] != REFERENCE) {
      return row;
    }
    Parcel parcel = maker.make(Arrays.copyOfRange(row, 1, row.length));
    return parcel == null ? null : parcel.toBytes();
  }

  /** The neighbours that the sender last reported silent. */
  public Set<String> silent() {
    return Set.copyOf(silent);
  }

  /** Sorts crates by the plan at this time, round the silent. */
  public Sorter sorter(Topology topology, long time) {
    return new Sorter(topology, silent(), time);
  }

  void apply(Progress progress) {
    flush(); // a crash must not keep a flight, and then give its indexes to other parcels
    progress.begun().forEach(flight -> store.put(key(flight), Cbor.encode(flight)));
    release(progress.released());
    progress.ended().forEach(flight -> store.delete(key(flight)));
    if (progress.silent() != null) {
      silent = progress.silent();
      store.put(SILENT, Cbor.encode(silent));
    }
  }

  void release(List<Progress.Release> releases) {
    Map<Lane, Ranges> released = new TreeMap<>();
    for (Progress.Release release : releases) {
      released.computeIfAbsent(release.lane(), _ -> new Ranges()).add(release.from(), release.to());
    }
    released.forEach((lane, indexes) -> indexes.runs().forEach(run -> release(lane, run)));
  }

  private void release(Lane lane, Ranges.Run indexes) {
    for (Ranges.Run run : shelf(lane).held().remove(indexes.from(), indexes.to())) {
      deleteRun(store, index -> key(PARCELS, lane).u64(index).toBytes(), run);
      parcels -= run.to() - run.from();
      changed.add(lane);
    }
    if (shelf(lane).held().isEmpty()) {
      duplicates.remove(lane);
    }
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
    SortedMap<Lane, Ranges> held = new TreeMap<>();
    shelves.forEach((lane, shelf) -> held.put(lane, Ranges.read(shelf.held().toBytes())));
    return new Snapshot(held, all(FLIGHTS, Flight.class), silent);
  }

  /** The index that the lane's next parcel will get. */
  public long next(Lane lane) {
    return shelf(lane).next();
  }

  public boolean holdsBelow(Lane lane, long index) {
    return shelf(lane).held().first() < index;
  }

  public long parcels() {
    return parcels;
  }

  private Shelf shelf(Lane lane) {
    Shelf shelf = shelves.get(lane);
    return shelf != null ? shelf : new Shelf(lane, 0, new Ranges());
  }

  private <T> List<T> all(int table, Class<T> type) {
    List<T> values = new ArrayList<>();
    store.scanPrefix(
        Keyspace.POST.key(table).toBytes(), (key, value) -> values.add(Cbor.decode(value, type)));
    return values;
  }

  private static ByteWriter key(int table, Lane lane) {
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
