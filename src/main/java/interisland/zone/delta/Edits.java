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
  private static final int NAME = 0;
  private static final int DELETES = 1;
  private static final int ADDS = 2;
  private static final int END = 3;
  private static final int BYTES_BEFORE = 4;
  private static final int MARKS = 5;

  private ByteWriter out = new ByteWriter();
  private int[] marks = new int[MARKS];
  private long[] hashes = new long[1];
  private Rr soa = new Rr(Name.ROOT, 0, 0, new byte[0]);
  private int count;

  /** Takes edits that are in the order of {@link Edit#sorted}, in place of any others. */
  Edits set(Rr nextSoa, List<Edit> edits) {
    begin(nextSoa);
    for (Edit edit : edits) {
      Name owner = edit.owner();
      int bytesBefore = 0;
      for (Rr record : edit.before()) {
        bytesBefore += Records.HEADER_BYTES + record.data().length;
      }
      beginEdit(owner.wire(), owner.length(), owner.hash(), bytesBefore);
      edit.deletes().forEach(this::append);
      beginAdds();
      edit.adds().forEach(this::append);
      endEdit();
    }
    return this;
  }

  /** The SOA after them. */
  public Rr soa() {
    return soa;
  }

  public int count() {
    return count;
  }

  /** What the places below refer to. */
  public byte[] bytes() {
    return out.array();
  }

  public int name(int edit) {
    return marks[edit * MARKS + NAME];
  }

  /** Where the name ends too. */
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
    if (size() > KEPT_BYTES && recordBytes() > MAX_BYTES) {
      throw tooLarge();
    }
    soa.write(delta);
    writeList(delta, DELETES);
    writeList(delta, ADDS);
  }

  private void writeList(ByteWriter delta, int list) {
    byte[] bytes = bytes();
    int records = 0;
    for (int mark = list; mark < count * MARKS; mark += MARKS) {
      records += Records.count(bytes, marks[mark], marks[mark + 1]);
    }
    delta.varint(records);
    for (int edit = 0; edit < count; edit++) {
      int end = marks[edit * MARKS + list + 1];
      for (int at = marks[edit * MARKS + list]; at < end; at = Records.next(bytes, at)) {
        delta.sized(bytes, name(edit), deletes(edit) - name(edit));
        delta.varint(Records.type(bytes, at)).varint(Records.ttl(bytes, at));
        delta.sized(bytes, at + Records.HEADER_BYTES, Records.dataLength(bytes, at));
      }
    }
  }

  void begin(Rr nextSoa) {
    if (out.size() > KEPT_BYTES) {
      out = new ByteWriter();
    }
    out.clear();
    count = 0;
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

  void beginAdds() {
    marks[count * MARKS + ADDS] = size();
  }

  void endEdit() {
    marks[count++ * MARKS + END] = size();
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
