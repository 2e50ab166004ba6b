package interisland.dtn.bundle;

import interisland.base.codec.MalformedException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Joins fragments, which may overlap, repeat and come in any order. When it is full it forgets the
 * bundle that it began longest ago, which the sender then repairs like any loss. One thread owns
 * it.
 */
public final class Reassembler {
  public static final int MAX_PAYLOAD_BYTES = 65_535;
  static final int MAX_UNFINISHED = 512;

  private record Identity(Endpoint source, long creationTime, long sequence, long totalLength) {}

  private static final class Unfinished {
    final byte[] payload;
    final BitSet held = new BitSet();
    List<Block> extensions = List.of();

    Unfinished(int length) {
      payload = new byte[length];
    }
  }

  private final LinkedHashMap<Identity, Unfinished> unfinished = new LinkedHashMap<>();

  /**
   * The whole bundle, if this is one or completes one.
   *
   * @throws MalformedException if the whole would be over {@link #MAX_PAYLOAD_BYTES}
   */
  public Optional<Bundle> accept(Bundle bundle) {
    Primary primary = bundle.primary();
    if (!primary.isFragment()) {
      return Optional.of(bundle);
    }
    if (primary.totalLength() > MAX_PAYLOAD_BYTES) {
      throw new MalformedException("a fragmented payload is over " + MAX_PAYLOAD_BYTES + " bytes");
    }
    var identity =
        new Identity(
            primary.source(), primary.creationTime(), primary.sequence(), primary.totalLength());
    Unfinished whole =
        unfinished.computeIfAbsent(identity, _ -> new Unfinished((int) primary.totalLength()));
    int offset = (int) primary.fragmentOffset();
    System.arraycopy(bundle.payload(), 0, whole.payload, offset, bundle.payload().length);
    whole.held.set(offset, offset + bundle.payload().length);
    if (offset == 0) {
      whole.extensions = bundle.extensions();
    }
    if (whole.held.nextClearBit(0) < whole.payload.length) {
      if (unfinished.size() > MAX_UNFINISHED) {
        unfinished.pollFirstEntry();
      }
      return Optional.empty();
    }
    unfinished.remove(identity);
    return Optional.of(
        new Bundle(
            primary.whole(), whole.extensions, bundle.payloadBlock().withData(whole.payload)));
  }
}
