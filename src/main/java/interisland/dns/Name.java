package interisland.dns;

import com.fasterxml.jackson.annotation.JsonCreator;
import interisland.base.codec.Atom;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.TextParseException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/** An absolute domain name in lower-case, uncompressed wire form. It sorts in DNSSEC order. */
@JsonSerialize(using = Name.Writer.class)
@JsonDeserialize(keyUsing = Name.KeyReader.class)
public final class Name implements Comparable<Name>, Atom {
  public static final int MAX_BYTES = 255;
  public static final int MAX_LABEL_BYTES = 63;
  public static final int TAG_BITS = 24;
  public static final Name ROOT = new Name(new byte[1]);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MIX = 0x9e3779b97f4a7c15L;

  private final byte[] wire;
  private final long hash;

  private Name(byte[] wire) {
    this.wire = wire;
    this.hash = hash(wire, 0, wire.length);
  }

  /**
   * Parses presentation form. The final dot is optional. Text outside ASCII is refused, as it may
   * mean an IDNA name or the bytes of UTF-8.
   */
  public static Name of(String text) {
    if (!StandardCharsets.US_ASCII.newEncoder().canEncode(text)) {
      throw Refusal.invalid(
          "not a domain name: '%s' is not ASCII; write an international name in its xn-- form, and any other byte as \\DDD"
              .formatted(text));
    }
    try {
      return of(org.xbill.DNS.Name.fromString(text, org.xbill.DNS.Name.root));
    } catch (TextParseException e) {
      throw new Refusal(Refusal.Reason.INVALID, "not a domain name: " + e.getMessage());
    }
  }

  public static Name of(org.xbill.DNS.Name name) {
    return new Name(name.toWireCanonical());
  }

  /** Copies the uncompressed name that starts at the offset, folding its case. */
  public static Name fromWire(byte[] bytes, int offset) {
    byte[] wire = Arrays.copyOfRange(bytes, offset, offset + lengthAt(bytes, offset));
    foldCase(wire, wire.length);
    return new Name(wire);
  }

  /** Puts the first bytes of a wire name in lower case. */
  public static void foldCase(byte[] wire, int length) {
    for (int i = 0; i < length; i++) {
      if (wire[i] >= 'A' && wire[i] <= 'Z') {
        wire[i] |= 0x20;
      }
    }
  }

  @Override
  public Object stored() {
    return wire;
  }

  /** Reads the wire form, or text. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static Name fromStored(Object value) {
    return value instanceof byte[] bytes ? fromWire(bytes) : of(value.toString());
  }

  /** As the key of a map, a name is always text. */
  static final class KeyReader extends KeyDeserializer {
    @Override
    public Name deserializeKey(String key, DeserializationContext context) {
      return of(key);
    }
  }

  /** In JSON a name is text. */
  static final class Writer extends ValueSerializer<Name> {
    @Override
    public void serialize(Name name, JsonGenerator out, SerializationContext context) {
      out.writeString(name.toString());
    }
  }

  public static Name fromWire(byte[] bytes) {
    return fromWire(bytes, 0);
  }

  /** Takes over bytes that are known to be exactly one lower-case name. */
  public static Name adopt(byte[] wire) {
    return new Name(wire);
  }

  /** The length of the uncompressed name that starts at the offset. */
  public static int lengthAt(byte[] bytes, int offset) {
    int limit = Math.min(bytes.length, offset + MAX_BYTES);
    for (int at = offset;
        at < limit && (bytes[at] & 0xff) <= MAX_LABEL_BYTES;
        at += bytes[at] + 1) {
      if (bytes[at] == 0) {
        return at + 1 - offset;
      }
    }
    throw new MalformedException("not a domain name in wire form");
  }

