package interisland.origin.suffixes;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.cluster.log.Member;
import interisland.cluster.state.StateContext;
import java.util.Arrays;
import java.util.List;

/**
 * Which gateways have told the island, in its present epoch, all that their replaced data folders
 * knew. Any one folder may be the only one with a {@code hide}, a move or a serial, so an order to
 * resume waits for all. The state loop owns it.
 */
public record Tellers(StateContext replica) {
  private static final int TABLE = 3;

  public boolean hasTold(String member) {
    return Arrays.equals(replica.store().get(key(member)), epoch());
  }

  /** The names of those of these members that have yet to tell. */
  public List<String> untold(List<Member> members) {
    return members.stream().map(Member::name).filter(name -> !hasTold(name)).sorted().toList();
  }

  /** Only in a command. */
  void told(String member) {
    replica.store().put(key(member), epoch());
  }

  private byte[] epoch() {
    return new ByteWriter().varint(replica.epoch()).toBytes();
  }

  private static byte[] key(String member) {
    return Keyspace.SUFFIXES.key(TABLE).text(member).toBytes();
  }
}
