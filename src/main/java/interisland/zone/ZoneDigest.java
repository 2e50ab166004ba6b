package interisland.zone;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.Collection;
import java.util.List;

/**
 * A hash of what lookups would read, for comparing one node's zones with another's. It covers every
 * zone's description, and one slice of the entries as they lie in memory. Successive turns take
 * successive slices. It does not depend on how the tables are packed. Any one thread may use it.
 */
public final class ZoneDigest {
  private static final long NAMES_A_TURN = 1 << 18;

  /** A smaller zone is read whole, in one of the turns. */
  private static final long NAMES_A_SLICE = 1 << 12;

  private final ByteWriter scratch = new ByteWriter();
  private final byte[] name = new byte[Name.MAX_BYTES];
  private long sum;

  private ZoneDigest() {}

  static long of(TableZones zones, long turn) {
    ZoneDigest digest = new ZoneDigest();
    digest.add(Origins.of(zones).write(digest.scratch));
    List<TableZone> all = zones.zones();
    int turnBits = turnBits(all);
    for (TableZone zone : all) {
      digest.add(Description.of(zone).write(digest.scratch));
      int bits = Math.min(turnBits, bitsFor(zone.size(), NAMES_A_SLICE));
      long slice = (turn + zone.apex().hash()) & ((1L << turnBits) - 1);
      if (slice < 1L << bits) {
        digest.addSlice(zone.table(), bits, slice);
      }
    }
    return digest.sum;
  }

  /** How many successive turns cover every entry. */
  public static int turns(Zones zones) {
    return 1 << turnBits(((TableZones) zones).zones());
  }

  private static int turnBits(Collection<? extends Zone> zones) {
    return bitsFor(zones.stream().mapToLong(Zone::size).sum(), NAMES_A_TURN);
  }

  /** How many bits of their hashes cut so many names into slices of at most this size. */
  private static int bitsFor(long names, long sliceNames) {
    return Long.SIZE - Long.numberOfLeadingZeros(names / sliceNames);
  }

  private void add(ByteWriter bytes) {
    sum += Name.hash(bytes.array(), 0, bytes.size());
    bytes.clear();
  }

  /** Adds the entries whose names' hashes begin with these bits. */
  private void addSlice(NameTable table, int bits, long slice) {
    Name apex = table.apex();
    long salt = apex.hash() | 1;
    table.forEach(
        shard -> {
          int common = Math.min(bits, shard.depth);
          return shard.prefix >> (shard.depth - common) == slice >> (bits - common);
        },
        entry -> {
          long hash = Name.hash(name, 0, entry.copyName(apex, name));
          if (bits == 0 || hash >>> (Long.SIZE - bits) == slice) {
            sum += salt * Name.hash(entry.bytes(), 0, entry.recordsTo());
          }
        });
  }
}