  /** The hash of a lower-case wire name. Link and disk formats depend on its value. */
  public static long hash(byte[] bytes, int offset, int length) {
    long hash = length;
    int end = offset + length;
    int at = offset;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      hash = mix(hash, (long) LONGS.get(bytes, at));
    }
    long tail = 0;
    if (length >= Long.BYTES) {
      tail = (long) LONGS.get(bytes, end - Long.BYTES);
    } else {
      for (; at < end; at++) {
        tail = tail << 8 | (bytes[at] & 0xff);
      }
    }
    return mix(mix(hash, tail), 0);
  }

  public long hash() {
    return hash;
  }

  private static long mix(long hash, long word) {
    long folded = (hash ^ word) + MIX;
    return folded * MIX ^ Math.unsignedMultiplyHigh(folded, MIX);
  }

  /** The top bits of the hash, by which a delta refers to a name that its receiver holds. */
  public int tag() {
    return (int) (hash >>> (Long.SIZE - TAG_BITS));
  }

  /** The bytes themselves, which must not be changed. */
  public byte[] wire() {
    return wire;
  }

  public int length() {
    return wire.length;
  }

  public boolean isRoot() {
    return wire.length == 1;
  }

  public boolean isWildcard() {
    return wire[0] == 1 && wire[1] == '*';
  }

  /** The number of labels, not counting the root. */
  public int labels() {
    int count = 0;
    for (int at = 0; wire[at] != 0; at += wire[at] + 1) {
      count++;
    }
    return count;
  }

  /** The name without its first label. The root is its own parent. */
  public Name parent() {
    return isRoot() ? this : new Name(Arrays.copyOfRange(wire, wire[0] + 1, wire.length));
  }

  /** Whether this is the other name or lies below it. */
  public boolean isWithin(Name other) {
    return other.encloses(wire, 0, wire.length);
  }

  /** Whether a lower-case wire name is this one or lies below it. */
  public boolean encloses(byte[] name, int from, int to) {
    int at = from;
    while (to - at > wire.length) {
      at += name[at] + 1;
    }
    return Arrays.equals(name, at, to, wire, 0, wire.length);
  }

  /** The labels from the root down, each with its length: a name's key starts its descendants'. */
  public byte[] treeKey() {
    return reversed(wire, wire.length - 1);
  }

  public static Name fromTreeKey(byte[] key) {
    return fromWire(Arrays.copyOf(reversed(key, key.length), key.length + 1));
  }

  private static byte[] reversed(byte[] labels, int length) {
    byte[] result = new byte[length];
    for (int at = 0; at < length; at += labels[at] + 1) {
      System.arraycopy(labels, at, result, length - at - labels[at] - 1, labels[at] + 1);
    }
    return result;
  }

  public org.xbill.DNS.Name toDnsjava() {
    try {
      return new org.xbill.DNS.Name(wire);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int compareTo(Name other) {
    int extra = labels() - other.labels();
    int order = Integer.signum(extra);
    int mine = 0;
    int theirs = 0;
    for (; extra > 0; extra--) {
      mine += wire[mine] + 1;
    }
    for (; extra < 0; extra++) {
      theirs += other.wire[theirs] + 1;
    }
    // The difference nearest to the root decides.
    while (wire[mine] != 0) {
      int myEnd = mine + wire[mine] + 1;
      int theirEnd = theirs + other.wire[theirs] + 1;
      int label = Arrays.compareUnsigned(wire, mine + 1, myEnd, other.wire, theirs + 1, theirEnd);
      order = label == 0 ? order : label;
      mine = myEnd;
      theirs = theirEnd;
    }
    return order;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Name name && hash == name.hash && Arrays.equals(wire, name.wire);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public String toString() {
    byte[] text = Arrays.copyOfRange(wire, 1, wire.length);
    for (int at = 0, dot = wire[0]; at < text.length; at++) {
      if (at == dot) {
        dot += text[at] + 1;
        text[at] = '.';
      } else if (!isPlain(text[at])) {
        return toDnsjava().toString();
      }
    }
    return isRoot() ? "." : new String(text, StandardCharsets.ISO_8859_1);
  }

  /** Whether a byte of a label certainly needs no escape. */
  private static boolean isPlain(byte c) {
    return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || c == '-' || c == '_' || c == '*';
  }
}
