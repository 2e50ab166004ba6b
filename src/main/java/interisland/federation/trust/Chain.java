package interisland.federation.trust;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;

/**
 * What opens a text that was encrypted once for several parties, each of which gets this under a
 * seal of its own. Each link of the text starts with the hash of the next, and this has the hash of
 * the first. So a link is proven before it is read, and knowing the key lets nobody forge one.
 *
 * @param hash that of the next link to open
 * @param links how many are left
 */
public record Chain(byte[] key, byte[] hash, int links) {
  public static final int HASH_BYTES = 16;

  /** A text's links in order, and what opens them. */
  public record Encrypted(Chain chain, List<byte[]> links) {}

  /** A link's plain bytes, and what opens the rest. */
  public record Opened(byte[] bytes, Chain rest) {}

  /** Encrypts one fragment or more, under a key that serves for no other text. */
  static Encrypted of(byte[] key, List<byte[]> fragments) {
    List<byte[]> backwards = new ArrayList<>();
    Chain chain = new Chain(key, new byte[0], 0);
    for (byte[] fragment : fragments.reversed()) {
      int links = chain.links + 1;
      backwards.add(new ByteWriter().raw(chain.hash).raw(crypt(key, links, fragment)).toBytes());
      chain = new Chain(key, hashOf(backwards.getLast()), links);
    }
    return new Encrypted(chain, backwards.reversed());
  }

  public static byte[] hashOf(byte[] link) {
    return Arrays.copyOf(Sha256.of(link), HASH_BYTES);
  }

  /** Opens the link that has this chain's {@link #hash}. */
  public Opened open(byte[] link) {
    ByteReader in = new ByteReader(link);
    Chain rest = new Chain(key, in.raw(links > 1 ? HASH_BYTES : 0), links - 1);
    return new Opened(crypt(key, links, in.raw(in.remaining())), rest);
  }

  public void write(ByteWriter out) {
    out.raw(key).raw(hash).varint(links);
  }

  public static Chain read(ByteReader in, int maxLinks) {
    return new Chain(in.raw(Sha256.BYTES), in.raw(HASH_BYTES), in.count(maxLinks));
  }

  private static byte[] crypt(byte[] key, int links, byte[] input) {
    byte[] counter = new ByteWriter().u64(links).u64(0).toBytes();
    return PairKey.crypt(new SecretKeySpec(key, "AES"), counter, input, 0);
  }
}
