package interisland.ledger;

import interisland.delta.ScriptReader;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.health.Refusal;
import interisland.zone.Records;
import interisland.zone.ZoneRules;

/** Where a large transaction is cut, and how large it may be. */
public final class Pieces {
  /** A piece ends at the first name after this many bytes: some 4,000 edits. */
  public static final int BYTES = 192 << 10;

  private static final long MAX_TRANSACTION_BYTES = 512 << 20;

  /** One name's edits stay together, so this bounds a piece. */
  private static final long MAX_OWNER_BYTES = 2L * ZoneRules.MAX_OWNER_BYTES;

  private Pieces() {}

  /** What a record counts for: its owner, its data and eight bytes. */
  public static int bytes(Rr record) {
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

  public static void checkOwner(Name owner, long bytes) {
    if (bytes > MAX_OWNER_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "a transaction has over " + (MAX_OWNER_BYTES >> 20) + " MiB of edits to " + owner);
    }
  }
}
