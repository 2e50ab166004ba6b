package interisland.dns;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Walks one record's data in wire form, and keeps what it has passed in canonical form. */
final class DataReader {
  private static final int POINTER = 0xc0;

  /** One for each label that a name can have. */
  private static final int MAX_POINTERS = 127;

  private final byte[] bytes;
  private final int end;
  private final boolean inMessage;
  private int at;
  private boolean keepsCase = true;

  /**
   * The data in canonical form, up to the last name that had to be rewritten. Null if none had to
   * be.
   */
  private @Nullable ByteWriter rewritten;

  /** Where the bytes start that follow that name, and are canonical as they are. */
  private int unchangedFrom;

  DataReader(byte[] data) {
    this(data, 0, data.length, false);
  }

  /** Only in a message may a name point to an earlier one. */
  DataReader(byte[] bytes, int from, int to, boolean inMessage) {
    this.bytes = bytes;
    this.inMessage = inMessage;
    at = from;
    end = to;
    unchangedFrom = from;
  }

  /** A reader that keeps the case of no name. */
  static DataReader folding(byte[] data) {
    DataReader in = new DataReader(data);
    in.keepsCase = false;
    return in;
  }

  static void require(boolean sound, String fault) {
    if (!sound) {
      throw new MalformedException(fault);
    }
  }

  boolean more() {
    return at < end;
  }

  int position() {
    return at;
  }

  /**
   * The data read so far, in canonical form. The result may be the very array that is being read.
   */
  byte[] canonical() {
    if (rewritten != null) {
      rewritten.raw(bytes, unchangedFrom, at - unchangedFrom);
      unchangedFrom = at;
      return rewritten.toBytes();
    }
    return at - unchangedFrom == bytes.length
        ? bytes
        : Arrays.copyOfRange(bytes, unchangedFrom, at);
  }

  int u8() {
    return (int) number(1);
  }

  int u16() {
    return (int) number(2);
  }

  long number(int length) {
    long value = 0;
    for (int next = pass(length); next < at; next++) {
      value = value << 8 | (bytes[next] & 0xff);
    }
    return value;
  }

  byte[] take(int length) {
    int from = pass(length);
    return Arrays.copyOfRange(bytes, from, at);
  }

  /** Skips this many bytes, and returns where they start. */
  private int pass(int length) {
    require(length <= end - at, "it ends too soon");

    at += length;
    return at - length;
  }

  byte[] rest() {
    return take(end - at);
  }

  /** The rest of the data, of which there must be some. */
  byte[] lastField() {
    int from = at;
    passLastField();
    return Arrays.copyOfRange(bytes, from, at);
  }

  void passLastField() {
    require(more(), "its last field is empty");
    at = end;
  }

  /** As {@link #name}, but it copies none that has neither a pointer nor a capital. */
  void passName(ToIntFunction<byte[]> kept) {
    int limit = Math.min(end, at + Name.MAX_BYTES);
    for (int next = at, label = at; next < limit; next++) {
      int value = bytes[next] & 0xff;
      if (next == label ? value > Name.MAX_LABEL_BYTES : value >= 'A' && value <= 'Z') {
        break;
      } else if (next == label && value == 0) {
        at = next + 1;
        return;
      } else if (next == label) {
        label += value + 1;
      }
    }
    var _ = name(kept);
  }

  /** A name without pointers. The function says how many of its first bytes keep their case. */
  byte[] name(ToIntFunction<byte[]> kept) {
    ByteWriter name = new ByteWriter();
    int pointers = 0;
    int next = at;
    int limit = end;
    int after = -1;
    for (int length = -1; length != 0; ) {
      require(next < limit, "it ends within a name");
      length = bytes[next] & 0xff;
      if (length >= POINTER && inMessage && next + 1 < limit) {
        after = after < 0 ? next + 2 : after;
        require(++pointers <= MAX_POINTERS, "a name has too many pointers");
        // The limit falls with each pointer, so there is no loop.
        limit = next;
        next = Wire.u16(bytes, next) & 0x3fff;
      } else {
        require(length <= Name.MAX_LABEL_BYTES && next + length < limit, "a name is malformed");
        name.raw(bytes, next, length + 1);
        require(name.size() <= Name.MAX_BYTES, "a name is over the limit of 255 bytes");
        next += length + 1;
      }
    }
    int from = at;
    at = after < 0 ? next : after;
    byte[] wire = name.toBytes();
    Name.foldCase(wire, wire.length);
    System.arraycopy(name.array(), 0, wire, 0, keepsCase ? kept.applyAsInt(wire) : 0);
    if (!Arrays.equals(wire, 0, wire.length, bytes, from, at)) {
      rewritten = rewritten == null ? new ByteWriter() : rewritten;
      rewritten.raw(bytes, unchangedFrom, from - unchangedFrom).raw(wire);
      unchangedFrom = at;
    }
    return wire;
  }
}
