package interisland.node.site;

import interisland.base.health.Refusal;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;

/**
 * The floating addresses of an island, and each gateway's {@code keepalived.conf} for them. The
 * first address belongs with the first gateway, and so on, while that gateway is well.
 *
 * <p>With them, a host that does not retry hardly notices a failed gateway. An island has none by
 * default, since they need keepalived and spare addresses on one network. Give it some if its hosts
 * use stock resolvers. See journal/floating-addresses.md.
 *
 * @param device the network interface that they live on
 */
public record Keepalived(List<InetAddress> addresses, String device) {
  public static final Keepalived NONE = new Keepalived(List.of(), "eth0");

  private static final int FIRST_ROUTER = 53;
  private static final int TOP_PRIORITY = 200;
  private static final int PRIORITY_STEP = 10;

  public Keepalived {
    if (!device.matches("[A-Za-z0-9_.@-]{1,15}")) {
      throw Refusal.invalid("--interface " + device + " is not the name of a network interface");
    }
    if (Set.copyOf(addresses).size() < addresses.size()) {
      throw Refusal.invalid("each --floating address must be different");
    }
  }

  /** Refuses addresses that these gateways could not hold. */
  public void requireFor(List<InetAddress> hosts) {
    if (!addresses.isEmpty() && (hosts.size() < 2 || addresses.size() > hosts.size())) {
      throw Refusal.invalid("--floating needs several gateways, and at most one address for each");
    }
    if (addresses.stream().anyMatch(hosts::contains)) {
      throw Refusal.invalid("a --floating address must not be a --host");
    }
  }

  /** Where a gateway at this host listens for DNS, so that it is reached at these addresses too. */
  InetAddress listening(InetAddress host) {
    boolean six =
        host instanceof Inet6Address || addresses.stream().anyMatch(Inet6Address.class::isInstance);
    return addresses.isEmpty() ? host : InetAddress.ofLiteral(six ? "::" : "0.0.0.0");
  }

  /** The file of one gateway of so many. An address goes to the next gateway that is well. */
  String file(int gateway, int gateways, int httpPort) {
    StringBuilder text = new StringBuilder(checks(httpPort));
    for (int home = 0; home < addresses.size(); home++) {
      text.append(
          instance(home, TOP_PRIORITY - PRIORITY_STEP * Math.floorMod(gateway - home, gateways)));
    }
    return text.toString();
  }

  private static String checks(int httpPort) {
    return """
      global_defs {
          vrrp_version 3
          vrrp_priority -20
          script_user nobody
          enable_script_security
          # If two gateways have both claimed an address, hosts soon hear which one kept it.
          vrrp_higher_prio_send_advert true
          vrrp_garp_master_refresh 1
      }

      # The gateway answers a datagram to its HTTP port's number with y, once it could answer a lookup.
      # One that fails this check holds no address.
      vrrp_script runs {
          script "/bin/bash -c 'exec 3<>/dev/udp/127.0.0.1/%1$d && echo >&3 && read -n1 -t 0.9 -u3 && [[ $REPLY == y ]]'"
          interval 1
          timeout 3
          fall 1
          rise 2
          init_fail
      }

      # keepalived runs a script only once a second, so this one asks every 25 ms for that long.
      # A gateway that is late gives its addresses to any that is not. If all are late, none moves.
      vrrp_script prompt {
          script "/bin/bash -c 'exec 3<>/dev/udp/127.0.0.1/%1$d; end=$((${EPOCHREALTIME/[.,]} + 950000)); while echo >&3 && read -n1 -t 0.07 -u3 && [[ $REPLY == y ]]; do ((${EPOCHREALTIME/[.,]} > end)) && exit 0; read -t 0.025 -u3; done; exit 1'"
          interval 1
          timeout 3
          fall 1
          rise 2
          init_fail
          weight -100
      }
      """
        .formatted(httpPort);
  }

  private String instance(int home, int priority) {
    return """

      vrrp_instance interisland_%d {
          interface %s
          virtual_router_id %d
          priority %d
          advert_int 0.02
          virtual_ipaddress {
              %s
          }
          track_script {
              runs
              prompt
          }
      }
      """
        .formatted(
            home + 1, device, FIRST_ROUTER + home, priority, addresses.get(home).getHostAddress());
  }
}
