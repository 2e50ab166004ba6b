package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.federation.trust.Chain;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the shared payloads of messages that went to several islands into fragments of our own
 * streams. One is believed only when a sealed cover, or the shared payload before it, has given its
 * hash. Whatever is dropped here is not acknowledged, so its source sends it again as an ordinary
 * fragment. It is replicated state, and the state loop owns it.
 */
final class SharedPayloads {
  /** Messages on one channel whose cover has come, and not yet all of their shared payloads. */
  private static final int MAX_AWAITED = 1024;

  /**
   * Shared payloads that came before their hash, about 85 MB. A new one takes the oldest one's
   * place.
   */
  private static final int MAX_EARLY = 65_536;

  private static final int EARLY = 8;
  private static final int PLACES = 9;
  private static final byte[] NEXT_PLACE = Keyspace.POST.key(10).toBytes();

  /** The rest of a message, from this fragment on. */
  record Awaited(long number, Chain chain) {}

  private final Store store;
  private final BiConsumer<PeerStreams, StreamFrame.Piece> keep;

  SharedPayloads(Store store, BiConsumer<PeerStreams, StreamFrame.Piece> keep) {
    this.store = store;
    this.keep = keep;
  }

  /** Takes a cover whose own fragment has just been kept. */
  void covered(PeerStreams them, StreamFrame.KeyFrame cover) {
    StreamFrame.Piece head = cover.head();
    if (them.on(head.channel()).awaited.size() < MAX_AWAITED) {
      Awaited awaited = new Awaited(head.number() + 1, cover.chain());
      follow(them, head.channel(), awaited, takeEarly(cover.chain()));
    }
  }

  /** Takes any bytes that claim to come from that island, or from one that has not yet written. */
  void receive(@Nullable PeerStreams them, byte[] sharedPayload) {
    byte[] hash = Chain.hashOf(sharedPayload);
    if (them != null) {
      for (Transport.Channel channel : StreamState.CHANNELS) {
        var open = them.on(channel).awaited;
        for (int i = 0; i < open.size(); i++) {
          if (Arrays.equals(open.get(i).chain().hash(), hash)) {
            follow(them, channel, open.remove(i), sharedPayload);
            return;
          }
        }
      }
    }
    keepEarly(hash, sharedPayload);
  }

  private void follow(
      PeerStreams them, Transport.Channel channel, Awaited awaited, byte @Nullable [] first) {
    long number = awaited.number();
    Chain chain = awaited.chain();
    for (byte[] link = first; link != null; link = takeEarly(chain)) {
      Chain.Opened opened = chain.open(link);
      chain = opened.rest();
      boolean last = chain.links() == 0;
      keep.accept(
          them,
          new StreamFrame.Piece(them.incomingRenewed, channel, number++, last, opened.bytes()));
    }
    if (chain.links() > 0) {
      them.on(channel).awaited.add(new Awaited(number, chain));
    }
  }

  private byte @Nullable [] takeEarly(Chain chain) {
    byte[] sharedPayload = chain.links() == 0 ? null : store.get(earlyKey(chain.hash()));
    if (sharedPayload != null) {
      store.delete(earlyKey(chain.hash()));
    }
    return sharedPayload;
  }

  private void keepEarly(byte[] hash, byte[] sharedPayload) {
    byte[] next = store.get(NEXT_PLACE);
    int place = next == null ? 0 : new ByteReader(next).u32();
    byte[] placeKey = Keyspace.POST.key(PLACES).u32(place).toBytes();
    byte[] oldest = store.get(placeKey);
    if (oldest != null) {
      store.delete(earlyKey(oldest));
    }
    store.put(placeKey, hash);
    store.put(earlyKey(hash), sharedPayload);
    store.put(NEXT_PLACE, new ByteWriter().u32((place + 1) % MAX_EARLY).toBytes());
  }

  private static byte[] earlyKey(byte[] hash) {
    return Keyspace.POST.key(EARLY).raw(hash).toBytes();
  }
}
