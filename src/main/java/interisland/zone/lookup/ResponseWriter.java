package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.Wire;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.Type;

/**
 * Writes one reply after another into its own buffer, compressing names. Past the client's limit it
 * only notes that the reply overflowed. One thread uses it.
 */
final class ResponseWriter implements RecordSink {
  static final int AA = 0x0400;
  static final int TC = 0x0200;
  static final int RA = 0x0080;
  static final int AD = 0x0020;

  private static final int CD = 0x0010;
  private static final int POINTER = 0xc000;
  private static final int MAX_POINTER_OFFSET = 0x3fff;
  private static final int MAX_TARGETS = 96;
  private static final int RECORD_FIELD_BYTES = 10;
  private static final int FIRST_COUNT_AT = 6;
  private static final int PACKED_SOAS = 256;
  private static final int GOLDEN = 0x9e3779b9;
  private static final byte[] NO_HOSTS_NAME = {7, 'i', 'n', 'v', 'a', 'l', 'i', 'd', 0};

  /**
   * Stands for the count of targets until a name needs them listed. Most replies have no such name.
   */
  private static final int UNLISTED = -1;

  /** Room past the limit for a record's owner and fields, or for an OPT with its options. */
  private static final int SLACK_BYTES = 512;

  private final byte[] questionName;

  /** Names and suffixes already written: each one's whole length, and its place. */
  private final int[] targetLengths = new int[MAX_TARGETS];

  private final int[] targetPlaces = new int[MAX_TARGETS];
  private byte[] bytes = new byte[Query.MAX_UDP_BYTES + SLACK_BYTES];
  private final @Nullable PackedSoa[] packedSoas = new PackedSoa[PACKED_SOAS];
  private int questionBytes;
  private int targets;
  private int at;
  private int limit;
  private int records;
  private int countAt;
  private int optionsAt;
  private int turn;
  ReplyStyle style = new ReplyStyle();

  /** An owner given from this array is the question's name, or a suffix of it. */
  ResponseWriter(byte[] questionName) {
    this.questionName = questionName;
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return at;
  }

  void start(Query query, int flags, int rcode) {
    int echoed = query.flags & (Query.OPCODE | Query.RD | CD);
    Wire.putU16(bytes, 0, query.id);
    Wire.putU16(bytes, 2, Query.QR | echoed | flags | (rcode & 0xf));
    Wire.putU16(bytes, 4, query.nameLength == 0 ? 0 : 1);
    System.arraycopy(query.question, 0, bytes, Query.HEADER_BYTES, query.questionLength());
    questionBytes = query.nameLength;
    at = Query.HEADER_BYTES + query.questionLength();
    limit = query.maxReplyBytes;
    records = 0;
    countAt = FIRST_COUNT_AT;
    targets = UNLISTED;
  }

  void endSection() {
    Wire.putU16(bytes, countAt, records);
    countAt += 2;
    records = 0;
  }

  /** Ends the additional section, and says whether the reply fits. */
  boolean finish(Query query) {
    endSection();
    if (targets != UNLISTED) {
      System.arraycopy(query.question, 0, bytes, Query.HEADER_BYTES, questionBytes);
    }
    return at <= limit;
  }

  /** It is scrambled, or a client that asks for A and AAAA in turn would see half of the orders. */
  @Override
  public int rotation() {
    return style.rotates ? (++turn * GOLDEN) >>> Short.SIZE : 0;
  }

