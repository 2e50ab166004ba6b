package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.OwnSerials;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import org.jspecify.annotations.Nullable;

/**
 * Asks an origin whether the version that a partial replica shows is in its history. The replica
 * sees no transactions, so it cannot tell for itself.
 *
 * @param check the {@link ReplySection#check} of that version, or 0 if its seal had none
 * @param afresh whether to send every name again, unless the history has forked
 */
public record Comparison(long epoch, long sequence, long check, boolean afresh) {
  /** The order is part of the link format. */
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

  public static Comparison of(Head held, boolean afresh) {
    return new Comparison(held.epoch(), held.sequence(), ReplySection.check(held), afresh);
  }

  static Comparison read(ByteReader in) {
    return new Comparison(in.varint(), in.varint(), in.u64(), in.u8() != 0);
  }

  void write(ByteWriter out) {
    out.varint(epoch).varint(sequence).u64(check).u8(afresh ? 1 : 0);
  }

  /** Whether this island showed the zone in its present epoch, and has no trace of it left. */
  public boolean isForgotten(Name apex, StateContext replica, Ledger ledger) {
    return epoch == replica.epoch()
        && replica.zones().snapshot().get(apex) == null
        && new OwnSerials(replica, ledger).firstSequence(apex) == 0;
  }

  /** A zone that is gone, has no history or is in another epoch is not a fork. */
  public Result with(@Nullable Zone own, Ledger ledger) {
    if (own == null || !own.whole() || own.head().epoch() != epoch) {
      return Result.SAME;
    }
    if (sequence > own.head().sequence()) {
      return Result.FORKED;
    }
    if (check == 0 || sequence < ledger.oldestSequence(own.apex())) {
      return Result.UNKNOWN;
    }
    return check == ReplySection.check(ledger.headAt(own.apex(), sequence))
        ? Result.SAME
        : Result.FORKED;
  }
}
