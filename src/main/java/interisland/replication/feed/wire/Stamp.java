package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * Names one change of an origin, and so the branch of its history that made it. See {@link
 * Timeline}.
 *
 * @param run the ID of the run that made the change
 * @param position rises with each change. It is the origin's time, unless that would not be later
 */
public record Stamp(int run, long position) {
  /** The stamp of all that an origin had when its timeline began. Every branch has that. */
  public static final Stamp START = new Stamp(0, 0);

  public boolean isStart() {
    return position == 0;
  }

  /** The later of two stamps of one branch. */
  public Stamp max(Stamp other) {
    return other.position > position ? other : this;
  }

  /** A form that is short on the link, for a reader that knows the base. */
  public Stamp minus(Stamp base) {
    return new Stamp(run ^ base.run, position - base.position);
  }

  public Stamp plus(Stamp base) {
    return new Stamp(run ^ base.run, position + base.position);
  }

  public ByteWriter write(ByteWriter out) {
    long zigzag = position << 1 ^ position >> 63;
    out.varint(zigzag << 1 | (run == 0 ? 0 : 1));
    return run == 0 ? out : out.u32(run);
  }

  public static Stamp read(ByteReader in) {
    long coded = in.varint();
    long zigzag = coded >>> 1;
    return new Stamp((coded & 1) == 0 ? 0 : in.u32(), zigzag >>> 1 ^ -(zigzag & 1));
  }

  /** Adds the stamp to a statement that is to be signed. The start adds nothing. */
  ByteWriter state(ByteWriter statement) {
    return equals(START) ? statement : write(statement);
  }
}
