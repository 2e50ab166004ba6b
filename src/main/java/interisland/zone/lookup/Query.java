package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.dns.Wire;
import interisland.zone.Zone;
import interisland.zone.ZoneRules;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * A parsed request, which keeps all that its reply needs. One thread at a time uses it, again and
 * again; parsing allocates nothing.
 */
public final class Query {
  /** Who should deal with a request. */
  public enum Kind {
    /** A {@link Responder}, though the reply may be an error. */
    PLAIN,
    /** A responder, with the caller checking the request's TSIG and signing the reply. */
    SIGNED,
    /** Whoever handles UPDATE, NOTIFY, AXFR and IXFR. */
    EXCHANGE,
    /** Nobody: it is a reply, or too short to answer. */
    IGNORE
  }

  /** The largest reply over UDP, which no usual path fragments. */
  public static final int MAX_UDP_BYTES = 1232;

  static final int HEADER_BYTES = 12;
  static final int MAX_TCP_BYTES = 0xffff;
  static final int ZONEVERSION = 19;
  static final int QR = 0x8000;
  static final int OPCODE = 0x7800;
  static final int RD = 0x0100;
  static final int DO = 0x8000;

  private static final int MIN_UDP_BYTES = 512;
  private static final int TYPE_AND_CLASS_BYTES = 4;
  private static final int RECORD_FIELD_BYTES = 10;
  private static final int MALFORMED = -1;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The name as it was sent, then the type and class. */
  final byte[] question;

  /** The name in lower case, with room for whole words. */
  final byte[] name;

  /** Zero if there is no usable question. */
  int nameLength;

  long hash;

  /** The zone around the name, if {@link Responder#warm} has found one, until it is answered. */
  @Nullable Zone zone;

  /** What {@link ProofPrefetcher} last found for this object, perhaps for an earlier question. */
  @Nullable ProofOwner proof;

  int id;
  int flags;
  int type;
  boolean tcp;
  boolean edns;
  boolean dnssecOk;
  boolean wantsVersion;
  boolean wantsNsid;
  int maxReplyBytes;

  /** The rcode of a request that gets no lookup, else NOERROR. */
  int fault;

  private boolean signed;

  public Query() {
    this(Name.MAX_BYTES);
  }

  private Query(int nameBytes) {
    question = new byte[nameBytes + TYPE_AND_CLASS_BYTES];
    name = new byte[(nameBytes / Long.BYTES + 1) * Long.BYTES];
  }

  public Kind parse(byte[] message, int offset, int length, boolean overTcp) {
    if (length < HEADER_BYTES || (Wire.u16(message, offset + 2) & QR) != 0) {
      return Kind.IGNORE;
    }
    id = Wire.u16(message, offset);
    flags = Wire.u16(message, offset + 2);
    tcp = overTcp;
    zone = null;
    nameLength = 0;
    type = 0;
    edns = false;
    dnssecOk = false;
    wantsVersion = false;
    wantsNsid = false;
    signed = false;
    maxReplyBytes = overTcp ? MAX_TCP_BYTES : MIN_UDP_BYTES;
    fault = Rcode.NOERROR;
    if (!readSections(message, offset, offset + length) || nameLength == 0) {
      fault = Rcode.FORMERR;
    }
    int opcode = (flags & OPCODE) >>> 11;
    boolean transfer = opcode == Opcode.QUERY && (type == Type.AXFR || type == Type.IXFR);
    if (opcode != Opcode.QUERY) {
      fault = Rcode.NOTIMP;
    } else if (fault == Rcode.NOERROR) {
      fault = questionFault();
    }
    if (transfer || opcode == Opcode.UPDATE || opcode == Opcode.NOTIFY) {
      return Kind.EXCHANGE;
    }
    return signed ? Kind.SIGNED : Kind.PLAIN;
  }

  /** The name asked for, or the root if the question was unreadable. */
  public Name name() {
    return nameLength == 0 ? Name.ROOT : Name.fromWire(name);
  }

  /** The name's {@link Name#hash()}. */
  public long hash() {
    return hash;
  }

  /** Tests the hash of each shorter name that is made of this one's first two labels or more. */
  public boolean anyLeadingName(LongPredicate test) {
    boolean found = false;
    for (int end = 0, labels = 0; end < nameLength - 1 && !found; labels++) {
      byte labelLength = name[end];
      if (labels >= 2) {
        name[end] = 0;
        long leading = Name.hash(name, 0, end + 1);
        name[end] = labelLength;
        found = test.test(leading);
      }
      end += labelLength + 1;
    }
    return found;
  }

  public int type() {
    return type;
  }

  /**
   * An equal query, for a reply that comes after this one has been used again. It cannot parse
   * another.
   */
  public Query copy() {
    Query copy = new Query(nameLength);
    System.arraycopy(question, 0, copy.question, 0, questionLength());
    System.arraycopy(name, 0, copy.name, 0, nameLength);
    copy.nameLength = nameLength;
    copy.hash = hash;
    copy.id = id;
    copy.flags = flags;
    copy.type = type;
    copy.tcp = tcp;
    copy.edns = edns;
    copy.dnssecOk = dnssecOk;
    copy.wantsVersion = wantsVersion;
    copy.wantsNsid = wantsNsid;
    copy.maxReplyBytes = maxReplyBytes;
    copy.fault = fault;
    return copy;
  }

