package interisland.replication.feed.model;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.zones.StoredUpload;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.StoredMap;
import interisland.zone.Head;
import interisland.zone.journal.Ledger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Full copies in the store: those still arriving, and sealed ones kept for subscribers. Only the
 * origin can seal a copy, so a forwarder passes on the very parts that it received.
 */
public final class Copies {
  static final long MAX_COPY_BYTES = 8L << 30;

  /** Stored parts, with a hash chained over them. */
  public record Parts(long folder, int count, long bytes, byte[] hash) {}

  public record Kept(Parts parts, Head head, Stamp changed, long confirmedAt, Seals.Place place) {}

  private final StateContext replica;
  private final String origin;
  private final Seals seals;
  private final StoredMap<Parts> staged;
  private final StoredMap<Kept> kept;

  /** The copies that followers start from, which no later copy replaces. */
  private final StoredMap<Kept> first;

  /** By folder, the staged copies that this node is building as they come. */
  private final Map<Long, StoredUpload> building = new HashMap<>();

  Copies(StateContext replica, String origin, Seals seals) {
    Store store = replica.store();
    this.replica = replica;
    this.origin = origin;
    this.seals = seals;
    staged = new StoredMap<>(store, FeedTable.STAGINGS.key(origin), Parts.class);
    kept = new StoredMap<>(store, FeedTable.COPIES.key(origin), Kept.class);
    first = new StoredMap<>(store, FeedTable.FIRST_COPIES.key(origin), Kept.class);
  }

  /** Extends the chained hash by one part. The hash of no parts is empty. */
  public static byte[] hashWith(byte[] hash, byte[] part) {
    return Sha256.of(new ByteWriter().sized(hash).toBytes(), part);
  }

  /** The staged parts that a part with this index follows. The first starts afresh. */
  public Parts before(long id, int index, LongSupplier newFolder) {
    if (index == 0) {
      return new Parts(newFolder.getAsLong(), 0, 0, new byte[0]);
    }
    Parts parts = staged.get(id);
    if (parts == null || parts.count() != index || parts.bytes() > MAX_COPY_BYTES) {
      throw new MalformedException("a part of a full copy is out of order, or one too many");
    }
    return parts;
  }

  public Parts stage(long id, Parts before, byte[] part) {
    if (before.count() == 0) {
      dropStaged(id);
    }
    upload(before).append(before.count(), part);
    Parts parts =
        new Parts(
            before.folder(),
            before.count() + 1,
            before.bytes() + part.length,
            hashWith(before.hash(), part));
    staged.put(id, parts);
    return parts;
  }

  /** Any thread may call. */
  public byte[] part(Parts parts, int index) {
    return upload(parts).part(index);
  }

  /** Builds the staged parts in the background. It changes no replicated state. */
  public void buildAhead(Name apex, Parts parts) {
    building
        .computeIfAbsent(parts.folder(), _ -> upload(parts))
        .buildAhead(apex, null, parts.count(), false);
  }

  /** See {@link StoredUpload#finishWith}. */
  public Supplier<Ledger.Copy> finishWith(Name apex, Parts before, byte[] last) {
    StoredUpload begun = building.remove(before.folder());
    return (begun == null ? upload(before) : begun).finishWith(apex, before.count(), last);
  }

  /** Keeps the staged parts, in place of any older copy. */
  public void keep(long id, Head head, Stamp changed, long confirmedAt, Seals.Place place) {
    dropKept(id);
    Parts parts = requireNonNull(staged.remove(id));
    building.remove(parts.folder());
    kept.put(id, new Kept(parts, head, changed, confirmedAt, place));
  }

  public @Nullable Parts staged(long id) {
    return staged.get(id);
  }

  /** The zone's staged or kept parts that are in this folder. */
  public @Nullable Parts inFolder(long id, long folder) {
    return Stream.concat(
            Stream.of(kept.get(id), first.get(id)).filter(Objects::nonNull).map(Kept::parts),
            Stream.ofNullable(staged.get(id)))
        .filter(parts -> parts.folder() == folder)
        .findFirst()
        .orElse(null);
  }

  public @Nullable Kept kept(long id) {
    return kept.get(id);
  }

  public @Nullable Kept first(long id) {
    return first.get(id);
  }

  /** Makes the kept copy the zone's first. */
  public void keepAsFirst(long id) {
    drop(first.get(id));
    first.put(id, requireNonNull(kept.remove(id)));
  }

  /** The first copy becomes an ordinary one, unless a later one is kept. */
  void endFirst(long id) {
    Kept old = first.remove(id);
    if (old != null && kept.get(id) == null) {
      kept.put(id, old);
    } else {
      drop(old);
    }
  }

  public void dropKept(long id) {
    drop(kept.remove(id));
  }

  public void dropFirst(long id) {
    drop(first.remove(id));
  }

  private void drop(@Nullable Kept old) {
    if (old != null) {
      delete(old.parts());
      seals.drop(old.place());
    }
  }

  /** Drops every sealed copy, and returns the numbers of their zones. */
  public List<Long> dropAllKept() {
    List<Long> ids = Stream.concat(kept.keys().stream(), first.keys().stream()).toList();
    ids.forEach(this::dropKept);
    ids.forEach(this::dropFirst);
    return ids;
  }

  public void dropStaged(long id) {
    Parts old = staged.remove(id);
    if (old != null) {
      delete(old);
    }
  }

  void dropAllStaged() {
    staged.keys().forEach(this::dropStaged);
  }

  public long stagedBytes() {
    return staged.rows().values().stream().mapToLong(Parts::bytes).sum();
  }

  void flush() {
    staged.flush();
    kept.flush();
    first.flush();
  }

  private void delete(Parts parts) {
    building.remove(parts.folder());
    upload(parts).abandon(parts.count());
  }

  private StoredUpload upload(Parts parts) {
    return new StoredUpload(replica, FeedTable.PARTS.key(origin).u64(parts.folder()));
  }
}
