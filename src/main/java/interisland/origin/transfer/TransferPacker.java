package interisland.origin.transfer;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;

/**
 * Packs a transfer's records into messages, which are cut by size. Records are already in wire
 * form, so only their owners are compressed: to the owner before, or else to the question's apex.
 */
final class TransferPacker {
  /** The reach of a compression pointer. Only a message of one large record is longer. */
  private static final int USUAL_BYTES = 16_384;

  private static final int POINTER = 0xc000;
  private static final int ANSWER_COUNT = 6;
  private static final int FIXED_BYTES = 10;

  private final int apexBytes;
  private final int start;
  private final byte[] opt;
  private final ByteBuffer out =
      ByteBuffer.allocate(KeyedRequest.TCP_BYTES - Signer.MAX_RECORD_BYTES);
  private int records;
  private @Nullable Name lastOwner;
  private int lastOwnerAt;

  TransferPacker(KeyedRequest request) {
    Message empty = request.newReply(Rcode.NOERROR, List.of());
    empty.getHeader().setFlag(Flags.AA);
    byte[] frame = empty.toWire();
    apexBytes = request.apex().length();
    start = Header.LENGTH + apexBytes + 2 * Short.BYTES;
    opt = Arrays.copyOfRange(frame, start, frame.length);
    out.put(frame, 0, start);
  }

  /** Adds a record of the zone, unless the message must be taken first. */
  boolean add(Rr record) {
    int end = out.position() + record.owner().length() + 2 + FIXED_BYTES + record.data().length;
    if (records > 0 && end > USUAL_BYTES) {
      return false;
    }
    if (end + opt.length > out.capacity()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "a record at " + record.owner() + " is too large to transfer");
    }
    if (record.owner().equals(lastOwner)) {
      out.putShort((short) (POINTER | lastOwnerAt));
    } else {
      int labelBytes = record.owner().length() - apexBytes;
      lastOwner = record.owner();
      lastOwnerAt = labelBytes == 0 ? Header.LENGTH : out.position();
      out.put(record.owner().wire(), 0, labelBytes).putShort((short) (POINTER | Header.LENGTH));
    }
    out.putShort((short) record.type()).putShort((short) DClass.IN).putInt(record.ttl());
    out.putShort((short) record.data().length).put(record.data());
    records++;
    return true;
  }

  /** Gives the message so far, and starts the next. */
  byte[] take() {
    out.putShort(ANSWER_COUNT, (short) records).put(opt);
    byte[] message = Arrays.copyOf(out.array(), out.position());
    out.position(start);
    records = 0;
    lastOwner = null;
    return message;
  }
}