  public boolean overTcp() {
    return tcp;
  }

  int questionLength() {
    return nameLength == 0 ? 0 : nameLength + TYPE_AND_CLASS_BYTES;
  }

  private int questionFault() {
    int dclass = Wire.u16(question, nameLength + 2);
    if (type == Type.OPT || type == Type.TSIG) {
      return Rcode.FORMERR;
    }
    if (type != Type.ANY && ZoneRules.isMeta(type)) {
      return Rcode.NOTIMP;
    }
    return dclass == DClass.IN || dclass == DClass.ANY ? Rcode.NOERROR : Rcode.REFUSED;
  }

  private boolean readSections(byte[] message, int start, int end) {
    int questions = Wire.u16(message, start + 4);
    int at = start + HEADER_BYTES;
    if (questions == 1) {
      at = readQuestion(message, at, end);
    } else {
      for (; questions > 0 && at != MALFORMED; questions--) {
        at = skipName(message, at, end, TYPE_AND_CLASS_BYTES);
      }
    }
    int additional = Wire.u16(message, start + 10);
    int left = Wire.u16(message, start + 6) + Wire.u16(message, start + 8) + additional;
    for (; left > 0 && at != MALFORMED; left--) {
      at = readRecord(message, at, end, left <= additional, left == 1);
    }
    return at == end;
  }

  private int readQuestion(byte[] message, int start, int end) {
    int limit = Math.min(end - TYPE_AND_CLASS_BYTES, start + Name.MAX_BYTES);
    int at = start;
    while (at < limit && message[at] > 0 && message[at] <= Name.MAX_LABEL_BYTES) {
      at += message[at] + 1;
    }
    if (at >= limit || message[at] != 0) {
      return MALFORMED;
    }
    int length = at + 1 - start;
    System.arraycopy(message, start, question, 0, length + TYPE_AND_CLASS_BYTES);
    for (int i = 0; i < length; i += Long.BYTES) {
      LONGS.set(name, i, lowerCase((long) LONGS.get(question, i)));
    }
    nameLength = length;
    hash = Name.hash(name, 0, length);
    type = Wire.u16(question, length);
    return start + length + TYPE_AND_CLASS_BYTES;
  }

  /** Folds eight bytes at once. Each sum sets a byte's top bit if the byte has reached a letter. */
  private static long lowerCase(long bytes) {
    long low = bytes & EACH_BYTE * 0x7f;
    long fromA = low + EACH_BYTE * (0x80 - 'A');
    long pastZ = low + EACH_BYTE * (0x7f - 'Z');
    return bytes | (fromA & ~pastZ & ~bytes & EACH_BYTE << 7) >>> 2;
  }

  private int readRecord(byte[] message, int start, int end, boolean additional, boolean last) {
    int data = skipName(message, start, end, RECORD_FIELD_BYTES);
    if (data == MALFORMED || Wire.u16(message, data - 2) > end - data) {
      return MALFORMED;
    }
    int fields = data - RECORD_FIELD_BYTES;
    int next = data + Wire.u16(message, data - 2);
    int recordType = Wire.u16(message, fields);
    if (recordType == Type.TSIG) {
      signed = additional && last;
      return signed ? next : MALFORMED;
    }
    if (recordType != Type.OPT) {
      return next;
    }
    if (edns || !additional || message[start] != 0) {
      return MALFORMED;
    }
    edns = true;
    dnssecOk = (Wire.u16(message, fields + 6) & DO) != 0;
    if (!tcp) {
      maxReplyBytes = Math.clamp(Wire.u16(message, fields + 2), MIN_UDP_BYTES, MAX_UDP_BYTES);
    }
    if (message[fields + 5] != 0) {
      fault = Rcode.BADVERS;
      return next;
    }
    return readOptions(message, data, next) ? next : MALFORMED;
  }

  private boolean readOptions(byte[] message, int start, int end) {
    int at = start;
    while (at + 4 <= end) {
      int length = Wire.u16(message, at + 2);
      if (Wire.u16(message, at) == ZONEVERSION) {
        if (wantsVersion || length > 0) {
          return false;
        }
        wantsVersion = true;
      }
      wantsNsid |= Wire.u16(message, at) == EDNSOption.Code.NSID;
      at += 4 + length;
    }
    return at == end;
  }

  /** Passes over a name, which may be compressed, and the fields that follow it. */
  private static int skipName(byte[] message, int start, int end, int fieldBytes) {
    int at = start;
    while (at < end && message[at] > 0 && message[at] <= Name.MAX_LABEL_BYTES) {
      at += message[at] + 1;
    }
    if (at >= end || (message[at] != 0 && (message[at] & 0xc0) != 0xc0)) {
      return MALFORMED;
    }
    at += (message[at] == 0 ? 1 : 2) + fieldBytes;
    return at <= end ? at : MALFORMED;
  }
}
