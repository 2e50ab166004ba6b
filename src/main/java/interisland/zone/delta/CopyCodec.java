package interisland.zone.delta;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteStrings;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.NameRoom;
import interisland.zone.Namesakes;
import interisland.zone.RecordBatch;
import interisland.zone.Records;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A whole zone for the link, in parts that each decode alone. A part is a script that adds names to
 * an empty zone. Any thread may call.
 */
public final class CopyCodec {
  /** Record bytes a part. With its counts and one record more, it stays under a million. */
  private static final int PART_BYTES = 800_000;

  private static final int RECORD_OVERHEAD = 16;

  /**
   * Signatures do not shrink, so a part ends at this many bytes of them. It then fits one entry of
   * the log, and a longer command would be stored once more on its way.
   */
  private static final int SIGNATURE_BYTES = 200_000;

  /** The size of a part that is packed quickly, and so less tightly. */
  private static final int QUICK_PART_BYTES = 400_000;

  private static final int QUICK_LEVEL = 1;

  /** Where signatures are most of a part, a longer search of the rest gains almost nothing. */
  private static final int SIGNED_LEVEL = 5;

  private record Empty(Rr soa) implements Held {
    private static final Namesakes NONE = new Namesakes();

    @Override
    public Namesakes withTag(int tag) {
      return NONE;
    }
  }

  private CopyCodec() {}

  /**
   * Encodes a zone as one part or more. Equal zones give equal parts. It sorts the names first, on
   * the heap.
   */
  public static Iterator<byte[]> encode(Zone zone) {
    List<byte[]> keys = new ArrayList<>();
    for (RecordBatch batch : zone.recordsInAnyOrder()) {
      while (batch.nextName()) {
        byte[] key = batch.owner().treeKey();
        if (keys.isEmpty() || !Arrays.equals(key, keys.getLast())) {
          keys.add(key);
        }
      }
    }
    ByteStrings.sort(keys);
    Iterator<Supplier<List<Rr>>> names =
        keys.stream()
            .<Supplier<List<Rr>>>map(key -> () -> zone.at(Name.fromTreeKey(key)))
            .iterator();
    return new Parts(requireNonNull(zone.soa()), names, false);
  }

  /**
   * As {@link #encode}, for an island's own log, where time counts for more than size. The names
   * come in any order, so equal zones may give different parts.
   */
  public static Iterator<byte[]> encodeQuickly(Zone zone) {
    Iterator<Supplier<List<Rr>>> batches =
        StreamSupport.stream(zone.recordsInAnyOrder().spliterator(), false)
            .map(RecordBatch::toList)
            .filter(records -> !records.isEmpty())
            .<Supplier<List<Rr>>>map(records -> () -> records)
            .iterator();
    return new Parts(requireNonNull(zone.soa()), batches, true);
  }

  /** Cuts lists of records, none of them empty, into parts. */
  private static final class Parts implements Iterator<byte[]> {
    private final Rr soa;
    private final Iterator<Supplier<List<Rr>>> lists;
    private final boolean quickly;
    private Supplier<List<Rr>> source = List::of;

    /** Kept only while a part is made, as a copy may wait long for its link in a large name. */
    private @Nullable List<Rr> list;

    private int size;
    private int taken;
    private boolean started;

    Parts(Rr soa, Iterator<Supplier<List<Rr>>> lists, boolean quickly) {
      this.soa = soa;
      this.lists = lists;
      this.quickly = quickly;
    }

    @Override
    public boolean hasNext() {
      return !started || taken < size || lists.hasNext();
    }

    @Override
    public byte[] next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      started = true;
      List<Edit> edits = new ArrayList<>();
      int room = quickly ? QUICK_PART_BYTES : PART_BYTES;
      int signatureBytes = 0;
      while (room > 0 && signatureBytes < SIGNATURE_BYTES && hasNext()) {
        Rr record = nextRecord();
        if (edits.isEmpty() || !edits.getLast().owner().equals(record.owner())) {
          edits.add(new Edit(record.owner(), 0, List.of(), new ArrayList<>()));
          room -= record.owner().length();
        }
        edits.getLast().adds().add(record);
        room -= record.data().length + RECORD_OVERHEAD;
        signatureBytes += record.type() == Type.RRSIG ? record.data().length : 0;
      }
      list = null;
      ScriptWriter writer = new ScriptWriter();
      var _ = writer.load(soa, edits);
      writer.write(before(soa));
      ByteWriter part = new ByteWriter();
      soa.write(part);
      return part.raw(pack(writer.columns(), signatureBytes >= SIGNATURE_BYTES)).finish();
    }

    private Rr nextRecord() {
      if (taken == size) {
        source = lists.next();
        list = null;
        taken = 0;
      }
      if (list == null) {
        list = source.get();
        size = list.size();
      }
      return list.get(taken++);
    }

    private byte[] pack(Columns columns, boolean signed) {
      if (quickly) {
        return columns.packAt(QUICK_LEVEL);
      }
      return signed ? columns.packAt(SIGNED_LEVEL) : columns.pack();
    }
  }

  /** Gives the zone's SOA, then the part's records. */
  public static void decode(byte[] part, Consumer<Rr> records) {
    ByteReader in = new ByteReader(part);
    Rr soa = Rr.read(in);
    Held empty = before(soa);
    records.accept(soa);
    Edits edits =
        new ScriptReader(PackedColumns.unpack(in.raw(in.remaining())), NameRoom.ANY).next(empty);
    for (int edit = 0; edit < edits.count(); edit++) {
      Records.unpack(edits.owner(edit), edits.bytes(), edits.adds(edit), edits.end(edit))
          .forEach(records);
    }
  }

  private static Held before(Rr soa) {
    return new Empty(Serials.with(soa, Serials.of(soa) - 1));
  }
}
