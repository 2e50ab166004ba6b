package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.zone.Head;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a subscriber knows of an origin's history besides its whole replicas. It follows the body of
 * a control message, where formats before 4 do not look.
 *
 * @param numberings as the origin last stated them
 * @param fetched the heads of the partial replicas that a full copy would replace
 */
public record Evidence(long epoch, Numberings numberings, List<Fetched> fetched) {
  static final Evidence NONE = new Evidence(0, Numberings.NONE, List.of());

  /** The check is the start of the hash chain, which is all that a partial replica has of it. */
  public record Fetched(long id, long sequence, long check) {
    public static Fetched of(long id, Head head) {
      return new Fetched(id, head.sequence(), ByteBuffer.wrap(head.chain()).getLong());
    }
  }

  public boolean isEmpty() {
    return numberings.equals(Numberings.NONE) && fetched.isEmpty();
  }

  void write(ByteWriter out) {
    if (!isEmpty()) {
      numberings.write(out.varint(epoch));
      out.varint(fetched.size());
      fetched.forEach(each -> out.varint(each.id).varint(each.sequence).u64(each.check));
    }
  }

  static Evidence read(ByteReader in) {
    return in.remaining() == 0
        ? NONE
        : new Evidence(
            in.varint(),
            Numberings.read(in),
            Packing.list(
                in, Control.MAX_POSITIONS, () -> new Fetched(in.varint(), in.varint(), in.u64())));
  }
}
