package interisland.zone;

import static interisland.zone.OffHeap.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Some names of a whole zone with their {@link Records}, and a cursor that steps through those
 * records without making an object for each. One thread at a time uses it.
 */
public final class RecordBatch {
  /** It holds the longest record, and all of an ordinary shard. */
  static final int MAX_BYTES = 256 << 10;

  private final Name apex;

  /** For each name: its labels' length (1 byte), those, its records' length (4), and those. */
  private final ByteWriter names;

  private int labelsFrom;
  private int labelsTo;
  private int record;
  private int recordEnd;
  private int recordsEnd;

  RecordBatch(Name apex, int expectedBytes) {
    this.apex = apex;
    names = new ByteWriter(Math.min(expectedBytes, MAX_BYTES));
  }

  /**
   * Takes the records of the entry at an address, given its {@link Node#outline}, from a place in
   * it on. Returns the place up to which it took them. It parts only those that no batch can hold.
   */
  int add(Node entry, long address, int from) {
    int key = 1 + entry.keyLength();
    int room = MAX_BYTES - names.size() - key - Integer.BYTES;
    int to = entry.entryBytes;
    if (to - from > room) {
      to = from;
      while (names.size() == 0 && LargeEntry.next(address, to) - from <= room) {
        to = LargeEntry.next(address, to);
      }
    }
    int length = to - from;
    if (length > 0) {
      int at = names.extend(key + Integer.BYTES + length);
      System.arraycopy(entry.bytes(), 0, bytes(), at, key);
      Wire.putU32(bytes(), at + key, length);
      MemorySegment.copy(ALL, JAVA_BYTE, address + from, bytes(), at + key + Integer.BYTES, length);
    }
    return to;
  }

  /** Moves to the next record, or at first to the first. False if there is none. */
  public boolean next() {
    byte[] bytes = bytes();
    record = recordEnd;
    if (record == names.size()) {
      return false;
    }
    if (record == recordsEnd) {
      labelsFrom = record + 1;
      labelsTo = labelsFrom + (bytes[record] & 0xff);
      record = labelsTo + Integer.BYTES;
      recordsEnd = record + Wire.u32(bytes, labelsTo);
    }
    recordEnd = Records.next(bytes, record);
    return true;
  }

  /** Moves to the first record of the next name. */
  public boolean nextName() {
    recordEnd = recordsEnd;
    return next();
  }

  /** The array that the places below refer to. */
  public byte[] bytes() {
    return names.array();
  }

  /** Where the present record's owner starts. It is written without the apex. */
  public int labelsFrom() {
    return labelsFrom;
  }

  public int labelsTo() {
    return labelsTo;
  }

  /** Where the present record starts. */
  public int record() {
    return record;
  }

  public Name owner() {
    int length = labelsTo - labelsFrom;
    return Name.adopt(
        new ByteWriter(length + apex.length())
            .raw(bytes(), labelsFrom, length)
            .raw(apex.wire())
            .finish());
  }

  /** Writes the present record as {@link Rr#write} would. */
  public void write(ByteWriter out) {
    byte[] bytes = bytes();
    int length = labelsTo - labelsFrom;
    out.varint((long) length + apex.length()).raw(bytes, labelsFrom, length).raw(apex.wire());
    out.varint(Records.type(bytes, record)).varint(Records.ttl(bytes, record));
    out.sized(bytes, record + Records.HEADER_BYTES, Records.dataLength(bytes, record));
  }

  /** Reads the records of the names that are left. */
  public List<Rr> toList() {
    List<Rr> records = new ArrayList<>();
    while (nextName()) {
      records.addAll(Records.unpack(owner(), bytes(), record, recordsEnd));
    }
    return records;
  }
}
