package interisland.zone.journal;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One name's edits are applied together, so the heap bounds a name. Gateways differ in that, so
 * this is asked before a change is proposed, and never by a command.
 */
public final class NameRoom {
  private NameRoom() {}

  /** Refuses additions to a name that is over {@link Share#NAME} before or after the change. */
  public static void require(
      HeapBudget heap, @Nullable Zone recent, List<Rr> deletes, List<Rr> adds) {
    long room = heap.bytesFor(Share.NAME);
    Map<Name, Long> deleted = bytesByOwner(deletes);
    bytesByOwner(adds)
        .forEach(
            (owner, bytes) -> {
              long before = recent == null ? 0 : recent.entryBytes(owner);
              // The node that takes a change holds its deletions too, so they free only some room.
              long kept = before - Math.min(before, deleted.getOrDefault(owner, 0L)) * 2 / 5;
              if (Math.max(before, kept + bytes) > room) {
                throw new Refusal(
                    Refusal.Reason.TOO_LARGE,
                    "the records of %s and those added to it are over %d KiB, which is too large for this node's heap of %d MiB; spread them over more names"
                        .formatted(owner, room >> 10, heap.heapBytes() >> 20));
              }
            });
  }

  private static Map<Name, Long> bytesByOwner(List<Rr> records) {
    Map<Name, Long> bytes = new HashMap<>();
    records.forEach(record -> bytes.merge(record.owner(), (long) Pieces.bytes(record), Long::sum));
    return bytes;
  }
}
