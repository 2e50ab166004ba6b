package interisland.cluster.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where the members are reached. The log knows each by its name and the address with which it
 * joined. One that has moved says so in its messages, and is believed if this node's config agrees.
 * So an outdated config misleads nobody, and a copy of a member cannot take its place unbidden. Any
 * thread may call.
 */
public final class AddressBook {
  private final String own;
  private final Map<Member, String> moved = new ConcurrentHashMap<>();
  private volatile List<Member> configured;

  /** Takes the members in the config. This node's entry there says where it listens now. */
  public AddressBook(Member self, List<Member> configured) {
    this.configured = List.copyOf(configured);
    own =
        configured.stream()
            .filter(member -> member.name().equals(self.name()) && !configured.contains(self))
            .findFirst()
            .orElse(self)
            .address();
    moved.put(self, own);
  }

  public String own() {
    return own;
  }

  public String of(Member member) {
    return moved.getOrDefault(member, member.address());
  }

  /** The members in the config, through whom a node finds an island that it does not know. */
  public List<Member> configured() {
    return configured;
  }

  /** The config has been edited. */
  public void configure(List<Member> members) {
    configured = List.copyOf(members);
  }

  /**
   * Whether the config lets a peer speak from an address. Once it has spoken from where the config
   * puts it, whatever runs at its first address is another machine.
   */
  public boolean allows(Member peer, String address) {
    return configured.contains(new Member(peer.name(), address))
        || (address.equals(peer.address()) && !hasMoved(peer));
  }

  public void move(Member peer, String address) {
    moved.put(peer, address);
  }

  private boolean hasMoved(Member peer) {
    String known = of(peer);
    return !known.equals(peer.address()) && configured.contains(new Member(peer.name(), known));
  }
}
