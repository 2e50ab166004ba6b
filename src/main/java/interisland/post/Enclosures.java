package interisland.post;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.store.Keyspace;
import interisland.store.Store;
import interisland.trust.Chain;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the enclosures of letters that went to several islands into pieces of our own streams. One
 * is believed only when a sealed cover, or the enclosure before it, has given its hash. Whatever is
 * dropped here is not acknowledged, so its source sends it again as an ordinary piece. It is
 * replicated state, and the state loop owns it.
 */
final class Enclosures {
  /** Letters on one channel whose cover has come, and not yet all of their enclosures. */
  private static final int MAX_AWAITED = 1024;

  /**
   * Enclosures that came before their hash, about 85 MB. A new one takes the oldest one's place.
   */
  private static final int MAX_EARLY = 65_536;

  private static final int EARLY = 8;
  private static final int PLACES = 9;
  private static final byte[] NEXT_PLACE = Keyspace.POST.key(10).toBytes();

  /** The rest of a letter, from this piece on. */
  record Awaited(long number, Chain chain) {}

  private final Store store;
  private final BiConsumer<Correspondent, Sheet.Piece> keep;

  Enclosures(Store store, BiConsumer<Correspondent, Sheet.Piece> keep) {
    this.store = store;
    this.keep = keep;
  }

  /** Takes a cover whose own piece has just been kept. */
  void covered(Correspondent them, Sheet.Cover cover) {
    Sheet.Piece head = cover.head();
    if (them.on(head.channel()).awaited.size() < MAX_AWAITED) {
      Awaited awaited = new Awaited(head.number() + 1, cover.chain());
      follow(them, head.channel(), awaited, takeEarly(cover.chain()));
    }
  }

  /** Takes any bytes that claim to come from that island, or from one that has not yet written. */
  void receive(@Nullable Correspondent them, byte[] enclosure) {
    byte[] hash = Chain.hashOf(enclosure);
    if (them != null) {
      for (Post.Channel channel : Mail.CHANNELS) {
        var open = them.on(channel).awaited;
        for (int i = 0; i < open.size(); i++) {
          if (Arrays.equals(open.get(i).chain().hash(), hash)) {
            follow(them, channel, open.remove(i), enclosure);
            return;
          }
        }
      }
    }
    keepEarly(hash, enclosure);
  }

  private void follow(
      Correspondent them, Post.Channel channel, Awaited awaited, byte @Nullable [] first) {
    long number = awaited.number();
    Chain chain = awaited.chain();
    for (byte[] link = first; link != null; link = takeEarly(chain)) {
      Chain.Opened opened = chain.open(link);
      chain = opened.rest();
      boolean last = chain.links() == 0;
      keep.accept(
          them, new Sheet.Piece(them.incomingRenewed, channel, number++, last, opened.bytes()));
    }
    if (chain.links() > 0) {
      them.on(channel).awaited.add(new Awaited(number, chain));
    }
  }

  private byte @Nullable [] takeEarly(Chain chain) {
    byte[] enclosure = chain.links() == 0 ? null : store.get(earlyKey(chain.hash()));
    if (enclosure != null) {
      store.delete(earlyKey(chain.hash()));
    }
    return enclosure;
  }

  private void keepEarly(byte[] hash, byte[] enclosure) {
    byte[] next = store.get(NEXT_PLACE);
    int place = next == null ? 0 : new ByteReader(next).u32();
    byte[] placeKey = Keyspace.POST.key(PLACES).u32(place).toBytes();
    byte[] oldest = store.get(placeKey);
    if (oldest != null) {
      store.delete(earlyKey(oldest));
    }
    store.put(placeKey, hash);
    store.put(earlyKey(hash), enclosure);
    store.put(NEXT_PLACE, new ByteWriter().u32((place + 1) % MAX_EARLY).toBytes());
  }

  private static byte[] earlyKey(byte[] hash) {
    return Keyspace.POST.key(EARLY).raw(hash).toBytes();
  }
}
