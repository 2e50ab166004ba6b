package interisland.node.config;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.base.health.Refusal;
import interisland.cluster.log.AddressBook;
import interisland.cluster.log.Member;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which members a gateway's read fence can send to. It sends from the peer address, and only the
 * wildcard {@code ::} has both address families.
 */
public record PeerReach(String node, InetSocketAddress peer) {
  /** Why the first of these members that is out of reach is so. */
  public Optional<String> fault(List<Member> members) {
    return members.stream().filter(this::misses).findFirst().map(this::explain);
  }

  /** Throws a refusal if one of these members is out of reach. */
  public void require(List<Member> members) {
    Optional<String> fault = fault(members);
    if (fault.isPresent()) {
      throw Refusal.invalid(fault.get());
    }
  }

  /**
   * One alarm for each member that is out of reach, where it is now or where the config puts it.
   */
  public List<Alarm> alarms(List<Member> voters, AddressBook book) {
    Map<String, Alarm> found = new TreeMap<>();
    Stream.concat(
            voters.stream().map(each -> new Member(each.name(), book.of(each))),
            book.configured().stream())
        .filter(this::misses)
        .map(each -> new Alarm(AlarmKind.PEER_FAMILY, each.name(), explain(each)))
        .forEach(alarm -> found.putIfAbsent(alarm.subject(), alarm));
    return List.copyOf(found.values());
  }

  private boolean misses(Member other) {
    InetAddress theirs;
    try {
      theirs = Addresses.parse(other.address()).getAddress();
    } catch (Refusal hostName) {
      return false;
    }
    boolean ipv6 = peer.getAddress() instanceof Inet6Address;
    return !other.name().equals(node)
        && (theirs instanceof Inet6Address) != ipv6
        && !(ipv6 && peer.getAddress().isAnyLocalAddress());
  }

  private String explain(Member other) {
    return "the member %s at %s cannot be reached from %s. To mix IPv4 and IPv6, first give every gateway peer = \"[::]:%d\" with its own port, and restart it"
        .formatted(other.name(), other.address(), Addresses.format(peer), peer.getPort());
  }
}
