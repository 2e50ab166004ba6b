package interisland.origin.serial;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.Head;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The stored record of one apex's serials. It outlives the zones that are at the apex. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
final class ApexSerials {
  static final byte[] TABLE = Keyspace.SERIALS.key(1).toBytes();

  /**
   * The last version of an own zone that was removed.
   *
   * @param epoch the one that made this serial, if it is known
   */
  record Ending(int serial, long sequence, byte @Nullable [] digest, @Nullable Long epoch) {}

  /** Serials of the present history that the island has shown with other records. */
  record Reused(int from, int to) {
    boolean has(int serial) {
      return Integer.compareUnsigned(serial - from, to - from) <= 0;
    }
  }

  /**
   * The apex's bounds, or null if the island has never set any. {@link IslandSerials#unknown} then
   * applies.
   */
  @Nullable Line line;

  @Nullable Hold hold;
  @Nullable Ending ending;

  /** The last serial that another origin may have given, until a zone begins here. */
  @Nullable Integer inherited;

  /** The sequence at which that origin's zone ended, if other islands are to go on from it. */
  long inheritedSequence;

  /** The head that the zone left this island with, if it is to come back unchanged. */
  @Nullable Head returning;

  /** Whether the apex has left this island, so that its line may not have bound it since. */
  boolean movedAway;

  /**
   * Whether a restore found a primary's serial above the ceiling, so that nothing tells how far the
   * lost life got. It lasts until a primary or the operator says so.
   */
  boolean unbounded;

  /**
   * Whether a backup may take the apex for one that the island numbers, though no zone is here or
   * its primary has yet to give a first copy.
   */
  boolean numberedLast;

  /** The serial in a replaced folder that the last restore had to pass, if there was one. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable Integer inFolder;

  /** The serial that a primary had reached in a replaced folder, until it is reached again. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable Integer followedTo;

  @Nullable Restored restored;
  @Nullable Reused reused;

  /** Whether any serial may have stood for other records, so that secondaries get no steps. */
  boolean sentWhole;

  /** Whether the last restore took the zone's serial from the operator or a folder. */
  boolean chosen;

  /**
   * The last roll call before the zone moved away, until another begins here. Backups from before
   * the move hold until a later one is settled.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable Long leftInRound;

  /** The head to go on from, if a zone with this digest comes back just as it ended here. */
  @Nullable Head formerHead(long epoch, byte[] digest) {
    return returning != null
            && ending != null
            && returning.sequence() == ending.sequence()
            && returning.sequence() == inheritedSequence
            && inherited != null
            && returning.epoch() == epoch
            && Arrays.equals(returning.digest(), digest)
        ? returning
        : null;
  }

  static ApexSerials read(Store store, Name apex) {
    byte[] row = store.get(key(apex));
    return row == null ? new ApexSerials() : decode(row);
  }

  /** As {@link #read}, for each command that changes the zone. */
  static ApexSerials recall(Store store, Name apex) {
    byte[] row = store.recall(key(apex));
    return row == null ? new ApexSerials() : decode(row);
  }

  static ApexSerials decode(byte[] row) {
    return Cbor.decode(row, ApexSerials.class);
  }

  /** Visits every stored record. The visitor may write. */
  static void forEach(Store store, BiConsumer<Name, ApexSerials> visitor) {
    Page.walk(store, TABLE, row -> visitor.accept(apexOf(row), decode(row.value())));
  }

  static Name apexOf(Page.Row row) {
    return Name.fromWire(row.key(), Keyspace.TABLE_BYTES);
  }

  void write(Store store, Name apex) {
    store.put(key(apex), Cbor.encode(this));
  }

  /**
   * Notes the serials that a history reuses, if it begins at {@code first} and an earlier one got
   * to {@code shown}.
   */
  void noteReuse(int first, int shown) {
    int last = reused != null && reused.has(shown) ? reused.to : shown;
    if (Serials.isAtLeast(last, first)) {
      reused = new Reused(first, last);
    }
  }

  /** The zone begins, or its primary has confirmed it. */
  void settle() {
    unbounded = false;
    numberedLast = false;
    followedTo = null;
  }

  /** The zone has reached its floor, or the operator has let it off. */
  void release() {
    hold = null;
    line = line == null ? null : line.withFloor(Line.NO_FLOOR);
  }

  private static byte[] key(Name apex) {
    return Keyspace.SERIALS.key(1).raw(apex.wire()).toBytes();
  }
}
