package interisland.zone;

import interisland.dns.Name;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes names that have one {@link Name#hash}. */
public final class CollidingNames {
  private static final long MIX = 0x9e3779b97f4a7c15L;

  private CollidingNames() {}

  /** Each has a label of 23 bytes, whose middle word undoes the hash of the word before it. */
  public static List<Name> under(Name parent, int count) {
    List<Name> names = new ArrayList<>();
    for (long number = 0; names.size() < count; number++) {
      ByteBuffer wire = ByteBuffer.allocate(24 + parent.length()).order(ByteOrder.LITTLE_ENDIAN);
      long first = number << 8 | 23;
      long folded = (wire.capacity() ^ first) + MIX;
      wire.putLong(first).putLong(folded * MIX ^ Math.unsignedMultiplyHigh(folded, MIX));
      Name name = Name.fromWire(wire.putLong(0).put(parent.wire()).array());
      if (Arrays.equals(name.wire(), wire.array())) {
        names.add(name);
      }
    }
    return names;
  }
}
