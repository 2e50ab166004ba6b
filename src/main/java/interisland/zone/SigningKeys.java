package interisland.zone;

import interisland.dns.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.xbill.DNS.Type;

/**
 * The keys in a signed zone's ordered index. Each is a prefix that names a chain, and then a name
 * less the apex, written so that the order of the bytes is the canonical order of the names (RFC
 * 4034, 6.1): the last label first, each ending in 0, with 0 and 1 written as 1 1 and 1 2.
 */
final class SigningKeys {
  /** The longest prefix, and a name whose every byte is escaped. */
  static final int MAX_BYTES = 4 + 255 + 2 * Name.MAX_BYTES;

  static final byte[] NSEC_CHAIN = {1};

  private static final byte NSEC3_CHAIN = 2;
  private static final byte ESCAPE = 1;
  private static final int SHA_1 = 1;
  private static final int SALT_AT = 5;

  private SigningKeys() {}

  /** The prefixes of the chains that an entry is in, all different. */
  static List<byte[]> chains(Node entry) {
    List<byte[]> prefixes = new ArrayList<>(1);
    byte[] bytes = entry.bytes();
    for (int at = entry.recordsFrom(); at < entry.recordsTo(); at = Records.next(bytes, at)) {
      int type = Records.type(bytes, at);
      int data = at + Records.HEADER_BYTES;
      if (type == Type.NSEC) {
        addOnce(prefixes, NSEC_CHAIN);
      } else if (type == Type.NSEC3 && namesChain(bytes, data, Records.next(bytes, at))) {
        addOnce(prefixes, nsec3Chain(bytes, data));
      }
    }
    return prefixes;
  }

  /** An entry's key in a chain. */
  static byte[] of(byte[] chain, Node entry) {
    byte[] key = Arrays.copyOf(chain, chain.length + 2 * entry.keyLength());
    return Arrays.copyOf(key, putName(entry.bytes(), 1, 1 + entry.keyLength(), key, chain.length));
  }

  /** Whether the data of an NSEC3 or NSEC3PARAM has the one defined hash, and a whole salt. */
  static boolean namesChain(byte[] data, int from, int to) {
    return to - from >= SALT_AT
        && data[from] == SHA_1
        && to - from >= SALT_AT + (data[from + SALT_AT - 1] & 0xff);
  }

  /** A chain's prefix has its iterations, and its salt after the length. The flags are left out. */
  static byte[] nsec3Chain(byte[] data, int from) {
    int end = from + SALT_AT + (data[from + SALT_AT - 1] & 0xff);
    byte[] prefix = Arrays.copyOfRange(data, from + 1, end);
    prefix[0] = NSEC3_CHAIN;
    return prefix;
  }

  /** Writes some labels of a wire name into a key, and returns where they end there. */
  static int putName(byte[] name, int from, int to, byte[] key, int start) {
    if (from == to) {
      return start;
    }
    int next = from + name[from] + 1;
    int at = putName(name, next, to, key, start);
    for (int i = from + 1; i < next; i++) {
      if (name[i] == 0 || name[i] == ESCAPE) {
        key[at++] = ESCAPE;
        key[at++] = (byte) (name[i] + 1);
      } else {
        key[at++] = name[i];
      }
    }
    key[at] = 0;
    return at + 1;
  }

  /** Writes the whole name of a key's last part, and returns its length. */
  static int getName(byte[] key, int from, int to, Name apex, byte[] name) {
    int length = 0;
    for (int end = to - 1, start; end >= from; end = start - 1) {
      start = end;
      while (start > from && key[start - 1] != 0) {
        start--;
      }
      int label = length++;
      for (int at = start; at < end; at++) {
        name[length++] = key[at] == ESCAPE ? (byte) (key[++at] - 1) : key[at];
      }
      name[label] = (byte) (length - label - 1);
    }
    System.arraycopy(apex.wire(), 0, name, length, apex.length());
    return length + apex.length();
  }

  static boolean contains(List<byte[]> keys, byte[] key) {
    for (byte[] other : keys) {
      if (Arrays.equals(other, key)) {
        return true;
      }
    }
    return false;
  }

  private static void addOnce(List<byte[]> keys, byte[] key) {
    if (!contains(keys, key)) {
      keys.add(key);
    }
  }
}
