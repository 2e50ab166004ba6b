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
 * @param whole whether that began with the stream. Format 5 kept none
 * @param lead by how much our sum exceeds the other end's, once learnt, if either is not whole
 */
record Tally(
    int sum, boolean whole, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer lead) {
  /** An end's tally once it had written or read so many fragments. */
  record Reading(long fragments, int sum, boolean whole) {
    static Reading read(ByteReader in) {
      long packed = in.varint();
      return new Reading(packed >>> 1, in.u32(), (packed & 1) != 0);
    }

    void write(ByteWriter out) {
      out.varint(fragments << 1 | (whole ? 1 : 0)).u32(sum);
    }
  }

  /** Adds the message that begins at this fragment, and is these parts joined. */
  static Tally add(@Nullable Tally before, long first, byte[]... parts) {
    int term = Outgoing.checksum(parts) * (int) (2 * first + 1);
    return before == null
        ? new Tally(term, first == 0, null)
        : new Tally(before.sum + term, before.whole, before.lead);
  }

  Reading at(long fragments) {
    return new Reading(fragments, sum, whole);
  }

  /** This tally once it has met the other end's of the same place, or null if the ends differ. */
  @Nullable Tally meet(Reading theirs) {
    int found = sum - theirs.sum;
    if (lead == null && !(whole && theirs.whole)) {
      return new Tally(sum, whole, found);
    }
    return found == (lead == null ? 0 : lead) ? this : null;
  }
}
