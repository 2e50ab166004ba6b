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
import java.util.List;
import java.util.stream.Stream;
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

  private record Item(Rr record, boolean add) {}

  private Pieces() {}

  /**
   * Cuts edits into parts that each suit a command, and keeps the order of each name's. Any thread
   * may call.
   *
   * @param recent some version of the zone, by which the parts are weighed (see {@link Weigher})
   *     and ordered to compress well
   */
  public static List<Part> cut(List<Rr> deletes, List<Rr> adds, @Nullable Zone recent) {
    List<Item> items =
        Edit.sorted(
            Stream.concat(
                    deletes.stream().map(record -> new Item(record, false)),
                    adds.stream().map(record -> new Item(record, true)))
                .toList(),
            item -> item.record().owner(),
            item -> recent != null && recent.exists(item.record().owner()));
    List<Part> parts = new ArrayList<>();
    long partBytes = BYTES;
    long ownerBytes = 0;
    Name owner = null;
    for (Item item : items) {
      Rr record = item.record();
      if (!record.owner().equals(owner)) {
        owner = record.owner();
        ownerBytes = 0;
        if (partBytes >= BYTES) {
          parts.add(new Part(new ArrayList<>(), new ArrayList<>()));
          partBytes = 0;
        }
        partBytes += Weigher.ofName(recent, owner);
      }
      ownerBytes += bytes(record);
      partBytes += bytes(record) + (item.add() ? Weigher.ofTarget(recent, record) : 0);
      checkOwner(record.owner(), ownerBytes);
      (item.add() ? parts.getLast().adds() : parts.getLast().deletes()).add(record);
    }
    return parts;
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

  public static void checkTransaction(long edits, long bytes) {
    if (edits > ScriptReader.MAX_EDITS || bytes > MAX_TRANSACTION_BYTES) {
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
