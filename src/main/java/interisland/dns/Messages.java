package interisland.dns;

import static interisland.dns.DataReader.require;

import interisland.base.codec.ByteWriter;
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

  /** Where a header's counts of records begin. */
  private static final int COUNTS_AT = 6;

  private static final int QUESTION_FIELD_BYTES = 4;
  private static final int RECORD_FIELD_BYTES = 10;

  private record Data(int type, byte[] bytes) {}

  /**
   * All of a request that it takes to check its key and to refuse it.
   *
   * @param signedBytes how many of the request's bytes come before its TSIG
   */
  public record Envelope(Message message, int signedBytes) {}

  /** Where a record lies in a message: its owner's name, its fixed fields, and its end. */
  private record Place(int owner, int fields, int end, int type) {
    static Place of(byte[] bytes, int owner) {
      int fields = afterName(bytes, owner);
      int data = fields + RECORD_FIELD_BYTES;
      int end = data + Wire.u16(bytes, data - Short.BYTES);
      require(end <= bytes.length, "a record is cut short");
      return new Place(owner, fields, end, Wire.u16(bytes, fields));
    }

    /** Spells out the owner's name, which may point into a record that is left behind. */
    void copy(byte[] bytes, ByteWriter out) {
      out.raw(new DataReader(bytes, owner, fields, true).name(wire -> wire.length));
      out.raw(bytes, fields, end - fields);
    }
  }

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

  /**
   * Reads a request's header, question, OPT and TSIG, and only steps over its other records.
   *
   * @throws IOException unless it is whole, with one question, and any OPT and TSIG are in place
   */
  public static Envelope envelope(byte[] bytes) throws IOException {
    try {
      Header header = new Header(bytes);
      // With TC set, the parser would accept a message that stops short.
      require(!header.getFlag(org.xbill.DNS.Flags.TC), "it is truncated");
      require(header.getCount(Section.QUESTION) == 1, "it must have one question");
      int at = afterQuestions(bytes);
      ByteWriter kept = new ByteWriter().raw(bytes, 0, COUNTS_AT).u16(0).u16(0).u16(0);
      kept.raw(bytes, Header.LENGTH, at - Header.LENGTH);
      int options = 0;
      int signatures = 0;
      int signedBytes = 0;
      for (int left = records(bytes); left > 0; left--) {
        Place record = Place.of(bytes, at);
        if (record.type() == Type.OPT) {
          require(++options == 1 && left <= header.getCount(Section.ADDITIONAL), "a stray OPT");
          record.copy(bytes, kept);
        } else if (record.type() == Type.TSIG) {
          require(left == 1 && header.getCount(Section.ADDITIONAL) > 0, "a stray TSIG");
          record.copy(bytes, kept);
          signatures++;
          signedBytes = at;
        }
        at = record.end();
      }
      Wire.putU16(kept.array(), Header.LENGTH - Short.BYTES, options + signatures);
      return new Envelope(new Message(kept.finish()), signedBytes);
    } catch (MalformedException | IndexOutOfBoundsException e) {
      throw new WireParseException("the request is malformed", e);
    }
  }

  private static void mask(byte[] bytes, byte[] masked, List<Data> hidden) {
    int at = afterQuestions(bytes);
    for (int left = records(bytes); left > 0; left--) {
      Place record = Place.of(bytes, at);
      int type = record.type();
      at = record.end();
      if (type != Type.SOA && type != Type.OPT && type != Type.TSIG) {
        int from = record.fields() + RECORD_FIELD_BYTES;
        hidden.add(new Data(type, Rdata.canonical(type, bytes, from, at)));
        Wire.putU16(masked, record.fields(), MASK);
      }
    }
  }

  private static int afterQuestions(byte[] bytes) {
    int at = Header.LENGTH;
    for (int left = Wire.u16(bytes, 4); left > 0; left--) {
      at = afterName(bytes, at) + QUESTION_FIELD_BYTES;
    }
    return at;
  }

  private static int records(byte[] bytes) {
    return Wire.u16(bytes, 6) + Wire.u16(bytes, 8) + Wire.u16(bytes, 10);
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
