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

  /** Refuses additions that, with what their name owns, are more than {@link Share#NAME}. */
  public static void require(HeapBudget heap, @Nullable Zone recent, List<Rr> adds) {
    long room = heap.bytesFor(Share.NAME);
    Map<Name, Long> added = new HashMap<>();
    adds.forEach(record -> added.merge(record.owner(), (long) Pieces.bytes(record), Long::sum));
    added.forEach(
        (owner, bytes) -> {
          if (bytes + (recent == null ? 0 : recent.entryBytes(owner)) > room) {
            throw new Refusal(
                Refusal.Reason.TOO_LARGE,
                "the records of %s and those added to it are over %d KiB, which is too large for this node's heap of %d MiB; spread them over more names"
                    .formatted(owner, room >> 10, heap.heapBytes() >> 20));
          }
        });
  }
}
