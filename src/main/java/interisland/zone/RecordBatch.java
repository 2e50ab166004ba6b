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
    names = new ByteWriter(expectedBytes);
  }

  /** Takes the entry at an address, given its {@link Node#outline}. */
  void add(Node entry, long address) {
    int key = 1 + entry.keyLength();
    int length = entry.entryBytes - entry.recordsFrom();
    if (length > 0) {
      int at = names.extend(key + Integer.BYTES + length);
      System.arraycopy(entry.bytes(), 0, bytes(), at, key);
      Wire.putU32(bytes(), at + key, length);
      MemorySegment.copy(
          ALL, JAVA_BYTE, address + entry.recordsFrom(), bytes(), at + key + Integer.BYTES, length);
    }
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

  /** The records of each name that is left. Those of a large name stay packed until asked for. */
  public List<List<Rr>> byName() {
    List<List<Rr>> lists = new ArrayList<>();
    while (nextName()) {
      lists.add(Records.list(owner(), bytes(), record, recordsEnd));
    }
    return lists;
  }
}
