package interisland.replication.feed.subscribe;

import interisland.base.health.Refusal;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedMessage;
import interisland.zone.NameRoom;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a zone list that would not fit the heap of the island's smallest gateway. Every listed
 * zone is kept there, whether or not any name of it is held. It is for the state loop.
 */
record ListRoom(Context context) {
  private static final String REASON =
      "its zone list needs more memory than this island's smallest gateway has. Give the gateways more, or have that island hide zones";

  /** A listing with its empty replica, and its entry while a long list is read. */
  private static final int ZONE_BYTES = 1500;

  private static final long PROGRAM_BYTES = 32 << 20;
  private static final long FEWEST_ZONES = 5000;

  static boolean isCauseOf(@Nullable String rejection) {
    return rejection != null && rejection.endsWith(REASON);
  }

  /** Judges a long list before it is decoded, which alone could fill the heap. */
  void requireToRead(Feed feed, byte[] message, FeedMessage.Bulletin.Extent extent) {
    NameRoom room = context.ledger().nameRoom();
    if (!room.equals(NameRoom.ANY)
        && (extent.tableBytes() > room.bytes()
            || FeedMessage.Bulletin.entries(message)
                > Math.max(feed.catalog.size(), mostZones(room)))) {
      throw new Refusal(Refusal.Reason.TOO_LARGE, REASON);
    }
  }

  /** A list that does not grow is always taken. */
  void requireToHold(Feed feed, long size) {
    NameRoom room = context.ledger().nameRoom();
    long more = size - feed.catalog.size();
    if (more > 0
        && !room.equals(NameRoom.ANY)
        && context.editor().snapshot().count() + more > mostZones(room)) {
      throw new Refusal(Refusal.Reason.TOO_LARGE, REASON);
    }
  }

  private static long mostZones(NameRoom room) {
    return Math.max(FEWEST_ZONES, (room.heapBytes() - PROGRAM_BYTES) / ZONE_BYTES);
  }
}
