package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import interisland.base.store.FiledValue;
import interisland.base.store.NotedWrites;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What a stretch of committed entries did to the state. Redoing that is quicker than applying the
 * entries, and gives the same state on any node that stands at its start.
 *
 * <p>A frame is its length, a CRC-32C of the cluster and the rest, the format (3), the position
 * before the stretch and the size of its filed values (4, 4, 1, 8 and 4 bytes). Then come the
 * places of those values, the mark after the stretch, the store's writes after their count and
 * lengths, and the machine's own changes. On disk a frame stands alone, since the store has written
 * the values. In a message they follow it.
 *
 * @param values where the node that made the frame has the values that the stretch filed
 * @param bytes holds the frame, perhaps among others
 */
public record Effects(
    long from,
    Mark to,
    List<FiledValue> values,
    byte[] bytes,
    int start,
    int length,
    int writesAt) {
  static final int HEADER_BYTES = 21;

  private static final int CHECKED_FROM = 8;
  private static final int FORMAT = 3;

  /** More writes are compressed. A fleet's mostly repeat each other, and shrink tenfold. */
  private static final int PLAIN_WRITES_BYTES = 2048;

  private static final long WEIGHT_OF_A_WRITE = 160;

  /** A filed value is only copied, which is this many times quicker than redoing other bytes. */
  private static final int FILED_BYTES_A_BYTE = 8;

  /**
   * How many times quicker than redoing other bytes it is to expand a value and compress it again.
   * This goes by the value's plain length, however small it is stored.
   */
  private static final int COMPRESSED_BYTES_A_BYTE = 2;

  public static Effects of(
      long cluster,
      long from,
      Mark to,
      List<FiledValue> values,
      ByteWriter writes,
      byte[] changes) {
    byte[] plain = writes.toBytes();
    byte[] packed = plain.length > PLAIN_WRITES_BYTES ? Compression.compress(plain, 1) : plain;
    byte[] stored = packed.length < plain.length ? packed : plain;
    ByteWriter sizes =
        new ByteWriter()
            .varint(NotedWrites.count(plain, 0, plain.length))
            .varint(plain.length)
            .varint(stored.length);
    return of(
        cluster,
        from,
        to,
        values,
        ByteBuffer.wrap(sizes.toBytes()),
        ByteBuffer.wrap(stored),
        ByteBuffer.wrap(changes));
  }

  private static Effects of(
      long cluster, long from, Mark to, List<FiledValue> values, ByteBuffer... contents) {
    ByteWriter header =
        new ByteWriter().u64(0).u8(FORMAT).u64(from).u32(size(values)).varint(values.size());
    values.forEach(value -> value.write(header));
    to.write(header);
    int length = header.size();
    for (ByteBuffer part : contents) {
      length += part.remaining();
    }
    ByteBuffer frame = ByteBuffer.allocate(length).put(header.array(), 0, header.size());
    for (ByteBuffer part : contents) {
      frame.put(part);
    }
    frame.putInt(0, length).putInt(Integer.BYTES, checksum(cluster, frame.array(), 0, length));
    return new Effects(from, to, List.copyOf(values), frame.array(), 0, length, header.size());
  }

  /** The same effects, for a node that has filed their values in other places. */
  public Effects withValuesAt(long cluster, List<FiledValue> places) {
    return places.equals(values)
        ? this
        : of(cluster, from, to, places, ByteBuffer.wrap(bytes, writesAt, end() - writesAt));
  }

  /**
   * The frames that lie end to end, each before its values, but for those that are damaged or of
   * another cluster or format.
   */
  public static List<Effects> parse(long cluster, byte[] frames) {
    return parse(cluster, ByteBuffer.wrap(frames));
  }

  /** The same for part of an array, which the effects go on using. */
  @SuppressWarnings("ByteBufferBackingArray") // it wraps the whole array
  public static List<Effects> parse(long cluster, ByteBuffer part) {
    byte[] frames = part.array();
    List<Effects> all = new ArrayList<>();
    for (int at = part.position(); part.limit() - at >= HEADER_BYTES; ) {
      ByteBuffer header = ByteBuffer.wrap(frames).slice(at, HEADER_BYTES);
      int length = lengthIn(header);
      int valueBytes = valueBytesIn(header);
      if (length < HEADER_BYTES || valueBytes < 0 || valueBytes > part.limit() - at - length) {
        break;
      }
      if (header.getInt(Integer.BYTES) == checksum(cluster, frames, at, length)
          && header.get(CHECKED_FROM) == FORMAT) {
        ByteReader in = new ByteReader(frames);
        in.skip(at + HEADER_BYTES);
        List<FiledValue> values = readPlaces(in);
        Effects effects =
            new Effects(fromIn(header), Mark.read(in), values, frames, at, length, in.position());
        if (effects.hasItsValues()) {
          all.add(effects);
        }
      }
      at += length + valueBytes;
    }
    return all;
  }

  /** Reads what follows a frame's header. */
  static List<FiledValue> readPlaces(ByteReader in) {
    List<FiledValue> places = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      places.add(FiledValue.read(in));
    }
    return places;
  }

  static int lengthIn(ByteBuffer header) {
    return header.getInt(0);
  }

  static long fromIn(ByteBuffer header) {
    return header.getLong(CHECKED_FROM + 1);
  }

  static int valueBytesIn(ByteBuffer header) {
    return header.getInt(HEADER_BYTES - Integer.BYTES);
  }

  /** The size of these effects in a message. */
  public int size() {
    return length + size(values);
  }

  /** As {@link #size}, if the store's writes were not compressed. */
  public int plainSize() {
    return plainLength() + size(values);
  }

  private int plainLength() {
    Layout layout = layout();
    return length + layout.plainBytes - (layout.to - layout.from);
  }

  /** What these effects cost to fetch and redo, in bytes. */
  public long weight() {
    return weightOfFrame() + size(values);
  }

  /** What these effects cost to redo from the node's own disk, in the unit of {@link #weight}. */
  public long ownWeight() {
    return weightOfFrame() + size(values) / FILED_BYTES_A_BYTE;
  }

  private long weightOfFrame() {
    long weight = plainLength() + WEIGHT_OF_A_WRITE * layout().writes;
    for (FiledValue value : values) {
      weight += value.isCompressed() ? value.plainLength() / COMPRESSED_BYTES_A_BYTE : 0;
    }
    return weight;
  }

  ByteBuffer frame() {
    return ByteBuffer.wrap(bytes, start, length);
  }

  /** The store's writes, as {@link NotedWrites} has them. */
  public byte[] writes() {
    Layout layout = layout();
    byte[] stored = Arrays.copyOfRange(bytes, layout.from, layout.to);
    return stored.length == layout.plainBytes
        ? stored
        : Compression.decompress(stored, layout.plainBytes);
  }

  /** The machine's own changes. */
  public byte[] changes() {
    return Arrays.copyOfRange(bytes, layout().to, end());
  }

  /** How many writes there are, their plain size, and where they lie in the bytes. */
  private record Layout(int writes, int plainBytes, int from, int to) {}

  private Layout layout() {
    ByteReader in = new ByteReader(bytes);
    in.skip(writesAt);
    int writes = in.count(Integer.MAX_VALUE);
    int plainBytes = in.count(Integer.MAX_VALUE);
    int from = in.skip(in.count(in.remaining()));
    return new Layout(writes, plainBytes, from, in.position());
  }

  /** Where the frame ends in its bytes. */
  public int end() {
    return start + length;
  }

  /** The filed values of effects that were parsed. */
  public List<byte[]> copyValues() {
    List<byte[]> copies = new ArrayList<>();
    int at = end();
    for (FiledValue value : values) {
      copies.add(value.plain(Arrays.copyOfRange(bytes, at, at + value.length())));
      at += value.length();
    }
    return copies;
  }

  private boolean hasItsValues() {
    int at = end();
    for (FiledValue value : values) {
      if (!value.isAt(bytes, at)) {
        return false;
      }
      at += value.length();
    }
    return true;
  }

  private static int size(List<FiledValue> values) {
    int bytes = 0;
    for (FiledValue value : values) {
      bytes += value.length();
    }
    return bytes;
  }

  private static int checksum(long cluster, byte[] frames, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter().u64(cluster).toBytes());
    crc.update(frames, at + CHECKED_FROM, length - CHECKED_FROM);
    return (int) crc.getValue();
  }
}
