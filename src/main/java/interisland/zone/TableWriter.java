package interisland.zone;

import interisland.dns.Name;
import interisland.zone.OffHeap.Place;
import interisland.zone.ShardImage.Room;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the next version of a {@link NameTable}. One thread owns it. An entry is appended to its
 * shard; a full shard is repacked into a new block, and earlier versions keep the old one.
 */
final class TableWriter {
  /** One thread hashes the names for all of the {@link #parts}, so more would gain little. */
  private static final int PARTS = 4;

  /** That of a table of about 10 MB. */
  private static final int LEAST_SHARED_DEPTH = 6;

  private final List<TableWriter> parts = new ArrayList<>(0);
  private final Sweep sweep = new Sweep();
  private NameTable next;
  private @Nullable NameTable frozen;
  private boolean layoutShared;
  private Room room;
  private long churn;
  private boolean whole;

  /**
   * The signing index hears of each entry as it is written, but of the apex only when a version is
   * frozen.
   */
  private @Nullable Signing signing;

  private boolean apexUnread = true;

  /** The room is what a shard gets when it has filled up. */
  TableWriter(Name apex, List<Shard> shards, Room room) {
    this(apex, shards, room, 0);
  }

  private TableWriter(Name apex, List<Shard> shards, Room room, long version) {
    this(new NameTable(apex, new ShardMap(shards, 0), version, new TableFiles(), null), room);
    churn = shards.stream().filter(Shard::isRoomy).mapToLong(Shard::capacity).sum();
    shards.stream().filter(Shard::isClogged).forEach(this::unclog);
  }

  private TableWriter(NameTable next, Room room) {
    this.next = next;
    this.room = room;
  }

  /** For a part of a table that is being loaded. It takes only names of that part. */
  static TableWriter ofRange(Name apex, List<Shard> shards) {
    return new TableWriter(apex, shards, Room.BUSY, TableFiles.LOADED);
  }

  static TableWriter empty(Name apex, Room room) {
    return new TableWriter(
        apex, List.of(new ShardImage(0, 0, 0).toShard(room, 0, Place.ANYWHERE)), room);
  }

  static TableWriter copyOf(NameTable table) {
    List<Shard> shards =
        table.layout().shards().stream()
            .map(
                shard ->
                    table.fromImage(shard, image -> image.toShard(Room.SERVING, 0, Place.ANYWHERE)))
            .toList();
    TableWriter copy = new TableWriter(table.apex(), shards, Room.BUSY);
    copy.signing = table.signing();
    return copy;
  }

  /** Notes that the entries are a whole zone's, so that each signed version gets its index. */
  void holdsWholeZone() {
    whole = true;
  }

  /** Includes what is not yet frozen, so it is for the owning thread alone. */
  NameTable latest() {
    return next;
  }

  boolean isFrozen() {
    return frozen != null;
  }

  NameTable freeze() {
    if (frozen == null) {
      if (whole && apexUnread) {
        signing = Signing.of(next, signing);
        apexUnread = false;
      }
      frozen = new NameTable(next.apex(), next.layout(), next.version(), next.files(), signing);
      next = next.at(next.version() + 1, next.layout());
      layoutShared = true;
    }
    return frozen;
  }

  /** Writes an entry to the slot that {@link NameTable#seek} has just noted in its node. */
  void write(long hash, Node entry) {
    frozen = null;
    apexUnread |= entry.keyLength() == 0;
    if (signing != null) {
      signing = signing.changed(held(hash, entry, new Node()), entry);
    }
    for (int slot = entry.slot; ; ) {
      ShardMap layout = next.layout();
      Shard shard = layout.shard(hash);
      try {
        if (shard.append(slot, hash, entry, next.version())) {
          if (slot < 0 && shard.isCloggedAt(~slot)) {
            unclog(shard);
          }
          return;
        }
      } finally {
        Reference.reachabilityFence(layout);
      }
      slot = makeRoom(shard, hash, entry);
    }
  }

  /**
   * Whether to try {@link #overwrite}. That needs a table that was never frozen, and so has no
   * reader.
   */
  boolean mayOverwrite() {
    return next.version() <= 0;
  }

