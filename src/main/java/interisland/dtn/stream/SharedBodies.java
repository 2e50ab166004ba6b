package interisland.dtn.stream;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of messages that may go to several islands. Each is kept once, under its digest, until
 * all have acknowledged it, whenever they were sent it. In place of its fragments, an island's
 * stream has one share. It is replicated state, and the state loop owns it.
 */
final class SharedBodies {
  private static final int PIECES = Keyspace.FILED_BRIEFLY;
  private static final int HOLDERS = 22;
  private static final int SHARES = 23;
  private static final int PIECE_BYTES = 4096;

  /**
   * A stream's fragments from one number up to another are a head and a body, joined and cut.
   *
   * @param length that of the body
   * @param cut the length of each fragment but the last
   */
  private record Share(long from, long end, byte[] head, byte[] digest, int length, int cut) {
    static Share read(byte[] row) {
      ByteReader in = new ByteReader(row);
      return new Share(
          in.varint(), in.varint(), in.sized(), in.sized(), (int) in.varint(), (int) in.varint());
    }

    byte[] toBytes() {
      return new ByteWriter()
          .varint(from)
          .varint(end)
          .sized(head)
          .sized(digest)
          .varint(length)
          .varint(cut)
          .toBytes();
    }

    /** Null if the body has been let go meanwhile. */
    byte @Nullable [] fragment(Store store, long number) {
      int start = (int) (number - from) * cut - head.length;
      int stop = Math.min(length, start + cut);
      ByteWriter out = new ByteWriter().raw(start < 0 ? head : new byte[0]);
      return copy(store, digest, Math.max(0, start), stop, out) ? out.toBytes() : null;
    }
  }

  private final Store store;

  SharedBodies(Store store) {
    this.store = store;
  }

  /** Keeps a body for so many more streams, and gives its digest. */
  byte[] keep(byte[] body, int holders) {
    byte[] digest = Transport.digest(body);
    long before = holders(digest);
    if (before == 0) {
      List<byte[]> pieces = StreamState.cut(body, PIECE_BYTES);
      for (int i = 0; i < pieces.size(); i++) {
        store.put(pieceKey(digest, i), pieces.get(i));
      }
    }
    setHolders(digest, before + holders, body.length);
    return digest;
  }

  boolean has(byte[] digest) {
    return holders(digest) > 0;
  }

  byte @Nullable [] get(byte[] digest) {
    byte[] row = store.get(holdersKey(digest));
    if (row == null) {
      return null;
    }
    ByteReader in = new ByteReader(row);
    var _ = in.varint();
    ByteWriter body = new ByteWriter();
    return copy(store, digest, 0, (int) in.varint(), body) ? body.toBytes() : null;
  }

  /** Makes a head and a kept body the stream's next fragments, each but the last so long. */
  void append(
      PeerStreams them,
      Transport.Channel channel,
      byte[] head,
      byte[] digest,
      int length,
      int cut) {
    PeerStreams.Streams streams = them.on(channel);
    long end = streams.next + Math.ceilDiv(head.length + length, cut);
    store.put(
        shareKey(them.island, channel, end),
        new Share(streams.next, end, head, digest, length, cut).toBytes());
    streams.shares++;
    streams.onlyShared.add(streams.next, end);
    for (; streams.next < end; streams.next++) {
      streams.addFragment(Packet.MAX_BYTES);
    }
  }

  /** An unacknowledged fragment that the outbox does not hold. */
  StreamFrame.Piece fragment(PeerStreams them, Transport.Channel channel, long number) {
    Share share =
        shares(them, channel, number, number + StreamState.MAX_MESSAGE_FRAGMENTS).getFirst();
    byte[] bytes = requireNonNull(share.fragment(store, number));
    return new StreamFrame.Piece(
        them.outgoingRenewed, channel, number, number + 1 == share.end, bytes);
  }

  /**
   * A fragment of the share with this end and checksum, or null if that has gone. Any thread may
   * call.
   */
  static byte @Nullable [] fragment(
      Store store, String island, Transport.Channel channel, long end, long number, int checksum) {
    byte[] row = store.get(shareKey(island, channel, end));
    Share share = row == null ? null : Share.read(row);
    return share == null || Outgoing.checksum(share.head, share.digest) != checksum
        ? null
        : share.fragment(store, number);
  }

  /** Lets go of a stream's shares, as its settled fragments grow from one count to another. */
  void release(PeerStreams them, Transport.Channel channel, long before, long after) {
    for (Share share : shares(them, channel, before, after)) {
      them.on(channel).shares--;
      store.delete(shareKey(them.island, channel, share.end));
      long others = holders(share.digest) - 1;
      if (others > 0) {
        setHolders(share.digest, others, share.length);
      } else {
        store.delete(holdersKey(share.digest));
        Ranges.Run pieces = new Ranges.Run(0, Math.ceilDiv(share.length, PIECE_BYTES));
        Custody.deleteRun(store, i -> pieceKey(share.digest, i), pieces);
      }
    }
  }

  private List<Share> shares(
      PeerStreams them, Transport.Channel channel, long after, long through) {
    List<Share> shares = new ArrayList<>();
    if (them.on(channel).shares > 0 && after < through) {
      store.scan(
          shareKey(them.island, channel, after + 1),
          shareKey(them.island, channel, through + 1),
          (_, row) -> shares.add(Share.read(row)));
    }
    return shares;
  }

  private static boolean copy(Store store, byte[] digest, int from, int to, ByteWriter out) {
    for (int at = from; at < to; ) {
      byte[] piece = store.get(pieceKey(digest, at / PIECE_BYTES));
      if (piece == null) {
        return false;
      }
      int offset = at % PIECE_BYTES;
      int count = Math.min(to - at, piece.length - offset);
      out.raw(Arrays.copyOfRange(piece, offset, offset + count));
      at += count;
    }
    return true;
  }

  private long holders(byte[] digest) {
    byte[] row = store.get(holdersKey(digest));
    return row == null ? 0 : new ByteReader(row).varint();
  }

  private void setHolders(byte[] digest, long holders, int length) {
    store.put(holdersKey(digest), new ByteWriter().varint(holders).varint(length).toBytes());
  }

  private static byte[] pieceKey(byte[] digest, long index) {
    return Keyspace.POST.key(PIECES).raw(digest).u16((int) index).toBytes();
  }

  private static byte[] holdersKey(byte[] digest) {
    return Keyspace.POST.key(HOLDERS).raw(digest).toBytes();
  }

  private static byte[] shareKey(String island, Transport.Channel channel, long end) {
    return Keyspace.POST.key(SHARES).text(island).u8(channel.code()).u64(end).toBytes();
  }
}
