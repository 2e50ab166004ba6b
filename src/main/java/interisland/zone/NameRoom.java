package interisland.zone;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How heavy a name a transaction may work on. Any heap can hold the largest name, but one name's
 * edits are applied and stored together. So what it owns, and twice what it gains, must fit this
 * room. See journal/large-names.md.
 */
public record NameRoom(long bytes) {
  /** Leaves only the limits of the formats. */
  public static final NameRoom ANY = new NameRoom(Long.MAX_VALUE);

  private static final long AMPLE = new HeapBudget(Long.MAX_VALUE).bytesFor(Share.NAME);

  public static final NameRoom OWN = of(HeapBudget.PROCESS);

  /** What a record weighs beside its owner and its data. */
  private static final int RECORD_BYTES = 32;

  private static NameRoom of(HeapBudget heap) {
    long bytes = heap.bytesFor(Share.NAME);
    return bytes == AMPLE ? ANY : new NameRoom(bytes);
  }

  /** The heap of the gateway that has this room, which must not be {@link #ANY}. */
  public long heapBytes() {
    return Share.NAME.heapFor(bytes);
  }

  public NameRoom atMost(NameRoom other) {
    return other.bytes < bytes ? other : this;
  }

  /** The weight of some {@link Records}, whose owner has this length. */
  public static long weight(int ownerBytes, byte[] records, int from, int to) {
    long count = Records.count(records, from, to);
    return to - from + count * (ownerBytes + RECORD_BYTES - Records.HEADER_BYTES);
  }

  public static long weight(int ownerBytes, Node entry) {
    return weight(ownerBytes, entry.bytes(), entry.recordsFrom(), entry.recordsTo());
  }

  public static long weight(List<Rr> records) {
    long weight = 0;
    for (Rr record : records) {
      weight += weight(record);
    }
    return weight;
  }

  private static long weight(Rr record) {
    return (long) record.owner().length() + record.data().length + RECORD_BYTES;
  }

  /** History has each addition twice: in the script, and in the delta. */
  public boolean fits(long owned, long added) {
    return owned + 2 * added <= bytes;
  }

  /** Refuses weights that do not {@linkplain #fits fit}. */
  public void require(Name owner, long owned, long added) {
    if (!fits(owned, added)) {
      throw refusal(owner.toString());
    }
  }

  /**
   * Refuses edits before they are proposed. A command spells out its deletions too, and so they
   * count as additions do.
   */
  public void requireToPropose(@Nullable Zone recent, List<Rr> deletes, List<Rr> adds) {
    NameRoom room = atMost(OWN);
    if (room.equals(ANY)) {
      return;
    }
    Map<Name, Long> spelt = new HashMap<>();
    for (List<Rr> records : List.of(deletes, adds)) {
      records.forEach(record -> spelt.merge(record.owner(), weight(record), Long::sum));
    }
    spelt.forEach(
        (owner, weight) ->
            room.require(owner, recent == null ? 0 : recent.entryBytes(owner), weight));
  }

  public Refusal refusal(String name) {
    return new Refusal(
        Refusal.Reason.TOO_LARGE,
        "a change of %s needs room for over %d KiB of records, which is too large for the heap of this island's smallest gateway; give its gateways more memory, or use smaller names"
            .formatted(name, bytes >> 10));
  }
}
