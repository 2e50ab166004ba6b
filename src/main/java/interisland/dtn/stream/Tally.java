package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * The running hash of the messages that one end of a stream has written or read. A sender that has
 * gone back in time uses fragment numbers twice, and only this shows that the ends differ.
 *
 * @param sum of a checksum of each message and its place
 * @param since the fragment at which that began. It is 0 unless the stream began in format 5
 */
record Tally(int sum, long since) {
  /** An end's tally once it had written or read so many fragments. */
  record Reading(long fragments, int sum, long since) {
    static Reading read(ByteReader in) {
      long packed = in.varint();
      return new Reading(packed >>> 1, in.u32(), (packed & 1) == 0 ? 0 : in.varint());
    }

    void write(ByteWriter out) {
      out.varint(fragments << 1 | (since == 0 ? 0 : 1)).u32(sum);
      if (since != 0) {
        out.varint(since);
      }
    }
  }

  /** Adds the message that begins at this fragment, and is these parts joined. */
  Tally plus(long first, byte[]... parts) {
    return new Tally(sum + Outgoing.checksum(parts) * (int) (2 * first + 1), since);
  }

  Reading at(long fragments) {
    return new Reading(fragments, sum, since);
  }

  /**
   * Whether the other end's tally of the same place shows that the ends differ. Tallies that began
   * apart show nothing, until a {@link MessageCheck} has given the receiver the sender's.
   */
  boolean contradicts(Reading theirs) {
    return since == theirs.since && sum != theirs.sum;
  }
}
