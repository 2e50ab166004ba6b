package interisland.zone.journal;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Records;
import interisland.zone.Zone;
import interisland.zone.delta.ScriptWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what a series of transactions will cost, before they are proposed. An edit rewrites all
 * that its name owns, so a weight is the edits' own bytes and those of the large names that they
 * touch. Any one thread.
 */
public final class Weigher {
  /** What a name may own before it costs more than the usual edit does. */
  private static final int USUAL_NAME_BYTES = 256;

  /** A parent or a target is only copied, not worked through. */
  private static final int COPY_DIVISOR = 4;

  /** What the transactions so far will have added to each name. */
  private final Map<Name, Long> growth = new HashMap<>();

  /**
   * The next transaction's weight.
   *
   * @param recent some version of its zone
   */
  public long weigh(@Nullable Zone recent, List<Rr> deletes, List<Rr> adds) {
    long weight = Pieces.bytes(deletes, adds);
    Set<Name> owners = new HashSet<>();
    for (List<Rr> records : List.of(deletes, adds)) {
      for (Rr record : records) {
        Name owner = record.owner();
        if (owners.add(owner)) {
          weight += ofName(recent, owner) + excess(growth.getOrDefault(owner, 0L));
        }
      }
    }
    for (Rr record : deletes) {
      growth.merge(record.owner(), -packedBytes(record), Long::sum);
    }
    for (Rr record : adds) {
      growth.merge(record.owner(), packedBytes(record), Long::sum);
      weight += ofTarget(recent, record);
    }
    return weight;
  }

  /** What it costs to edit or to read a name, besides the edits themselves. */
  public static long ofName(@Nullable Zone recent, Name owner) {
    return recent == null ? 0 : excess(recent.entryBytes(owner)) + ofCopy(recent, owner.parent());
  }

  /** A script may spell a record's target from a name that is held. */
  static long ofTarget(@Nullable Zone recent, Rr record) {
    Name target = ScriptWriter.target(record.type(), record.data());
    return recent == null || target == null ? 0 : ofCopy(recent, target);
  }

  /** The nearest entry at or above a name, and below the apex. */
  private static long ofCopy(Zone recent, Name name) {
    int bytes = 0;
    for (Name at = name; bytes == 0 && at.length() > recent.apex().length(); at = at.parent()) {
      bytes = recent.entryBytes(at);
    }
    return excess(bytes) / COPY_DIVISOR;
  }

  private static long excess(long bytes) {
    return Math.max(0, bytes - USUAL_NAME_BYTES);
  }

  private static long packedBytes(Rr record) {
    return (long) Records.HEADER_BYTES + record.data().length;
  }
}
