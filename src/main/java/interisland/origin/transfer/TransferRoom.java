package interisland.origin.transfer;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;

/** Keeps what transfers hold within {@link Share#TRANSFERS}. Any thread may call. */
final class TransferRoom {
  private final long limit;
  private long taken;

  TransferRoom(HeapBudget heap) {
    limit = heap.bytesFor(Share.TRANSFERS);
  }

  /**
   * Takes room for a piece or refuses it, and returns how much to give back. No piece counts for
   * more than three quarters of the room, so the largest name can be sent beside ordinary ones.
   */
  synchronized long take(long bytes) {
    long charge = Math.min(bytes, limit - limit / 4);
    if (taken + charge > limit) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY, "transfers hold all the memory that they may; ask again");
    }
    taken += charge;
    return charge;
  }

  synchronized void giveBack(long charge) {
    taken -= charge;
  }
}
