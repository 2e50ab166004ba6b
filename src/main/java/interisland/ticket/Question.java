package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Delegations;

/**
 * What a requester asked.
 *
 * @param confirm whether absence from a remote replica must be confirmed by its origin
 */
public record Question(Name name, int type, boolean confirm) {
  static Question read(ByteReader in) {
    return new Question(Name.fromWire(in.sized()), in.count(0xffff), in.u8() != 0);
  }

  ByteWriter write(ByteWriter out) {
    return out.sized(name.wire()).varint(type).u8(confirm ? 1 : 0);
  }

  /** Whether this answer is not good enough, and calls for a ticket. */
  public boolean isMissedBy(Answer answer, String island) {
    return isYetToCome(answer) || (confirm && answer.isAbsentAbroad(island));
  }

  /** Whether the answer lacks a name, or an address that a resolver is still asked for. */
  boolean isYetToCome(Answer answer) {
    return answer.status() == Answer.Status.MISS
        || (answer.status() == Answer.Status.UNKNOWN_TYPE
            && Delegations.awaits(answer.end(), answer.last(), type));
  }
}
