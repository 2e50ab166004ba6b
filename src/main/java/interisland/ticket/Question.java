package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.zone.lookup.Answer;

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
    return answer.status() == Answer.Status.MISS || (confirm && answer.isAbsentAbroad(island));
  }
}
