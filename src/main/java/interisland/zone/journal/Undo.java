package interisland.zone.journal;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the records that a zone had before some edits, from the version that they led to. A
 * record's first edit shows whether it was there, and only a hash of it is kept. One thread at a
 * time may call.
 */
public final class Undo {
  /** What each edited record takes of the heap. */
  public static final int BYTES_A_RECORD = 64;

  private final Consumer<Rr> earlier;
  private final Set<Long> edited = new HashSet<>();

  private final int room;

  /** This pass is about the records whose hashes are from the one to the other. */
  private long least = Long.MIN_VALUE;

  private long greatest = Long.MAX_VALUE;

  /** The consumer is given each record of the earlier version but its SOA. One pass is enough. */
  public Undo(Consumer<Rr> earlier) {
    this(earlier, Integer.MAX_VALUE);
  }

  /**
   * Keeps at most so many hashes, and leaves the other records to {@linkplain #beginNextPass later
   * passes}. The consumer may then be given a record twice.
   */
  public Undo(Consumer<Rr> earlier, int room) {
    this.earlier = earlier;
    this.room = room;
  }

  /** A hash of a record that leaves out its TTL and its letter case. */
  public static long hash(Rr record) {
    ByteWriter bytes = new ByteWriter();
    record.essence().write(bytes);
    return ByteBuffer.wrap(Sha256.of(bytes.toBytes())).getLong();
  }

  /** Takes each edit in turn, oldest first. Returns whether it is that record's first. */
  public boolean edit(Rr record, boolean deleted) {
    long hash = hash(record);
    boolean first = isInPass(hash) && edited.add(hash);
    if (edited.size() > room) {
      greatest = least + ((greatest - least) >>> 1);
      edited.removeIf(each -> !isInPass(each));
    }
    if (first && deleted) {
      earlier.accept(record);
    }
    return first;
  }

  /** Takes the version that the edits led to. */
  public void finish(Zone later) {
    for (Name name : later.names()) {
      later.at(name).stream().filter(record -> isUnedited(hash(record))).forEach(earlier);
    }
  }

  /** Returns false if no records are left. Otherwise the edits and the version must come again. */
  public boolean beginNextPass() {
    if (greatest == Long.MAX_VALUE) {
      return false;
    }
    long width = greatest - least;
    least = greatest + 1;
    greatest = least + width;
    edited.clear();
    return true;
  }

  private boolean isUnedited(long hash) {
    return isInPass(hash) && !edited.contains(hash);
  }

  private boolean isInPass(long hash) {
    return least <= hash && hash <= greatest;
  }
}
