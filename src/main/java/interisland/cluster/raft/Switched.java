package interisland.cluster.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a node that runs the {@link Successor} answers to any message of this program.
 *
 * @param cluster its own, or zero while its folder is empty
 * @param mark what its folder's mark holds: the final state that a majority agreed on, or nothing
 *     if the node does not know that
 */
record Switched(long cluster, String mark) {
  private static final byte FIRST_BYTE = 'V';

  static boolean isOne(byte[] message) {
    return message.length > 0 && message[0] == FIRST_BYTE;
  }

  static Switched decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    var _ = in.u8();
    return new Switched(in.u64(), new String(in.raw(in.remaining()), US_ASCII));
  }

  /** The mark for a final entry: its position, its voters, and the digest of the state there. */
  static String markOf(Mark entry, Map<String, Long> digest) {
    ByteWriter parts = new ByteWriter();
    new TreeMap<>(digest).forEach((part, sum) -> parts.text(part).u64(sum));
    return entry.position() + " " + hash(entry.voters()) + " " + hash(parts) + "\n";
  }

  private static String hash(List<Member> voters) {
    return hash(Members.writeAll(new ByteWriter(), voters));
  }

  private static String hash(ByteWriter bytes) {
    return HexFormat.of().formatHex(Sha256.of(bytes.toBytes()));
  }

  /** Whether the final entry is later than a checkpoint, and has the same voters. */
  boolean follows(Mark checkpoint) {
    return mark.matches("\\d{1,18} " + hash(checkpoint.voters()) + " \\w+\n")
        && Long.parseLong(mark.substring(0, mark.indexOf(' '))) > checkpoint.position();
  }

  boolean endsAt(long position) {
    return mark.startsWith(position + " ");
  }
}
