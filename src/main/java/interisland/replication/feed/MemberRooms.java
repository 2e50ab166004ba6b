package interisland.replication.feed;

import interisland.base.codec.Cbor;
import interisland.cluster.log.ReplicatedLog;
import interisland.replication.feed.model.FeedCommand.SetNameRoom;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.NameRoom;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps the ledger's {@link NameRoom} at the least of the island's gateways. Each logs its own,
 * which then holds while it is down. The state loop owns it.
 */
final class MemberRooms {
  private static final byte[] KEY = FeedTable.NAME_ROOM.key().toBytes();

  /** A member that has room for any name is left out. */
  private record Rooms(SortedMap<String, Long> byMember) {}

  private final Context context;
  private final NameRoom own;
  private boolean proposing;

  MemberRooms(Context context, NameRoom own) {
    this.context = context;
    this.own = own;
  }

  /** Every gateway calls it now and then. */
  void check() {
    ReplicatedLog log = context.replica().log();
    if (proposing
        || own.atMost(context.ledger().nameRoom()).equals(NameRoom.ANY)
        || !log.isVoter(log.ownName())) {
      return;
    }
    SortedMap<String, Long> rooms = read();
    if (rooms.getOrDefault(log.ownName(), NameRoom.ANY.bytes()) != own.bytes()) {
      propose(log.ownName(), own);
    } else if (context.replica().leads()) {
      rooms.keySet().stream()
          .filter(member -> !log.isVoter(member))
          .findFirst()
          .ifPresent(gone -> propose(gone, NameRoom.ANY));
    }
  }

  void apply(SetNameRoom command) {
    SortedMap<String, Long> rooms = read();
    rooms.put(command.member(), command.bytes());
    rooms.remove(command.member(), NameRoom.ANY.bytes());
    context.store().put(KEY, Cbor.encode(new Rooms(rooms)));
    context
        .ledger()
        .setNameRoom(
            rooms.values().stream().map(NameRoom::new).reduce(NameRoom.ANY, NameRoom::atMost));
  }

  private void propose(String member, NameRoom room) {
    proposing = true;
    var _ =
        context
            .replica()
            .propose(new SetNameRoom(member, room.bytes()))
            .whenComplete((_, _) -> proposing = false);
  }

  private SortedMap<String, Long> read() {
    byte[] row = context.store().get(KEY);
    return row == null ? new TreeMap<>() : Cbor.decode(row, Rooms.class).byMember();
  }
}
