package interisland.zone;

import interisland.dns.Name;
import java.util.Arrays;

/**
 * The names that share a {@link Name#tag} and own records, sorted, each with its entry. One thread
 * uses it, again and again.
 */
public final class Namesakes {
  private static final class Found {
    final Node node = new Node();
    final byte[] name = new byte[Name.MAX_BYTES];
    int length;
    long hash;

    Name toName() {
      return Name.adopt(Arrays.copyOf(name, length));
    }
  }

  private Found[] found = {new Found()};
  private int count;
  private Name apex = Name.ROOT;
  private int tag;

  public int count() {
    return count;
  }

  /** Holds the name from its start. */
  public byte[] name(int rank) {
    return found[rank].name;
  }

  public int length(int rank) {
    return found[rank].length;
  }

  public long hash(int rank) {
    return found[rank].hash;
  }

  public Node node(int rank) {
    return found[rank].node;
  }

  /** Negative if the name is not here. */
  public int rankOf(Name name) {
    int rank = count - 1;
    while (rank >= 0
        && !Arrays.equals(name(rank), 0, length(rank), name.wire(), 0, name.length())) {
      rank--;
    }
    return rank;
  }

  void begin(Name zone, int sought) {
    apex = zone;
    tag = sought;
    count = 0;
  }

  /** Where the next candidate is to be read. */
  Node candidate() {
    return found[count].node;
  }

  /** Keeps the candidate if it belongs. */
  void consider() {
    Found next = found[count];
    if (!next.node.hasRecords()) {
      return;
    }
    next.length = next.node.copyName(apex, next.name);
    next.hash = Name.hash(next.name, 0, next.length);
    if (next.hash >>> (Long.SIZE - Name.TAG_BITS) != tag) {
      return;
    }
    int rank = count++;
    for (; rank > 0 && found[rank - 1].toName().compareTo(next.toName()) > 0; rank--) {
      found[rank] = found[rank - 1];
    }
    found[rank] = next;
    if (count == found.length) {
      found = Arrays.copyOf(found, count + 1);
      found[count] = new Found();
    }
  }
}
