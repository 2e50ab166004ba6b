package interisland.cluster.raft;

import java.io.UncheckedIOException;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this node's state is a copy of a peer's that has yet to be confirmed. A copy has its
 * source's faults, so it must not count as a second opinion. The raft loop owns it.
 */
final class Provenance {
  private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);

  private final DataFolder data;

  /** The slices of the zones that were confirmed since the copy, or since the start. */
  private final BitSet confirmed = new BitSet();

  Provenance(DataFolder data) {
    this.data = data;
  }

  boolean isCopy() {
    return data.isMarkedAsCopy();
  }

  /** Call it before the node takes a peer's effects or checkpoint. */
  void copying() {
    confirmed.clear();
    data.markAsCopy();
  }

  /** The state is the node's own once each of the turns that cover the zones has been confirmed. */
  void confirm(long turn, int turns) {
    confirmed.set((int) (turn % turns));
    if (confirmed.nextClearBit(0) >= turns) {
      try {
        data.unmarkAsCopy();
      } catch (UncheckedIOException e) {
        LOG.debug("the mark stays until the next comparison", e);
      }
    }
  }
}
