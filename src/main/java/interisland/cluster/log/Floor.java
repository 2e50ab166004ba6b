package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;

/**
 * What a node that has started again needs to count in the read fence. Both positions are of views.
 *
 * @param epoch the island's, from which the fence's key is made
 * @param enough a floor that will do by itself: nothing later was committed before the node started
 * @param least a lower one, which will do once it has been raised to every other voter's floor
 * @param voters those at {@code enough}
 */
public record Floor(long epoch, long enough, long least, List<Member> voters) {
  public ByteWriter write(ByteWriter out) {
    return Members.writeAll(out.u64(epoch).varint(enough).varint(least), voters);
  }

  public static Floor read(ByteReader in) {
    return new Floor(in.u64(), in.varint(), in.varint(), Members.readAll(in));
  }
}
