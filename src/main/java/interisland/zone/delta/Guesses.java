package interisland.zone.delta;

import interisland.base.codec.ByteWriter;
import interisland.zone.Node;
import interisland.zone.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What the next record of a script is expected to look like. The writer and the reader keep one
 * each and feed it alike, so only the difference travels.
 */
final class Guesses {
  /** In a record's kind: its type, or its TTL, is spelled out. */
  static final int OTHER_TYPE = 1;

  static final int OTHER_TTL = 2;

  /**
   * In a record's kind: its data is that of the expected record, or is spelled out byte for byte.
   */
  static final int SAME_DATA = 4;

  static final int PLAIN_DATA = 8;

  /**
   * In a record's kind: its data is a target, one TXT string, or an address that differs from the
   * expected one only in its subnet and host. They share a flag, since the reader knows the type.
   */
  static final int USUAL_DATA = 16;

  /** Anchors, from which a name is spelled. A higher value drops labels from a name just seen. */
  static final int HELD_NAME = 0;

  static final int APEX = 1;
  static final int ROOT = 2;
  static final int NEAR_NAME = 3;

  /** Counts of deletions and additions below this share one byte. */
  static final int SMALL_COUNT = 15;

  private static final int NONE = -1;

  private final Edits edits;

  /** Of the nearest entry, the first record and the first address of each kind. */
  private final ByteWriter neighbours = new ByteWriter();

  private final byte[] address = new byte[16];

  // Places of records in the edits.
  private int lastA;
  private int lastAaaa;
  private int last;
  private int nextDeleted;
  private int deletedEnd;
  private boolean added;

  // The expected record.
  private ByteWriter holder = neighbours;
  private int at;

  Guesses(Edits edits) {
    this.edits = edits;
  }

  /** Starts a script, whose first record is its SOA. */
  void begin() {
    lastA = NONE;
    lastAaaa = NONE;
    last = 0;
  }

  /** Takes the next name's own entry or, for a new one, that of its held anchor. */
  void near(@Nullable Node node) {
    neighbours.clear();
    if (node == null) {
      return;
    }
    byte[] held = node.bytes();
    for (int from = node.recordsFrom(), taken = NONE;
        from < node.recordsTo();
        from = Records.next(held, from)) {
      int type = Records.type(held, from);
      if (taken == NONE || (type != taken && addressLength(type) > 0)) {
        neighbours.raw(held, from, Records.next(held, from) - from);
        taken = type;
      }
    }
  }

  /** Starts an edit's additions. */
  void start(int edit) {
    nextDeleted = edits.deletes(edit);
    deletedEnd = edits.adds(edit);
    added = false;
  }

  /** Settles on the expected record. */
  void next() {
    holder = edits.writer();
    if (nextDeleted < deletedEnd) {
      at = nextDeleted;
      nextDeleted = Records.next(bytes(), at);
    } else if (added || neighbours.size() == 0) {
      at = last;
    } else {
      holder = neighbours;
      at = 0;
    }
  }

  int type() {
    return Records.type(bytes(), at);
  }

  int ttl() {
    return Records.ttl(bytes(), at);
  }

  byte[] bytes() {
    return holder.array();
  }

  int dataFrom() {
    return at + Records.HEADER_BYTES;
  }

  int dataTo() {
    return Records.next(bytes(), at);
  }

  /** Starts with an address of this type that the next is probably close to. It may be changed. */
  byte[] address(int type) {
    byte[] source = bytes();
    int guess = at;
    if (type() != type) {
      source = neighbours.array();
      guess = 0;
      while (guess < neighbours.size() && Records.type(source, guess) != type) {
        guess = Records.next(source, guess);
      }
      if (guess == neighbours.size()) {
        source = edits.bytes();
        guess = type == Type.A ? lastA : lastAaaa;
      }
    }
    int length = addressLength(type);
    if (guess != NONE && Records.dataLength(source, guess) == length) {
      System.arraycopy(source, guess + Records.HEADER_BYTES, address, 0, length);
    } else {
      Arrays.fill(address, (byte) 0);
    }
    return address;
  }

  void saw(int record) {
    added = true;
    last = record;
    int type = Records.type(edits.bytes(), record);
    if (type == Type.A) {
      lastA = record;
    } else if (type == Type.AAAA) {
      lastAaaa = record;
    }
  }

  /** The length of a type's data if it is an address, or 0. */
  static int addressLength(int type) {
    return type == Type.A ? 4 : type == Type.AAAA ? 16 : 0;
  }

  /** Where the name starts in a type's data if the data ends with one, or -1. */
  static int targetOffset(int type) {
    return switch (type) {
      case Type.NS, Type.CNAME, Type.PTR, Type.DNAME -> 0;
      case Type.MX -> 2;
      case Type.SRV -> 6;
      default -> -1;
    };
  }

  static Column dataColumn(int type) {
    return type == Type.TXT ? Column.TEXT : Column.DATA;
  }
}
