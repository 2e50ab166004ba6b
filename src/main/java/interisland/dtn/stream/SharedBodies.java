package interisland.dtn.stream;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dtn.link.Custody;
import interisland.dtn.link.Ranges;
import java.util.ArrayList;
import java.util.List;

/**
 * The bodies of messages that went to several islands, each kept once until all have acknowledged
 * it. In place of their fragments, each island's stream has one share. It is replicated state, and
 * the state loop owns it.
 */
final class SharedBodies {
  private static final byte[] NEXT = Keyspace.POST.key(20).toBytes();
  private static final int PIECES = 21;
  private static final int HOLDERS = 22;
  private static final int SHARES = 23;

  /** A stream's fragments before {@code end} are those of this body. */
  private record Share(long end, long body, int fragments) {}

  private final Store store;

  SharedBodies(Store store) {
    this.store = store;
  }

  /** Keeps a body for so many streams, and gives its number. */
  long keep(List<byte[]> fragments, int holders) {
    byte[] next = store.get(NEXT);
    long body = next == null ? 0 : new ByteReader(next).varint();
    store.put(NEXT, new ByteWriter().varint(body + 1).toBytes());
    for (int i = 0; i < fragments.size(); i++) {
      store.put(pieceKey(body, i), fragments.get(i));
    }
    store.put(holdersKey(body), new ByteWriter().varint(holders).toBytes());
    return body;
  }

  /** Makes a body the stream's next fragments. */
  void append(PeerStreams them, Transport.Channel channel, long body, int fragments) {
    PeerStreams.Streams streams = them.on(channel);
    streams.unacknowledged.add(streams.next, streams.next + fragments);
    streams.next += fragments;
    streams.shares++;
    byte[] row = new ByteWriter().varint(streams.next).varint(body).varint(fragments).toBytes();
    store.put(shareKey(them, channel, streams.next), row);
  }

  /** An unacknowledged fragment that the outbox does not hold. */
  StreamFrame.Piece fragment(PeerStreams them, Transport.Channel channel, long number) {
    Share share =
        shares(them, channel, number, number + StreamState.MAX_MESSAGE_FRAGMENTS).getFirst();
    int index = (int) (number - share.end + share.fragments);
    byte[] bytes = requireNonNull(store.get(pieceKey(share.body, index)));
    return new StreamFrame.Piece(
        them.outgoingRenewed, channel, number, number + 1 == share.end, bytes);
  }

  /** Lets go of a stream's shares, as its settled fragments grow from one count to another. */
  void release(PeerStreams them, Transport.Channel channel, long before, long after) {
    for (Share share : shares(them, channel, before, after)) {
      them.on(channel).shares--;
      store.delete(shareKey(them, channel, share.end));
      long others = new ByteReader(requireNonNull(store.get(holdersKey(share.body)))).varint() - 1;
      if (others > 0) {
        store.put(holdersKey(share.body), new ByteWriter().varint(others).toBytes());
      } else {
        store.delete(holdersKey(share.body));
        Custody.deleteRun(store, i -> pieceKey(share.body, i), new Ranges.Run(0, share.fragments));
      }
    }
  }

  private List<Share> shares(
      PeerStreams them, Transport.Channel channel, long after, long through) {
    List<Share> shares = new ArrayList<>();
    if (them.on(channel).shares > 0 && after < through) {
      store.scan(
          shareKey(them, channel, after + 1),
          shareKey(them, channel, through + 1),
          (_, row) -> {
            ByteReader in = new ByteReader(row);
            return shares.add(new Share(in.varint(), in.varint(), (int) in.varint()));
          });
    }
    return shares;
  }

  private static byte[] pieceKey(long body, long index) {
    return Keyspace.POST.key(PIECES).u64(body).u64(index).toBytes();
  }

  private static byte[] holdersKey(long body) {
    return Keyspace.POST.key(HOLDERS).u64(body).toBytes();
  }

  private static byte[] shareKey(PeerStreams them, Transport.Channel channel, long end) {
    return Keyspace.POST.key(SHARES).text(them.island).u8(channel.code()).u64(end).toBytes();
  }
}
