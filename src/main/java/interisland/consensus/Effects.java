package interisland.consensus;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What a stretch of committed entries did to the state. Redoing that is several times quicker than
 * applying the entries, and gives the same state on any node that stands at its start.
 *
 * <p>A frame is its length, a CRC-32C of the cluster and the rest, the format (1), the position
 * before the stretch (4, 4, 1 and 8 bytes), the mark after it, the store's writes after their
 * length, and the machine's own changes.
 *
 * @param frame all of that
 */
record Effects(long from, Mark to, byte[] frame, int writesAt) {
  static final int HEADER_BYTES = 17;
  private static final int CHECKED_FROM = 8;
  private static final int FORMAT = 1;

  static Effects of(long cluster, long from, Mark to, ByteWriter writes, byte[] changes) {
    byte[] header = to.write(new ByteWriter().u64(0).u8(FORMAT).u64(from)).toBytes();
    byte[] length = new ByteWriter().varint(writes.size()).toBytes();
    ByteBuffer frame =
        ByteBuffer.allocate(header.length + length.length + writes.size() + changes.length);
    frame.put(header).put(length).put(writes.array(), 0, writes.size()).put(changes);
    frame.putInt(0, frame.capacity()).putInt(Integer.BYTES, checksum(cluster, frame.array()));
    return new Effects(from, to, frame.array(), header.length);
  }

  /**
   * The frames that lie end to end, but for those that are damaged or of another cluster or format.
   */
  static List<Effects> parse(long cluster, byte[] frames) {
    List<Effects> all = new ArrayList<>();
    for (ByteBuffer rest = ByteBuffer.wrap(frames); rest.remaining() >= HEADER_BYTES; ) {
      int at = rest.position();
      int length = rest.getInt(at);
      if (length < HEADER_BYTES || length > rest.remaining()) {
        break;
      }
      byte[] frame = Arrays.copyOfRange(frames, at, at + length);
      ByteReader in = new ByteReader(frame);
      in.skip(Integer.BYTES);
      if (in.u32() == checksum(cluster, frame) && in.u8() == FORMAT) {
        all.add(new Effects(in.u64(), Mark.read(in), frame, in.position()));
      }
      rest.position(at + length);
    }
    return all;
  }

  static int lengthIn(ByteBuffer header) {
    return header.getInt(0);
  }

  static long fromIn(ByteBuffer header) {
    return header.getLong(CHECKED_FROM + 1);
  }

  /** Reads the store's writes, after their length, and then the machine's changes. */
  ByteReader contents() {
    ByteReader in = new ByteReader(frame);
    in.skip(writesAt);
    return in;
  }

  private static int checksum(long cluster, byte[] frame) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter().u64(cluster).toBytes());
    crc.update(frame, CHECKED_FROM, frame.length - CHECKED_FROM);
    return (int) crc.getValue();
  }
}
