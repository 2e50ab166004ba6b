package interisland.cluster.state;

import interisland.base.codec.Cbor;
import interisland.cluster.log.ReplicatedLog;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The least of some room that each of the island's gateways has. Each logs its own, which then
 * holds while it is down. The state loop owns it.
 */
public final class MemberRooms {
  /** The room of a member that sets no limit. */
  public static final long ANY = Long.MAX_VALUE;

  /** A member that sets no limit is left out. */
  private record Rooms(SortedMap<String, Long> byMember) {}

  private final StateContext replica;
  private final byte[] key;
  private final BiFunction<String, Long, Command<?>> command;
  private boolean proposing;

  /** The stored rooms, as of a position in the log. A leader checks them many times a second. */
  private SortedMap<String, Long> seen = new TreeMap<>();

  private long seenAt = -1;

  /** The command, made of a member and its room, must call {@link #set} with them. */
  public MemberRooms(
      StateContext replica, byte[] key, BiFunction<String, Long, Command<?>> command) {
    this.replica = replica;
    this.key = key;
    this.command = command;
  }

  /** Every gateway calls it now and then, with its own room. */
  public void check(long own) {
    ReplicatedLog log = replica.log();
    if (proposing || log.role() == ReplicatedLog.Role.CATCHING_UP || !log.isVoter(log.ownName())) {
      return;
    }
    if (seenAt != replica.position()) {
      seen = read();
      seenAt = replica.position();
    }
    if (seen.getOrDefault(log.ownName(), ANY) != own) {
      propose(log.ownName(), own);
    } else if (replica.leads()) {
      seen.keySet().stream()
          .filter(member -> !log.isVoter(member))
          .findFirst()
          .ifPresent(gone -> propose(gone, ANY));
    }
  }

  /** Notes a member's room, and returns the least of all. */
  public long set(String member, long room) {
    SortedMap<String, Long> rooms = read();
    rooms.put(member, room);
    rooms.remove(member, ANY);
    replica.store().put(key, Cbor.encode(new Rooms(rooms)));
    return rooms.values().stream().reduce(ANY, Math::min);
  }

  private void propose(String member, long room) {
    proposing = true;
    var _ = replica.propose(command.apply(member, room)).whenComplete((_, _) -> proposing = false);
  }

  private SortedMap<String, Long> read() {
    byte[] row = replica.store().get(key);
    return row == null ? new TreeMap<>() : Cbor.decode(row, Rooms.class).byMember();
  }
}
