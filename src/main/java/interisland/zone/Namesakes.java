package interisland.zone;

import interisland.dns.Name;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** More than chance gives one tag, even among hundreds of millions of names. */
  private static final int MAX_SEARCHED = 48;

  /** Names that a {@link TagIndex} gave, whose entries are read only when they are asked for. */
  private record Listed(NameTable table, List<Name> names) {}

  private @Nullable Listed listed;
  private long bytesRead;
  private Found[] found = {new Found()};
  private int count;
  private Name apex = Name.ROOT;
  private int tag;

  public int count() {
    return count;
  }

  /** An array that starts with the name of this rank. */
  public byte[] name(int rank) {
    return listed == null ? found[rank].name : listed.names().get(rank).wire();
  }

  public int length(int rank) {
    return listed == null ? found[rank].length : listed.names().get(rank).length();
  }

  public long hash(int rank) {
    return listed == null ? found[rank].hash : listed.names().get(rank).hash();
  }

  public Node node(int rank) {
    Node node = found[listed == null ? rank : 0].node;
    if (listed != null) {
      listed.table().read(listed.names().get(rank), node);
    }
    bytesRead += node.recordsTo();
    return node;
  }

  /** The size of all the entries that {@link #node} has given. */
  public long bytesRead() {
    return bytesRead;
  }

  /** Negative if the name is not here. */
  public int rankOf(Name name) {
    if (listed != null) {
      return Collections.binarySearch(listed.names(), name);
    }
    int rank = count - 1;
    while (rank >= 0
        && !Arrays.equals(name(rank), 0, length(rank), name.wire(), 0, name.length())) {
      rank--;
    }
    return rank;
  }

  /** Lets go of large entries. What was found must not be read again. */
  public void release() {
    for (Found each : found) {
      each.node.release();
    }
  }

  void begin(Name zone, int sought) {
    apex = zone;
    tag = sought;
    count = 0;
    listed = null;
  }

  void list(NameTable table, List<Name> names) {
    listed = new Listed(table, names);
    count = names.size();
  }

  /** Whether the search should give way to a {@link TagIndex}. */
  boolean areTooMany() {
    return count > MAX_SEARCHED;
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
