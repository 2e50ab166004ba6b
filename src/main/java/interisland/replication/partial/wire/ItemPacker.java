package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes or reads one section's names and records, with references to those before them. Commands
 * write replies, so the bytes must not depend on a library's version, as a compressor's would.
 */
final class ItemPacker extends ItemCoder {
  /** How much data a section may repeat by reference, so that it cannot expand far. */
  private static final int MOST_REPEATED_BYTES = 512 << 10;

  /** A record's type, TTL and length, and perhaps its data too. */
  private record Likeness(int type, int ttl, int length, ByteBuffer data) {
    static Likeness of(Rr record, boolean whole) {
      byte[] data = record.data();
      return new Likeness(
          record.type(),
          record.ttl(),
          data.length,
          ByteBuffer.wrap(data, 0, whole ? data.length : 0));
    }
  }

  private final List<Name> endings = new ArrayList<>();
  private final Map<Name, Integer> endingNumbers = new HashMap<>();
  private final List<Rr> records = new ArrayList<>();
  private final Map<Likeness, Integer> codes = new HashMap<>();

  private int repeatedBytes;

  ItemPacker(Name apex) {
    super(apex);
    note(apex);
  }

  /** The labels that are new, and the number of the name that follows them. */
  @Override
  void writeName(ByteWriter out, Name name) {
    Name ending = name;
    while (!endingNumbers.containsKey(ending)) {
      ending = ending.parent();
    }
    out.varint(endingNumbers.getOrDefault(ending, 0));
    writeBelow(out, ending, name);
    noteAll(name);
  }

  @Override
  Name readName(ByteReader in) {
    Name ending = endings.get(in.count(endings.size() - 1));
    Name name = readBelow(in, ending, in.count(Name.MAX_BYTES) - 1);
    noteAll(name);
    return name;
  }

  /** A code of 0 and the record; an odd one for an earlier record; or an even one and new data. */
  @Override
  void writeRecord(ByteWriter out, Name usualOwner, Rr record) {
    boolean usual = record.owner().equals(usualOwner);
    int same = usual ? codes.getOrDefault(Likeness.of(record, true), 0) : 0;
    if (same != 0 && mayRepeat(record)) {
      out.varint(same - 1L);
      return;
    }
    int like = usual ? codes.getOrDefault(Likeness.of(record, false), 0) : 0;
    out.varint(like);
    if (like == 0) {
      super.writeRecord(out, usualOwner, record);
    } else {
      out.raw(record.data());
    }
    records.add(record);
    codes.putIfAbsent(Likeness.of(record, true), 2 * records.size());
    codes.putIfAbsent(Likeness.of(record, false), 2 * records.size());
  }

  @Override
  Rr readRecord(ByteReader in, Name usualOwner) {
    int code = in.count(2 * records.size());
    if (code == 0) {
      records.add(super.readRecord(in, usualOwner));
      return records.getLast();
    }
    Rr earlier = records.get((code - 1) / 2);
    if (code % 2 == 1) {
      if (!mayRepeat(earlier)) {
        throw new MalformedException("a reply repeats too much");
      }
      return new Rr(usualOwner, earlier.type(), earlier.ttl(), earlier.data());
    }
    byte[] data = in.raw(earlier.data().length);
    records.add(checked(new Rr(usualOwner, earlier.type(), earlier.ttl(), data)));
    return records.getLast();
  }

  /** Counts a record as repeated, if there is room for that. */
  private boolean mayRepeat(Rr record) {
    boolean fits = repeatedBytes + record.data().length <= MOST_REPEATED_BYTES;
    repeatedBytes += fits ? record.data().length : 0;
    return fits;
  }

  /** The highest go first, since they recur most and so get the short numbers. */
  private void noteAll(Name name) {
    if (!endingNumbers.containsKey(name)) {
      noteAll(name.parent());
      note(name);
    }
  }

  private void note(Name ending) {
    endingNumbers.put(ending, endings.size());
    endings.add(ending);
  }
}
