package interisland.zone.delta;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Records;
import java.util.Arrays;
import java.util.List;

/**
 * The edits of one script, laid end to end in one array: for each, a name and then the {@link
 * Records} that it loses and gains. The SOA's record comes first. One thread uses it, again and
 * again, so that a backlog makes no garbage.
 */
public final class Edits {
  /** The most that one script may stand for: a name's records all replaced, and others beside. */
  public static final int MAX_BYTES = 40 << 20;

  private static final int KEPT_BYTES = 1 << 20;

  /** The most that a record's type, TTL and two lengths take in a delta. */
  private static final int MAX_NUMBERS_BYTES = 18;

  private static final int NAME = 0;
  private static final int DELETES = 1;
  private static final int ADDS = 2;
  private static final int END = 3;
  private static final int BYTES_BEFORE = 4;
  private static final int MARKS = 5;

  private final ByteWriter out = new ByteWriter();
  private int[] marks = new int[MARKS];
  private long[] hashes = new long[1];
  private Rr soa = new Rr(Name.ROOT, 0, 0, new byte[0]);
  private int count;
  private int deleted;
  private int added;

  /** Takes edits that are in the order of {@link Edit#sorted}, in place of any others. */
  Edits set(Rr nextSoa, List<Edit> edits) {
    begin(nextSoa);
    for (Edit edit : edits) {
      Name owner = edit.owner();
      beginEdit(owner.wire(), owner.length(), owner.hash(), edit.bytesBefore());
      edit.deletes().forEach(this::append);
      beginAdds(edit.deletes().size(), edit.adds().size());
      edit.adds().forEach(this::append);
      endEdit();
    }
    return this;
  }

  /** The zone's SOA after these edits. */
  public Rr soa() {
    return soa;
  }

  public int count() {
    return count;
  }

  /** The array that the places below refer to. */
  public byte[] bytes() {
    return out.array();
  }

  public int name(int edit) {
    return marks[edit * MARKS + NAME];
  }

  /** Where the edit's deletions start, which is also where its name ends. */
  public int deletes(int edit) {
    return marks[edit * MARKS + DELETES];
  }

  public int adds(int edit) {
    return marks[edit * MARKS + ADDS];
  }

  public int end(int edit) {
    return marks[edit * MARKS + END];
  }

  public long hash(int edit) {
    return hashes[edit];
  }

  /** The length of the records that the name owned: none, if it is new. */
  public int bytesBefore(int edit) {
    return marks[edit * MARKS + BYTES_BEFORE];
  }

  public Name owner(int edit) {
    return Name.adopt(Arrays.copyOfRange(bytes(), name(edit), deletes(edit)));
  }

  /** The size of the records, each with its owner. */
  public long recordBytes() {
    long bytes = 0;
    for (int edit = 0; edit < count; edit++) {
      long records = Records.count(bytes(), deletes(edit), end(edit));
      bytes += records * (deletes(edit) - name(edit)) + end(edit) - deletes(edit);
    }
    return bytes;
  }

  /** Writes the edits as {@link interisland.dns.Delta#write} would. */
  public void writeDelta(ByteWriter delta) {
    soa.write(delta);
    if (size() > KEPT_BYTES) {
      long bytes = recordBytes();
      if (bytes > MAX_BYTES) {
        throw tooLarge();
      }
      int longer = MAX_NUMBERS_BYTES - Records.HEADER_BYTES;
      delta.reserve((int) bytes + (deleted + added + 2) * longer);
    }
    writeList(delta, DELETES, deleted);
    writeList(delta, ADDS, added);
  }

  private void writeList(ByteWriter delta, int list, int records) {
    byte[] bytes = bytes();
    delta.varint(records);
    for (int mark = 0; mark < count * MARKS; mark += MARKS) {
      int name = marks[mark + NAME];
      int nameLength = marks[mark + DELETES] - name;
      for (int at = marks[mark + list], end = marks[mark + list + 1]; at < end; ) {
        int dataLength = Records.dataLength(bytes, at);
        int to = delta.extend(nameLength + dataLength + MAX_NUMBERS_BYTES);
        byte[] into = delta.array();
        to = ByteWriter.putSized(into, to, bytes, name, nameLength);
        to = ByteWriter.putVarint(into, to, Records.type(bytes, at));
        to = ByteWriter.putVarint(into, to, Records.ttl(bytes, at));
        at += Records.HEADER_BYTES;
        delta.cut(ByteWriter.putSized(into, to, bytes, at, dataLength));
        at += dataLength;
      }
    }
  }

  /** Lets go of large edits. Only {@link #soa} may be read afterwards. */
  public void release() {
    out.release();
  }

  void begin(Rr nextSoa) {
    release();
    count = 0;
    deleted = 0;
    added = 0;
    soa = nextSoa;
    append(soa);
  }

  void beginEdit(byte[] name, int length, long hash, int bytesBefore) {
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, count * 2);
      marks = Arrays.copyOf(marks, count * 2 * MARKS);
    }
    hashes[count] = hash;
    marks[count * MARKS + NAME] = size();
    marks[count * MARKS + BYTES_BEFORE] = bytesBefore;
    append(name, 0, length);
    marks[count * MARKS + DELETES] = size();
  }

  /** Ends the edit's deletions, given how many there were and how many additions follow. */
  void beginAdds(int deletes, int adds) {
    deleted += deletes;
    added += adds;
    marks[count * MARKS + ADDS] = size();
  }

  void endEdit() {
    marks[count++ * MARKS + END] = size();
  }

  ByteWriter writer() {
    return out;
  }

  int size() {
    return out.size();
  }

  void append(byte[] bytes, int from, int to) {
    int at = extend(to - from);
    System.arraycopy(bytes, from, bytes(), at, to - from);
  }

  /** Adds bytes that the caller is to fill in, and returns where they start. */
  int extend(int length) {
    if (length > MAX_BYTES - size()) {
      throw tooLarge();
    }
    return out.extend(length);
  }

  private static MalformedException tooLarge() {
    return new MalformedException("a script is over the size limit");
  }

  private void append(Rr record) {
    int at = extend(Records.HEADER_BYTES + record.data().length);
    Records.put(bytes(), at, record);
  }
}
