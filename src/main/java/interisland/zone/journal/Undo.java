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

  /** The consumer is given each record of the earlier version but its SOA. */
  public Undo(Consumer<Rr> earlier) {
    this.earlier = earlier;
  }

  /** A hash of a record that leaves out its TTL and its letter case. */
  public static long hash(Rr record) {
    ByteWriter bytes = new ByteWriter();
    record.essence().write(bytes);
    return ByteBuffer.wrap(Sha256.of(bytes.toBytes())).getLong();
  }

  /** Takes each edit in turn, oldest first. Returns whether it is that record's first. */
  public boolean edit(Rr record, boolean deleted) {
    boolean first = edited.add(hash(record));
    if (first && deleted) {
      earlier.accept(record);
    }
    return first;
  }

  /** Takes the version that the edits led to. */
  public void finish(Zone later) {
    for (Name name : later.names()) {
      later.at(name).stream().filter(record -> !edited.contains(hash(record))).forEach(earlier);
    }
  }
}
