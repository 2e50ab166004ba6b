package interisland.zone;

import java.security.SecureRandom;

/**
 * SipHash-1-3 under a key that never leaves this process, so nobody can choose names that collide.
 * Nothing that a table returns or saves depends on the key.
 */
public final class SecretHash {
  private static final long[] KEY = new SecureRandom().longs(2).toArray();
  private static final int FINAL_ROUNDS = 3;

  private SecretHash() {}

  public static long of(byte[] bytes, int from, int length) {
    long a = KEY[0] ^ 0x736f6d6570736575L;
    long b = KEY[1] ^ 0x646f72616e646f6dL;
    long c = KEY[0] ^ 0x6c7967656e657261L;
    long d = KEY[1] ^ 0x7465646279746573L;
    int last = length / Long.BYTES;
    for (int round = 0; round <= last + FINAL_ROUNDS; round++) {
      long word = round == last ? (long) length << 56 : 0;
      for (int at = round * Long.BYTES; at < Math.min(length, (round + 1) * Long.BYTES); at++) {
        word |= (bytes[from + at] & 0xffL) << (at * Byte.SIZE);
      }
      d ^= word;
      a += b;
      b = Long.rotateLeft(b, 13) ^ a;
      c += d;
      d = Long.rotateLeft(d, 16) ^ c;
      a = Long.rotateLeft(a, 32) + d;
      d = Long.rotateLeft(d, 21) ^ a;
      c += b;
      b = Long.rotateLeft(b, 17) ^ c;
      c = Long.rotateLeft(c, 32) ^ (round == last ? 0xff : 0);
      a ^= word;
    }
    return a ^ b ^ c ^ d;
  }
}
