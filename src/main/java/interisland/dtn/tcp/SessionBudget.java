package interisland.dtn.tcp;

import interisland.base.heap.HeapBudget;
import interisland.base.heap.HeapBudget.Pool;

/**
 * The heap that sessions may hold for their peers: unfinished bundles, and acknowledgements that
 * have not been read. Each kind has its own, so none can crowd out another.
 *
 * @param strangers callers that have brought no authentic bundle
 * @param callers those that have, though it may be a recording, or that call from a listed address
 * @param neighbours sessions that are known to lead to a neighbour
 */
record SessionBudget(Pool strangers, Pool callers, Pool neighbours) {
  SessionBudget(HeapBudget heap) {
    this(
        heap.keylessPool(heap.heapBytes() / 24),
        heap.pool(heap.heapBytes() / 8, HeapBudget.Victim.LARGEST),
        heap.pool(heap.heapBytes() / 8, HeapBudget.Victim.LARGEST));
  }
}
