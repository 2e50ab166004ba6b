package interisland.zone;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a shard's packed entries have changed lately. An appended entry has its version, but
 * packing drops that, and a checkpoint must still find what it has yet to save.
 *
 * @param slots those whose entries changed after the version {@code since}, and perhaps a few more.
 *     Null if that is not known. Only the table's writer sets them, before any snapshot has the
 *     shard
 * @param through no packed entry is newer than this version
 */
record PackedChanges(long since, long through, @Nullable BitSet slots) {
  /** Deleted names that are yet to be saved may take this share of a repacked shard. */
  private static final int DELETED_DIVISOR = 16;

  /**
   * The slots whose entries a version has and an earlier one may not, or null if that is not known.
   * Any thread may call.
   */
  static @Nullable BitSet between(Shard shard, long earlier, long version) {
    PackedChanges packed = shard.packedChanges;
    BitSet changed = new BitSet(0);
    if (packed != null && packed.through > earlier) {
      if (packed.slots == null || packed.since > earlier) {
        return null;
      }
      changed.or(packed.slots);
    }
    shard.addAppended(earlier, version, changed);
    return changed;
  }

  /** A draft has overwritten an entry of a table that was loaded. */
  static void overwritten(Shard shard, int slot) {
    PackedChanges packed = shard.packedChanges;
    if (packed == null || packed.through < 0) {
      packed = new PackedChanges(TableFiles.LOADED, 0, new BitSet(shard.slots()));
      shard.packedChanges = packed;
    }
    if (packed.slots != null) {
      packed.slots.set(slot);
    }
  }

  /** The changes of one shard, on their way to those that replace it. */
  static final class Handover {
    private final NameTable table;
    private final Shard old;
    private final long since;
    private @Nullable BitSet changed;

    /** The table is its writer's latest version. */
    Handover(NameTable table, Shard old) {
      this.table = table;
      this.old = old;
      since = table.files().wantedSince();
      changed = since >= table.version() ? null : between(old, since, table.version());
    }

    /** For a copy that has every entry in the same slot. */
    void toCompacted(Shard copy) {
      copy.packedChanges = noted(changed);
    }

    /**
     * The room that a new index needs for the deleted names, which packing leaves out. If they are
     * many, the changes are forgotten instead.
     */
    int roomForDeleted() {
      int bytes = 0;
      if (changed != null) {
        Node entry = Node.outline();
        for (int slot = changed.nextSetBit(0); slot >= 0; slot = changed.nextSetBit(slot + 1)) {
          if (old.outline(slot, table.version(), entry) == 0) {
            bytes += entry.entryBytes + Shard.MAX_APPEND_OVERHEAD;
          }
        }
      }
      changed = bytes <= old.capacity() / DELETED_DIVISOR ? changed : null;
      return changed == null ? 0 : bytes;
    }

    /** For shards with new indexes. It finds each changed name there, or appends its deletion. */
    void toParts(List<Shard> parts) {
      parts.forEach(part -> part.packedChanges = noted(changed == null ? null : new BitSet(0)));
      if (changed != null && !carry(changed, parts)) {
        parts.forEach(part -> part.packedChanges = noted(null));
      }
    }

    private boolean carry(BitSet slots, List<Shard> parts) {
      Node entry = Node.outline();
      Node found = Node.outline();
      byte[] name = new byte[Name.MAX_BYTES];
      int deletions = old.slots() / DELETED_DIVISOR;
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        boolean live = old.outline(slot, table.version(), entry) != 0;
        long hash = Name.hash(name, 0, entry.copyName(table.apex(), name));
        Shard part = holder(parts, hash);
        int at = part.find(hash, name, 0, entry.keyLength(), table.version(), found);
        if (live) {
          requireNonNull(requireNonNull(part.packedChanges).slots).set(at);
        } else if (--deletions < 0 || !part.append(at, hash, entry, table.version())) {
          return false;
        }
      }
      return true;
    }

    private static Shard holder(List<Shard> parts, long hash) {
      int part = parts.size() - 1;
      while (parts.get(part).firstPlace() > hash >>> Integer.SIZE) {
        part--;
      }
      return parts.get(part);
    }

    /** A table that is being built needs no note, as no save can come before its first version. */
    private @Nullable PackedChanges noted(@Nullable BitSet slots) {
      return table.version() <= 0 && since > 0
          ? null
          : new PackedChanges(since, table.version(), slots);
    }
  }
}
