package interisland.node.convert;

import interisland.base.store.Store;
import interisland.node.gateway.Island;

/**
 * Converts one subject's data. Members convert apart and must end equal, so a step uses nothing but
 * the state: no clock, config or randomness, and not the order in which a zone lists its names. It
 * starts no epoch and makes no serial leap.
 */
interface Step {
  /** Rewrites an island's rows and zones, before any subject has loaded them. */
  default void rewrite(Format4 old, Conversion next) {}

  /**
   * Changes the island as a command would, once every step has rewritten its rows and the subjects
   * have loaded them.
   */
  default void amend(Format4 old, Island island) {}

  /** Rewrites a relay's rows. {@code next} begins as a copy of {@code old}. */
  default void rewriteRelay(Store old, Store next) {}
}
