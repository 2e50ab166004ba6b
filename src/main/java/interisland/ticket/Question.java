package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.zone.lookup.Answer;
import org.jspecify.annotations.Nullable;

/**
 * What a requester asked.
 *
 * @param confirm whether absence from a remote replica must be confirmed by its origin
 */
public record Question(Name name, int type, boolean confirm) {
  static Question read(ByteReader in, @Nullable Name known) {
    byte[] wire = in.sized();
    Name name = known != null && wire.length == 0 ? known : Name.fromWire(wire);
    return new Question(name, in.count(0xffff), in.u8() != 0);
  }

  ByteWriter write(ByteWriter out, @Nullable Name known) {
    return out.sized(name.equals(known) ? new byte[0] : name.wire())
        .varint(type)
        .u8(confirm ? 1 : 0);
  }

  /** Whether this answer is not good enough, and calls for a ticket. */
  public boolean isMissedBy(Answer answer, String island) {
    return answer.status() == Answer.Status.MISS || (confirm && answer.isAbsentAbroad(island));
  }
}
