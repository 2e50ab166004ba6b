package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/** A change's place in the log, in elapsed time and in mission time. */
record Mark(long position, long elapsed, long time) {
  static final Mark NONE = new Mark(0, Long.MIN_VALUE, Long.MIN_VALUE);

  static Mark read(ByteReader in) {
    return new Mark(in.varint(), in.u64(), in.u64());
  }

  ByteWriter write(ByteWriter out) {
    return out.varint(position).u64(elapsed).u64(time);
  }

  /** A mark that is past every lease that this one or the earlier one is. */
  Mark after(Mark earlier) {
    return new Mark(position, Math.max(elapsed, earlier.elapsed), Math.max(time, earlier.time));
  }

  boolean isPast(Lease lease) {
    return position > lease.position() && (elapsed > lease.elapsed() || time > lease.time());
  }
}
