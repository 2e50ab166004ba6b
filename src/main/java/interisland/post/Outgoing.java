package interisland.post;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.link.Parcel;
import interisland.link.Topology;
import interisland.store.Store;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A piece that is to leave, held in custody as a reference to the outbox. Only the node that sends
 * it seals it, on its link thread, and any node gets the same bytes.
 */
final class Outgoing {
  private Outgoing() {}

  static byte[] reference(String to, Sheet sheet, Sheet.Piece piece) {
    Sheet.Piece empty =
        new Sheet.Piece(
            piece.renewed(), piece.channel(), piece.number(), piece.last(), new byte[0]);
    byte[] head = new Sheet(sheet.epoch(), sheet.theirEpoch(), sheet.format(), empty).toBytes();
    return new ByteWriter().text(to).u32(checksum(piece.bytes())).raw(head).toBytes();
  }

  /** Null if the piece was acknowledged, or its stream restarted. Any thread may call. */
  static @Nullable Parcel make(byte[] reference, Store store, Topology topology) {
    ByteReader in = new ByteReader(reference);
    String to = in.text();
    int checksum = in.u32();
    byte[] head = in.raw(in.remaining());
    Sheet.Piece piece = (Sheet.Piece) Sheet.read(head).body();
    byte[] row = store.get(Correspondents.outboxKey(to, piece.channel(), piece.number()));
    byte[] bytes = row == null ? null : Arrays.copyOfRange(row, 1, row.length);
    if (bytes == null || checksum(bytes) != checksum || !topology.knows(to)) {
      return null;
    }
    byte[] plain = new ByteWriter().raw(head).raw(bytes).toBytes();
    return new Parcel(
        topology.number(topology.self()),
        topology.number(to),
        Mail.priority(piece.channel()),
        Mail.isAwaited(piece.channel()),
        0,
        topology.keyring().seal(to, Sheet.context(), plain));
  }

  /** Tells the piece from a later one that has its number. */
  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
