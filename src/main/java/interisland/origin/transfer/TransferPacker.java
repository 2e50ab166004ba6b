package interisland.origin.transfer;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.zone.RecordBatch;
import interisland.zone.Records;
import java.util.Arrays;
import java.util.List;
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
  private static final int POINTER_REACH = 16_384;

  /**
   * Beyond a pointer's reach, each record spells its owner out. A message ends once that has cost
   * this many bytes, and otherwise when it is full, since each message wakes two threads.
   */
  private static final int MAX_REPEATED_BYTES = 1024;

  private static final int POINTER = 0xc000;
  private static final int ANSWER_COUNT = 6;
  private static final int FIXED_BYTES = 10;

  private final Name apex;
  private final int apexBytes;
  private final int start;
  private final byte[] opt;
  private final byte[] out = new byte[KeyedRequest.TCP_BYTES - Signer.MAX_RECORD_BYTES];
  private int size;
  private int records;
  private int repeatedBytes;
  private int lastOwnerAt;

  /** The length of the last owner without the apex, or -1 if the message has no record yet. */
  private int lastLabelBytes = -1;

  TransferPacker(KeyedRequest request) {
    Message empty = request.newReply(Rcode.NOERROR, List.of());
    empty.getHeader().setFlag(Flags.AA);
    byte[] frame = empty.toWire();
    apex = request.apex();
    apexBytes = apex.length();
    start = Header.LENGTH + apexBytes + 2 * Short.BYTES;
    opt = Arrays.copyOfRange(frame, start, frame.length);
    System.arraycopy(frame, 0, out, 0, start);
    size = start;
  }

  /** Adds a record of the zone, unless the message must be taken first. */
  boolean add(Rr record) {
    byte[] owner = record.owner().wire();
    return add(owner, 0, owner.length - apexBytes, Records.pack(List.of(record)), 0);
  }

  /** Adds a batch's present record, as {@link #add(Rr)} does. */
  boolean add(RecordBatch batch) {
    return add(batch.bytes(), batch.labelsFrom(), batch.labelsTo(), batch.bytes(), batch.record());
  }

  /** The owner is given without the apex. */
  private boolean add(byte[] owner, int from, int to, byte[] packed, int record) {
    int dataBytes = Records.dataLength(packed, record);
    int end = size + to - from + apexBytes + Short.BYTES + FIXED_BYTES + dataBytes;
    if (records > 0 && (end + opt.length > out.length || repeatedBytes > MAX_REPEATED_BYTES)) {
      return false;
    }
    if (end + opt.length > out.length) {
      Name name =
          Name.adopt(new ByteWriter().raw(owner, from, to - from).raw(apex.wire()).finish());
      throw new Refusal(
          Refusal.Reason.CONFLICT, "a record at " + name + " is too large to transfer");
    }
    int at = putOwner(owner, from, to - from);
    Wire.putU16(out, at, Records.type(packed, record));
    Wire.putU16(out, at + 2, DClass.IN);
    Wire.putU32(out, at + 4, Records.ttl(packed, record));
    Wire.putU16(out, at + 8, dataBytes);
    System.arraycopy(packed, record + Records.HEADER_BYTES, out, at + FIXED_BYTES, dataBytes);
    size = at + FIXED_BYTES + dataBytes;
    records++;
    return true;
  }

  /** Writes the next record's owner, and returns where it ends. */
  private int putOwner(byte[] owner, int from, int labelBytes) {
    if (labelBytes == lastLabelBytes
        && Arrays.equals(
            out, lastOwnerAt, lastOwnerAt + labelBytes, owner, from, from + labelBytes)) {
      if (lastOwnerAt < POINTER_REACH) {
        Wire.putU16(out, size, POINTER | lastOwnerAt);
        return size + Short.BYTES;
      }
      repeatedBytes += labelBytes;
    }
    lastLabelBytes = labelBytes;
    lastOwnerAt = labelBytes == 0 ? Header.LENGTH : size;
    System.arraycopy(owner, from, out, size, labelBytes);
    Wire.putU16(out, size + labelBytes, POINTER | Header.LENGTH);
    return size + labelBytes + Short.BYTES;
  }

  /** Gives the message so far, and starts the next. */
  byte[] take() {
    Wire.putU16(out, ANSWER_COUNT, records);
    System.arraycopy(opt, 0, out, size, opt.length);
    byte[] message = Arrays.copyOf(out, size + opt.length);
    size = start;
    records = 0;
    repeatedBytes = 0;
    lastLabelBytes = -1;
    return message;
  }
}