  @Override
  public boolean isFull() {
    return at > limit;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The question's name is known by its array.
  public void accept(
      byte[] owner, int ownerFrom, int ownerTo, int type, int ttl, byte[] data, int from, int to) {
    if (isFull()) {
      return;
    }
    reserve(to - from);
    if (owner == questionName && ownerTo - ownerFrom > 1) {
      u16(POINTER | (Query.HEADER_BYTES + ownerFrom));
    } else {
      name(owner, ownerFrom, ownerTo);
    }
    int start = fields(type, DClass.IN, ttl);
    // Only the types of RFC 1035 may have their names compressed.
    switch (type) {
      case Type.CNAME, Type.NS, Type.PTR -> name(data, from, to);
      case Type.MX -> {
        raw(data, from, from + 2);
        name(data, from + 2, to);
      }
      case Type.SOA -> {
        int second = from + Name.lengthAt(data, from);
        int numbers = to - 5 * Integer.BYTES;
        name(data, from, second);
        name(data, second, numbers);
        raw(data, numbers, to);
      }
      default -> raw(data, from, to);
    }
    Wire.putU16(bytes, start - 2, at - start);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A zone's version has one SOA object.
  public void acceptSoaAbove(Rr soa, int ttl) {
    if (isFull() || soa.owner().isRoot()) {
      accept(soa, ttl);
      return;
    }
    int place = (int) soa.owner().hash() & (PACKED_SOAS - 1);
    PackedSoa packed = packedSoas[place];
    if (packed == null || packed.soa != soa) {
      packed = new PackedSoa(soa);
      packedSoas[place] = packed;
    }
    reserve(packed.length());
    int apex = POINTER | (Query.HEADER_BYTES + questionBytes - soa.owner().length());
    u16(apex);
    int start = fields(Type.SOA, DClass.IN, ttl);
    Wire.putU16(bytes, start - 2, packed.length());
    packed.write(bytes, start, apex);
    at += packed.length();
  }

  /**
   * Adds a TXT record with one short string. It never matches the question, since systemd-resolved
   * takes its answer from any section.
   */
  void note(byte[] text) {
    if (at <= limit) {
      reserve(0);
      int asked = Wire.u16(bytes, Query.HEADER_BYTES + questionBytes);
      if (asked == Type.TXT || asked == Type.ANY) {
        raw(NO_HOSTS_NAME, 0, NO_HOSTS_NAME.length);
      } else {
        u16(POINTER | Query.HEADER_BYTES);
      }
      int start = fields(Type.TXT, DClass.IN, 0);
      bytes[at++] = (byte) text.length;
      raw(text, 0, text.length);
      Wire.putU16(bytes, start - 2, at - start);
    }
  }

  /** Adds the OPT record, which options then extend. */
  void opt(Query query, int rcode) {
    reserve(0);
    bytes[at++] = 0;
    int ttl = (rcode >>> 4 << 24) | (query.dnssecOk ? Query.DO : 0);
    optionsAt = fields(Type.OPT, Query.MAX_UDP_BYTES, ttl);
    byte[] nsid = query.wantsNsid ? style.nsid : null;
    if (nsid != null && nsid.length > 0) {
      u16(EDNSOption.Code.NSID);
      u16(nsid.length);
      raw(nsid, 0, nsid.length);
    }
    endOption();
  }

  void extendedError(int code, byte[] text) {
    u16(EDNSOption.Code.EDNS_EXTENDED_ERROR);
    u16(2 + text.length);
    u16(code);
    raw(text, 0, text.length);
    endOption();
  }

  void zoneVersion(Rr soa) {
    u16(Query.ZONEVERSION);
    u16(2 + Integer.BYTES);
    u16(soa.owner().labels() << 8);
    Wire.putU32(bytes, at, Serials.of(soa));
    at += Integer.BYTES;
    endOption();
  }

  private void endOption() {
    Wire.putU16(bytes, optionsAt - 2, at - optionsAt);
  }

  /** Writes what follows an owner, all but the data's length, and returns where the data starts. */
  private int fields(int type, int dclass, int ttl) {
    Wire.putU32(bytes, at, type << 16 | dclass);
    Wire.putU32(bytes, at + 4, ttl);
    at += RECORD_FIELD_BYTES;
    records++;
    return at;
  }

  private void name(byte[] name, int from, int to) {
    if (targets == UNLISTED) {
      // The question stands in lower case until the end, so that names can be matched against it.
      targets = 0;
      System.arraycopy(questionName, 0, bytes, Query.HEADER_BYTES, questionBytes);
      remember(questionName, 0, questionBytes - 1, questionBytes, Query.HEADER_BYTES);
    }
    int suffix = from;
    int place = 0;
    while (name[suffix] != 0 && (place = find(name, suffix, to)) == 0) {
      suffix += name[suffix] + 1;
    }
    remember(name, from, suffix, to, at);
    raw(name, from, suffix);
    if (place == 0) {
      bytes[at++] = 0;
    } else {
      u16(POINTER | place);
    }
  }

  /** Notes each suffix that starts before {@code until}, of a name being written at a place. */
  private void remember(byte[] name, int from, int until, int to, int place) {
    if (place + Name.MAX_BYTES <= MAX_POINTER_OFFSET) {
      for (int label = from; label < until && targets < MAX_TARGETS; label += name[label] + 1) {
        targetLengths[targets] = to - label;
        targetPlaces[targets++] = place + label - from;
      }
    }
  }

  private int find(byte[] name, int from, int to) {
    for (int i = 0; i < targets; i++) {
      if (targetLengths[i] == to - from && matches(targetPlaces[i], name, from)) {
        return targetPlaces[i];
      }
    }
    return 0;
  }

  private boolean matches(int place, byte[] name, int from) {
    int written = place;
    for (int label = from; name[label] != 0; ) {
      if (bytes[written] < 0) {
        written = Wire.u16(bytes, written) & MAX_POINTER_OFFSET;
      }
      for (int end = label + name[label]; label <= end; ) {
        if (bytes[written++] != name[label++]) {
          return false;
        }
      }
    }
    return true;
  }

  private void u16(int value) {
    Wire.putU16(bytes, at, value);
    at += 2;
  }

  private void raw(byte[] source, int from, int to) {
    System.arraycopy(source, from, bytes, at, to - from);
    at += to - from;
  }

  private void reserve(int dataBytes) {
    if (at + dataBytes + SLACK_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (at + dataBytes + SLACK_BYTES));
    }
  }
}
