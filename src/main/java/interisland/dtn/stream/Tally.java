package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The running hash of the messages that one end of a stream has written or read. A sender that has
 * gone back in time uses fragment numbers twice, and only this shows that the ends differ.
 *
 * @param sum of a checksum of each message and its place
 * @param since the fragment at which that began. It is 0 unless the stream began in format 5
 * @param lead by how much our sum exceeds the other end's, once learnt, if they began apart
 */
record Tally(
    int sum, long since, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer lead) {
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
  static Tally add(@Nullable Tally before, long first, byte[]... parts) {
    int term = Outgoing.checksum(parts) * (int) (2 * first + 1);
    return before == null
        ? new Tally(term, first, null)
        : new Tally(before.sum + term, before.since, before.lead);
  }

  Reading at(long fragments) {
    return new Reading(fragments, sum, since);
  }

  /** This tally once it has met the other end's of the same place, or null if the ends differ. */
  @Nullable Tally meet(Reading theirs) {
    int found = sum - theirs.sum;
    if (lead == null && since != theirs.since) {
      return new Tally(sum, since, found);
    }
    return found == (lead == null ? 0 : lead) ? this : null;
  }
}
