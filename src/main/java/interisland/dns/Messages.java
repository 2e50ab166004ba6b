package interisland.dns;

import interisland.base.codec.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Compression;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.DNSOutput;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Tokenizer;
import org.xbill.DNS.Type;
import org.xbill.DNS.WireParseException;

/**
 * Parses a message without letting dnsjava read its records' data, some of which it would refuse or
 * alter. Only SOA, OPT and TSIG records come as dnsjava's own classes. Any thread may call.
 */
public final class Messages {
  /** A type for private use, which dnsjava passes over. */
  private static final int MASK = 65_534;

  private static final int QUESTION_FIELD_BYTES = 4;
  private static final int RECORD_FIELD_BYTES = 10;

  private record Data(int type, byte[] bytes) {}

  private Messages() {}

  public static Message parse(byte[] bytes) throws IOException {
    // Only types are masked, so every offset stays as a TSIG's check needs it.
    byte[] masked = bytes.clone();
    List<Data> hidden = new ArrayList<>();
    try {
      mask(bytes, masked, hidden);
    } catch (MalformedException | IndexOutOfBoundsException e) {
      // dnsjava says what is wrong, or takes a truncated reply as far as it goes.
      if (!new Header(bytes).getFlag(org.xbill.DNS.Flags.TC)) {
        throw new WireParseException("the message is cut short, or a name in it is malformed", e);
      }
    }
    Message message = new Message(masked);
    var next = hidden.iterator();
    for (int section = Section.ANSWER; section <= Section.ADDITIONAL; section++) {
      List<org.xbill.DNS.Record> records = List.copyOf(message.getSection(section));
      message.removeAllRecords(section);
      for (org.xbill.DNS.Record record : records) {
        message.addRecord(
            record.getType() == MASK ? new Opaque(record, next.next()) : record, section);
      }
    }
    return message;
  }

  private static void mask(byte[] bytes, byte[] masked, List<Data> hidden) {
    int at = Header.LENGTH;
    for (int left = Wire.u16(bytes, 4); left > 0; left--) {
      at = afterName(bytes, at) + QUESTION_FIELD_BYTES;
    }
    for (int left = Wire.u16(bytes, 6) + Wire.u16(bytes, 8) + Wire.u16(bytes, 10);
        left > 0;
        left--) {
      int fields = afterName(bytes, at);
      int type = Wire.u16(bytes, fields);
      int from = fields + RECORD_FIELD_BYTES;
      at = from + Wire.u16(bytes, from - Short.BYTES);
      DataReader.require(at <= bytes.length, "a record is cut short");
      if (type != Type.SOA && type != Type.OPT && type != Type.TSIG) {
        hidden.add(new Data(type, Rdata.canonical(type, bytes, from, at)));
        Wire.putU16(masked, fields, MASK);
      }
    }
  }

  private static int afterName(byte[] bytes, int from) {
    int at = from;
    while (bytes[at] > 0) {
      at += bytes[at] + 1;
    }
    return at + (bytes[at] == 0 ? 1 : 2);
  }

  /** A record whose data is already in canonical form. */
  private static final class Opaque extends org.xbill.DNS.Record {
    private static final long serialVersionUID = 1;

    private final byte[] data;

    Opaque(org.xbill.DNS.Record masked, Data hidden) {
      name = masked.getName();
      type = hidden.type();
      dclass = masked.getDClass();
      ttl = masked.getTTL();
      data = hidden.bytes();
    }

    @Override
    public int getRRsetType() {
      return type;
    }

    @Override
    protected void rrToWire(DNSOutput out, @Nullable Compression compression, boolean canonical) {
      out.writeByteArray(data);
    }

    @Override
    protected String rrToString() {
      return Rdata.text(type, data);
    }

    @Override
    protected void rrFromWire(DNSInput in) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected void rdataFromString(Tokenizer tokens, org.xbill.DNS.Name origin) {
      throw new UnsupportedOperationException();
    }
  }
}
