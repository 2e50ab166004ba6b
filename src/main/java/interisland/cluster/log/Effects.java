package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.NotedWrites;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What a stretch of committed entries did to the state. Redoing that is quicker than applying the
 * entries, and gives the same state on any node that stands at its start.
 *
 * <p>A frame is its length, a CRC-32C of the cluster and the rest, the format (1), the position
 * before the stretch (4, 4, 1 and 8 bytes), the mark after it, the store's writes after their
 * length, and the machine's own changes.
 *
 * @param bytes holds the frame, perhaps among others
 */
public record Effects(long from, Mark to, byte[] bytes, int start, int length, int writesAt) {
  static final int HEADER_BYTES = 17;
  private static final int CHECKED_FROM = 8;
  private static final int FORMAT = 1;
  private static final long WEIGHT_OF_A_WRITE = 160;

  public static Effects of(long cluster, long from, Mark to, ByteWriter writes, byte[] changes) {
    byte[] header = to.write(new ByteWriter().u64(0).u8(FORMAT).u64(from)).toBytes();
    byte[] size = new ByteWriter().varint(writes.size()).toBytes();
    int length = header.length + size.length + writes.size() + changes.length;
    ByteBuffer frame = ByteBuffer.allocate(length);
    frame.put(header).put(size).put(writes.array(), 0, writes.size()).put(changes);
    frame.putInt(0, length).putInt(Integer.BYTES, checksum(cluster, frame.array(), 0, length));
    return new Effects(from, to, frame.array(), 0, length, header.length);
  }

  /**
   * The frames that lie end to end, but for those that are damaged or of another cluster or format.
   */
  public static List<Effects> parse(long cluster, byte[] frames) {
    List<Effects> all = new ArrayList<>();
    for (int at = 0, length; frames.length - at >= HEADER_BYTES; at += length) {
      ByteReader in = new ByteReader(frames);
      in.skip(at);
      length = in.u32();
      if (length < HEADER_BYTES || length > frames.length - at) {
        break;
      }
      if (in.u32() == checksum(cluster, frames, at, length) && in.u8() == FORMAT) {
        all.add(new Effects(in.u64(), Mark.read(in), frames, at, length, in.position()));
      }
    }
    return all;
  }

  static int lengthIn(ByteBuffer header) {
    return header.getInt(0);
  }

  static long fromIn(ByteBuffer header) {
    return header.getLong(CHECKED_FROM + 1);
  }

  /** What redoing it costs, in bytes of large writes. */
  public long weight() {
    ByteReader in = contents();
    int writes = in.skip(in.count(in.remaining()));
    return length + WEIGHT_OF_A_WRITE * NotedWrites.count(bytes, writes, in.position());
  }

  ByteBuffer frame() {
    return ByteBuffer.wrap(bytes, start, length);
  }

  /** Reads the store's writes, after their length, and then the machine's changes. */
  public ByteReader contents() {
    ByteReader in = new ByteReader(bytes);
    in.skip(writesAt);
    return in;
  }

  private static int checksum(long cluster, byte[] frames, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter().u64(cluster).toBytes());
    crc.update(frames, at + CHECKED_FROM, length - CHECKED_FROM);
    return (int) crc.getValue();
  }
}
