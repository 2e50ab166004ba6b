package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.OwnSerials;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import org.jspecify.annotations.Nullable;

/**
 * Asks an origin whether the version that a partial replica shows is in its history. The replica
 * sees no transactions, so it cannot tell for itself.
 *
 * @param check the {@link ReplySection#check} of that version, or 0 if its seal had none
 * @param changed that version's last change, which outlasts the history
 * @param afresh whether to send every name again, unless the history has forked
 */
public record Comparison(long epoch, long sequence, long check, Stamp changed, boolean afresh) {

  /** What the origin found. The order is part of the link format. */
  public enum Result {
    SAME,
    FORKED,
    /** The origin no longer keeps that part of its history. */
    UNKNOWN
  }

  /** An origin's answer. */
  public record Finding(Name apex, Result result) {
    @SuppressWarnings("EnumOrdinal") // the order is the format
    static Finding read(ByteReader in) {
      Name apex = Name.fromWire(in.sized());
      int result = in.u8();
      if (result >= Result.values().length) {
        throw new MalformedException("a reply has an unknown finding");
      }
      return new Finding(apex, Result.values()[result]);
    }

    @SuppressWarnings("EnumOrdinal") // the order is the format
    void write(ByteWriter out) {
      out.sized(apex.wire()).u8(result.ordinal());
    }
  }

  public static Comparison of(Head held, Stamp changed, boolean afresh) {
    return new Comparison(held.epoch(), held.sequence(), ReplySection.check(held), changed, afresh);
  }

  static Comparison read(ByteReader in) {
    return new Comparison(in.varint(), in.varint(), in.u64(), Stamp.read(in), in.u8() != 0);
  }

  void write(ByteWriter out) {
    changed.write(out.varint(epoch).varint(sequence).u64(check)).u8(afresh ? 1 : 0);
  }

  /**
   * The origin's answer. The hash chain decides while the history has that version, and otherwise
   * the timeline. A resolver's zone has no history, and two epochs are never compared.
   *
   * @param own null if the zone is gone or hidden
   */
  public Result with(
      Name apex, @Nullable Zone own, StateContext replica, Ledger ledger, ZoneLists lists) {
    if (own == null) {
      boolean leftNoTrace =
          replica.zones().snapshot().get(apex) == null
              && new OwnSerials(replica, ledger).firstSequence(apex) == 0;
      return epoch == replica.epoch() && (leftNoTrace || lists.hasForgotten(changed))
          ? Result.FORKED
          : Result.SAME;
    }
    if (!own.whole() || own.head().epoch() != epoch) {
      return Result.SAME;
    }
    if (sequence > own.head().sequence()) {
      return Result.FORKED;
    }
    if (check == 0 || sequence < ledger.oldestSequence(own.apex())) {
      return lists.hasForgotten(changed) ? Result.FORKED : Result.UNKNOWN;
    }
    return check == ReplySection.check(ledger.headAt(own.apex(), sequence))
        ? Result.SAME
        : Result.FORKED;
  }
}
