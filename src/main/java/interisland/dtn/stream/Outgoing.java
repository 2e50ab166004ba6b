package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A fragment that is to leave, held in custody as a reference to the outbox or to a share. Only the
 * node that sends it seals it, on its link thread, and any node gets the same bytes from the same
 * keys.
 */
final class Outgoing {

  /** A reference's frame has these bytes in place of the fragment's, or none. */
  private static final byte[] UPKEEP = {1};

  private Outgoing() {}

  /** {@code keyIds} names the keys that are in use now. */
  static byte[] reference(
      String to, int keyIds, StreamFrame streamFrame, StreamFrame.Piece fragment, boolean upkeep) {
    StreamFrame.Piece empty =
        new StreamFrame.Piece(
            fragment.renewed(),
            fragment.channel(),
            fragment.number(),
            fragment.last(),
            upkeep ? UPKEEP : new byte[0]);
    byte[] head =
        new StreamFrame(streamFrame.epoch(), streamFrame.theirEpoch(), streamFrame.time(), empty)
            .toBytes();
    return new ByteWriter()
        .u32(keyIds)
        .text(to)
        .u32(checksum(fragment.bytes()))
        .varint(0)
        .raw(head)
        .toBytes();
  }

  /** One reference for all fragments of a share. The frame is that of the first, with no bytes. */
  static byte[] referenceToShare(
      String to, int keyIds, StreamFrame first, int fragments, byte[] head, byte[] digest) {
    return new ByteWriter()
        .u32(keyIds)
        .text(to)
        .u32(checksum(head, digest))
        .varint(fragments)
        .raw(first.toBytes())
        .toBytes();
  }

  /**
   * Null if the fragment was acknowledged, or its stream restarted, or if it is wanted as it was
   * sent and may have been sealed with other keys. Any thread may call.
   */
  static @Nullable Packet make(
      byte[] reference, int offset, boolean asSent, Store store, Topology topology) {
    ByteReader in = new ByteReader(reference);
    int keyIds = in.u32();
    String to = in.text();
    int checksum = in.u32();
    long shared = in.varint();
    StreamFrame frame = StreamFrame.read(in.raw(in.remaining()));
    StreamFrame.Piece fragment = (StreamFrame.Piece) frame.body();
    long number = fragment.number() + offset;
    byte[] bytes =
        shared == 0
            ? fromOutbox(store, to, fragment, checksum)
            : SharedBodies.fragment(
                store, to, fragment.channel(), fragment.number() + shared, number, checksum);
    if (bytes == null || !topology.knows(to)) {
      return null;
    }
    if (asSent && keyIds != topology.keyring().keyIds(to)) {
      return null;
    }
    boolean last = fragment.last() || offset + 1 == shared;
    var piece = new StreamFrame.Piece(fragment.renewed(), fragment.channel(), number, last, bytes);
    byte[] plain = frame.with(piece).toBytes();
    boolean upkeep = Arrays.equals(fragment.bytes(), UPKEEP);
    return new Packet(
        topology.number(topology.self()),
        topology.number(to),
        StreamState.priority(fragment.channel()),
        StreamState.isAwaited(fragment.channel()),
        upkeep,
        0,
        0,
        topology.keyring().seal(to, StreamFrame.context(), plain));
  }

  private static byte @Nullable [] fromOutbox(
      Store store, String to, StreamFrame.Piece fragment, int checksum) {
    byte[] row = store.get(StreamTable.outboxKey(to, fragment.channel(), fragment.number()));
    byte[] bytes = row == null ? null : Arrays.copyOfRange(row, 1, row.length);
    return bytes != null && checksum(bytes) == checksum ? bytes : null;
  }

  /** Tells a fragment or a share from a later one that has its number. */
  static int checksum(byte[]... parts) {
    CRC32C crc = new CRC32C();
    for (byte[] part : parts) {
      crc.update(part);
    }
    return (int) crc.getValue();
  }
}
