package interisland.zone.delta;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Namesakes;
import interisland.zone.Records;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * A whole zone for the link, in parts that each decode alone. A part is a script that adds names,
 * in tree order, to an empty zone. Any thread may call.
 */
public final class CopyCodec {
  /** Record bytes a part. With its counts and one record more, it stays under a million. */
  private static final int PART_BYTES = 800_000;

  private static final int RECORD_OVERHEAD = 16;

  private record Empty(Rr soa) implements Held {
    private static final Namesakes NONE = new Namesakes();

    @Override
    public Namesakes withTag(int tag) {
      return NONE;
    }
  }

  private CopyCodec() {}

  /** At least one part. Equal zones give equal parts. It sorts the names first, on the heap. */
  public static Iterator<byte[]> encode(Zone zone) {
    Rr soa = requireNonNull(zone.soa());
    List<byte[]> keys = new ArrayList<>();
    zone.names().forEach(name -> keys.add(name.treeKey()));
    keys.sort(Arrays::compareUnsigned);
    return new Iterator<>() {
      private int nextKey;
      private List<Rr> rest = List.of();
      private boolean started;

      @Override
      public boolean hasNext() {
        return !started || nextKey < keys.size() || !rest.isEmpty();
      }

      @Override
      public byte[] next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        started = true;
        List<Edit> edits = new ArrayList<>();
        for (int bytes = 0; bytes < PART_BYTES && hasNext(); ) {
          if (rest.isEmpty()) {
            rest = zone.at(Name.fromTreeKey(keys.get(nextKey++)));
          }
          Name owner = rest.getFirst().owner();
          bytes += owner.length();
          int taken = 0;
          do {
            bytes += rest.get(taken++).data().length + RECORD_OVERHEAD;
          } while (taken < rest.size() && bytes < PART_BYTES);
          edits.add(new Edit(owner, List.of(), List.of(), rest.subList(0, taken)));
          rest = rest.subList(taken, rest.size());
        }
        ScriptWriter writer = new ScriptWriter();
        var _ = writer.load(soa, edits);
        writer.write(before(soa));
        ByteWriter part = new ByteWriter();
        soa.write(part);
        return part.raw(writer.columns().pack()).toBytes();
      }
    };
  }

  /** Gives the zone's SOA, then the part's records. */
  public static void decode(byte[] part, Consumer<Rr> records) {
    ByteReader in = new ByteReader(part);
    Rr soa = Rr.read(in);
    Held empty = before(soa);
    records.accept(soa);
    Edits edits = new ScriptReader(PackedColumns.unpack(in.raw(in.remaining()))).next(empty);
    for (int edit = 0; edit < edits.count(); edit++) {
      Records.unpack(edits.owner(edit), edits.bytes(), edits.adds(edit), edits.end(edit))
          .forEach(records);
    }
  }

  private static Held before(Rr soa) {
    return new Empty(Serials.with(soa, Serials.of(soa) - 1));
  }
}