  /** As {@link #write}, but in the place of the name's last entry. False if it does not fit. */
  boolean overwrite(long hash, Node entry) {
    ShardMap layout = next.layout();
    try {
      Shard shard = layout.shard(hash);
      boolean fits = entry.slot >= 0 && shard.overwrite(entry.slot, entry);
      if (fits && next.version() != TableFiles.LOADED) {
        PackedChanges.overwritten(shard, entry.slot);
      }
      return fits;
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  /**
   * The writers among which a large table that was never frozen is shared, each for a range of
   * hashes. Once they have been asked for, they have all its shards until {@link #join}.
   */
  List<TableWriter> parts() {
    if (parts.isEmpty() && mayOverwrite() && next.layout().depth() >= LEAST_SHARED_DEPTH) {
      List<Shard> all = next.layout().shards();
      int count = all.stream().anyMatch(Shard::isHeavy) ? 1 : PARTS;
      for (int i = 0; i < count; i++) {
        List<Shard> some = all.subList(all.size() * i / count, all.size() * (i + 1) / count);
        parts.add(new TableWriter(next.at(next.version(), new ShardMap(some, 0)), room));
      }
      next.layout().clear();
    }
    return parts.isEmpty() ? List.of(this) : parts;
  }

  void join() {
    if (!parts.isEmpty()) {
      ShardMap whole = ShardMap.joined(parts.stream().map(part -> part.next.layout()).toList());
      next = next.at(next.version(), whole);
      churn += parts.stream().mapToLong(TableWriter::churn).sum();
      parts.clear();
    }
  }

  /** Takes back all that was written after a version, which must be the last that was frozen. */
  @SuppressWarnings("ReferenceEquality") // the same object until something is written
  void revert(NameTable version) {
    if (frozen != version) {
      version.layout().shards().forEach(shard -> shard.revert(version.version()));
      next = version.at(version.version() + 1, version.layout());
      frozen = version;
      signing = version.signing();
      layoutShared = true;
    }
  }

  /** Gives up the room that building needed. In address order, the blocks slide together. */
  void tighten() {
    room = Room.BUSY;
    churn = 0;
    next.layout().shards().stream()
        .sorted(Comparator.comparingLong(shard -> shard.address))
        .toList()
        .forEach(shard -> replace(shard, repacked(shard, Room.SERVING, 0, Place.ANYWHERE)));
  }

  /** The bytes of the shards that have filled up and been replaced. */
  long churn() {
    return churn;
  }

  void forgetChurn() {
    churn = 0;
  }

  /** Copies a shard into a tight block, beside the last, unless it has been replaced. */
  void move(Shard shard) {
    if (next.layout().lists(shard)) {
      frozen = null;
      renew(shard, Room.SERVING, 0, Place.PACKED);
    }
  }

  /** Notes that the table will not be written again. */
  void retire() {
    ShardMap layout = next.layout();
    try {
      layout.shards().forEach(Shard::retire);
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  /** Gives the entry's slot in the shard that replaces this one. */
  private int makeRoom(Shard full, long hash, Node entry) {
    // A table that is being built is tightened at the end.
    for (Shard shard :
        room == Room.BUILDING ? List.<Shard>of() : sweep.after(full, next.layout())) {
      churn += shard.capacity();
      renew(shard, room, 0, Place.ANYWHERE);
    }
    churn += full.capacity();
    renew(full, room, entry.recordsTo() + Shard.MAX_APPEND_OVERHEAD, Place.ANYWHERE);
    return held(hash, entry, Node.outline()).slot;
  }

  /** What the table has in an entry's place, as {@link NameTable#seek} gives it. */
  private Node held(long hash, Node entry, Node found) {
    byte[] name = entry.name(next.apex()).wire();
    next.seek(name, 0, name.length, hash, found);
    return found;
  }

  private void unclog(Shard shard) {
    replace(shard, repacked(shard, room, 0, Place.ANYWHERE));
  }

  private void renew(Shard shard, Room spare, int nextEntryBytes, Place place) {
    Shard compacted = shard.compacted(spare, nextEntryBytes, place);
    if (compacted == null) {
      replace(shard, repacked(shard, spare, nextEntryBytes, place));
    } else {
      new PackedChanges.Handover(next, shard).toCompacted(compacted);
      replace(shard, List.of(compacted));
    }
  }

  private List<Shard> repacked(Shard shard, Room spare, int nextEntryBytes, Place place) {
    PackedChanges.Handover changes = new PackedChanges.Handover(next, shard);
    int moreBytes = nextEntryBytes + changes.roomForDeleted();
    List<Shard> parts =
        next.fromImage(
            shard,
            image ->
                image.split().stream().map(part -> part.toShard(spare, moreBytes, place)).toList());
    changes.toParts(parts);
    return parts;
  }

  private void replace(Shard shard, List<Shard> parts) {
    ShardMap old = next.layout();
    int depth = parts.stream().mapToInt(part -> part.depth).reduce(old.depth(), Math::max);
    if (layoutShared || depth > old.depth()) {
      ShardMap layout = layoutShared ? old.copy(depth) : old.deepen(depth);
      next = next.at(next.version(), layout);
      layoutShared = false;
    }
    if (shard.isShared()) {
      shard.retire();
    }
    next.layout().replace(shard, parts);
  }
}
