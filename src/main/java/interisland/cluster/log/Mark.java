package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;

/** A committed place in the log, and who votes there. */
public record Mark(long position, int term, List<Member> voters) {
  public ByteWriter write(ByteWriter out) {
    return Members.writeAll(out.u64(position).u32(term), voters);
  }

  public static Mark read(ByteReader in) {
    return new Mark(in.u64(), in.u32(), Members.readAll(in));
  }

  /** Whether the others of these voters are a majority, and so could refill any one. */
  public boolean canRefill() {
    return voters.size() > 2;
  }
}
