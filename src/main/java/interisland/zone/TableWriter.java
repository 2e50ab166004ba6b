package interisland.zone;

import interisland.dns.Name;
import interisland.zone.ShardImage.Room;
import java.lang.ref.Reference;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the next version of a {@link Table}. One thread owns it. An entry is appended to its
 * shard; a full shard is repacked into a new block, and earlier versions keep the old one.
 */
final class TableWriter {
  private Table next;
  private @Nullable Table frozen;
  private boolean layoutShared;
  private Room room;

  TableWriter(Name apex, List<Shard> shards, Room room) {
    this.next = new Table(apex, new Layout(shards, 0), 0);
    this.room = room;
  }

  static TableWriter empty(Name apex, Room room) {
    return new TableWriter(apex, List.of(new ShardImage(0, 0, 0, 0).toShard(room, 0)), room);
  }

  static TableWriter copyOf(Table table) {
    List<Shard> shards = table.images().map(image -> image.toShard(Room.SERVING, 0)).toList();
    return new TableWriter(table.apex(), shards, Room.SERVING);
  }

  /** Includes what is not yet frozen, so it is for the owning thread alone. */
  Table latest() {
    return next;
  }

  Table freeze() {
    if (frozen == null) {
      frozen = next;
      next = new Table(next.apex(), next.layout(), next.version() + 1);
      layoutShared = true;
    }
    return frozen;
  }

  /** Replaces the name's entry, using the node as scratch. */
  void write(Name name, byte[] entry, Node scratch) {
    frozen = null;
    long hash = name.hash();
    int keyLength = name.length() - next.apex().length();
    while (true) {
      Layout layout = next.layout();
      Shard shard = layout.shard(hash);
      try {
        int slot = shard.find(hash, name.wire(), 0, keyLength, next.version(), scratch);
        if (shard.append(slot, hash, entry, next.version())) {
          return;
        }
      } finally {
        Reference.reachabilityFence(layout);
      }
      int needed = entry.length + Shard.MAX_APPEND_OVERHEAD;
      Shard compacted = shard.compacted(room, needed);
      replace(shard, compacted != null ? List.of(compacted) : repacked(shard, needed));
    }
  }

  /** Gives up the room that building needed. In address order, the blocks slide together. */
  void tighten() {
    room = Room.SERVING;
    next.layout().shards().stream()
        .sorted(Comparator.comparingLong(shard -> shard.address))
        .toList()
        .forEach(shard -> replace(shard, repacked(shard, 0)));
  }

  /** Notes that the table will not be written again. */
  void retire() {
    Layout layout = next.layout();
    try {
      layout.shards().forEach(Shard::retire);
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  private List<Shard> repacked(Shard shard, int nextEntryBytes) {
    return next.image(shard).split().stream()
        .map(image -> image.toShard(room, nextEntryBytes))
        .toList();
  }

  private void replace(Shard shard, List<Shard> parts) {
    Layout old = next.layout();
    int depth = Math.max(old.depth(), parts.getFirst().depth);
    if (layoutShared || depth > old.depth()) {
      Layout layout = layoutShared ? old.copy(depth) : old.deepen(depth);
      next = new Table(next.apex(), layout, next.version());
      layoutShared = false;
    }
    if (shard.isShared()) {
      shard.retire();
    }
    next.layout().replace(shard, parts);
  }
}
