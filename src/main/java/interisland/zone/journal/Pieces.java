package interisland.zone.journal;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Records;
import interisland.zone.Zone;
import interisland.zone.ZoneRules;
import interisland.zone.delta.Edit;
import interisland.zone.delta.ScriptReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where a large transaction is cut, and how large it may be. */
public final class Pieces {
  /** A piece ends at the first name after this many bytes: some 4,000 edits. */
  public static final int BYTES = 192 << 10;

  private static final long MAX_TRANSACTION_BYTES = 512 << 20;

  /** One name's edits stay together, so this bounds a piece. */
  private static final long MAX_OWNER_BYTES = 2L * ZoneRules.MAX_OWNER_BYTES;

  /** All of a transaction's edits to some names. */
  public record Part(List<Rr> deletes, List<Rr> adds) {}

  private Pieces() {}

  /**
   * Cuts edits into parts that each suit a command, and keeps the order of each name's. Any thread
   * may call.
   *
   * @param recent some version of the zone, by which the parts are weighed (see {@link Weigher})
   *     and ordered to compress well
   */
  public static List<Part> cut(List<Rr> deletes, List<Rr> adds, @Nullable Zone recent) {
    List<Part> parts = new ArrayList<>();
    long partBytes = BYTES;
    for (Map.Entry<Name, Part> edits :
        Edit.sorted(
            byOwner(deletes, adds).entrySet(),
            Map.Entry::getKey,
            each -> recent != null && recent.exists(each.getKey()))) {
      if (partBytes >= BYTES) {
        parts.add(new Part(new ArrayList<>(), new ArrayList<>()));
        partBytes = 0;
      }
      Part own = edits.getValue();
      long ownerBytes = bytes(own.deletes(), own.adds());
      checkOwner(edits.getKey(), ownerBytes);
      partBytes += ownerBytes + Weigher.ofName(recent, edits.getKey());
      for (Rr record : own.adds()) {
        partBytes += Weigher.ofTarget(recent, record);
      }
      parts.getLast().deletes().addAll(own.deletes());
      parts.getLast().adds().addAll(own.adds());
    }
    return parts;
  }

  /** Each name's edits, in their order. */
  public static Map<Name, Part> byOwner(List<Rr> deletes, List<Rr> adds) {
    Map<Name, Part> all = new LinkedHashMap<>();
    Function<Name, Part> none = _ -> new Part(new ArrayList<>(0), new ArrayList<>(0));
    deletes.forEach(record -> all.computeIfAbsent(record.owner(), none).deletes().add(record));
    adds.forEach(record -> all.computeIfAbsent(record.owner(), none).adds().add(record));
    return all;
  }

  public static long bytes(List<Rr> deletes, List<Rr> adds) {
    long bytes = 0;
    for (List<Rr> records : List.of(deletes, adds)) {
      for (Rr record : records) {
        bytes += bytes(record);
      }
    }
    return bytes;
  }

  /** What a record counts for: its owner, its data and eight bytes. */
  static int bytes(Rr record) {
    return record.owner().length() + record.data().length + Records.HEADER_BYTES;
  }

  public static boolean fitsTransaction(long edits, long bytes) {
    return edits <= ScriptReader.MAX_EDITS && bytes <= MAX_TRANSACTION_BYTES;
  }

  public static void checkTransaction(long edits, long bytes) {
    if (!fitsTransaction(edits, bytes)) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "a transaction may hold at most %d edits, and %d MiB"
              .formatted(ScriptReader.MAX_EDITS, MAX_TRANSACTION_BYTES >> 20));
    }
  }

  static void checkOwner(Name owner, long bytes) {
    if (bytes > MAX_OWNER_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "a transaction has over " + (MAX_OWNER_BYTES >> 20) + " MiB of edits to " + owner);
    }
  }
}
