package interisland.dtn.bundle;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.heap.HeapBudget;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Joins fragments, which may overlap, repeat and come in any order. Nothing proves who made a
 * fragment. When it is full, the sender that holds most loses the bundle that it began longest ago,
 * and repairs that like any loss. One thread owns it.
 */
public final class Reassembler {
  public static final int MAX_PAYLOAD_BYTES = 65_535;

  /** Room for 768 bundles of one packet, or 40 of the largest. Any heap can spare it. */
  static final int MAX_HELD_BYTES = 3 << 20;

  private static final int OBJECT_BYTES = 64;
  private static final int OBJECTS_A_BUNDLE = 12;

  private record Identity(Endpoint source, long creationTime, long sequence, long totalLength) {}

  private static final class Unfinished {
    final HeapBudget.Account account;
    final byte[] payload;
    final BitSet held;
    List<Block> extensions = List.of();

    Unfinished(HeapBudget.Account account, int length) {
      this.account = account;
      payload = new byte[length];
      held = new BitSet(length);
    }
  }

  private final Map<Identity, Unfinished> unfinished = new HashMap<>();

  /** In a budget of its own, so that no other thread evicts from it. */
  private final HeapBudget.Pool pool =
      new HeapBudget(MAX_HELD_BYTES).pool(MAX_HELD_BYTES, HeapBudget.Victim.OLDEST);

  /**
   * The whole bundle, if this is one or completes one.
   *
   * @param sender tells apart those who must not crowd each other out
   * @throws MalformedException if the whole would be over {@link #MAX_PAYLOAD_BYTES}
   */
  public Optional<Bundle> accept(Bundle bundle, String sender) {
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
        unfinished.computeIfAbsent(
            identity,
            _ ->
                new Unfinished(
                    pool.open(sender, () -> forget(identity)), (int) primary.totalLength()));
    int offset = (int) primary.fragmentOffset();
    System.arraycopy(bundle.payload(), 0, whole.payload, offset, bundle.payload().length);
    whole.held.set(offset, offset + bundle.payload().length);
    if (offset == 0) {
      whole.extensions = bundle.extensions();
    }
    if (whole.held.nextClearBit(0) < whole.payload.length) {
      whole.account.set(heldBytes(identity, whole));
      return Optional.empty();
    }
    forget(identity);
    return Optional.of(
        new Bundle(
            primary.whole(), whole.extensions, bundle.payloadBlock().withData(whole.payload)));
  }

  private void forget(Identity identity) {
    requireNonNull(unfinished.remove(identity)).account.close();
  }

  private static long heldBytes(Identity identity, Unfinished whole) {
    return whole.extensions.stream().mapToLong(block -> OBJECT_BYTES + block.data().length).sum()
        + OBJECTS_A_BUNDLE * OBJECT_BYTES
        + identity.source().heldBytes()
        + whole.payload.length
        + whole.held.size() / Byte.SIZE;
  }
}
