package interisland.node.config;

import interisland.dtn.tcp.TcpAddress;
import interisland.dtn.tcp.TcpAddress.Protocol;
import interisland.dtn.tcp.TcpLinks;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A config's neighbours, sorted by what carries their bundles, and its TCP ports for bundles. */
record LinkAddresses(Map<String, List<InetSocketAddress>> udp, TcpLinks tcp) {
  /** Stands for the addresses of a neighbour that dials this node. */
  private static final String DIALS_IN = "dials-in";

  /**
   * Names are not checked against the file's parties, as the log may have added more since.
   *
   * @param capped the neighbours to which a contact has a daily cap
   */
  static LinkAddresses read(Section top, Set<String> capped) {
    List<TcpAddress> listeners = new ArrayList<>();
    for (Protocol protocol : Protocol.values()) {
      top.optional("link_" + protocol.label())
          .ifPresent(value -> listeners.add(new TcpAddress(protocol, value.address())));
    }
    boolean takesCalls = listeners.stream().anyMatch(each -> each.protocol() == Protocol.TCPCL);
    Map<String, List<InetSocketAddress>> udp = new TreeMap<>();
    Map<String, List<TcpAddress>> tcp = new TreeMap<>();
    for (Section.Value entry : top.entries("neighbours", each -> each)) {
      String party = Labels.ofEntry(entry);
      List<String> texts = entry.list(Section.Value::text);
      if (texts.equals(List.of(DIALS_IN))) {
        if (!takesCalls) {
          throw entry.fault("it can dial in only if this node has link_tcpcl");
        }
        tcp.put(party, List.of());
      } else if (texts.stream().anyMatch(text -> text.contains("://"))) {
        tcp.put(party, entry.list(value -> value.parsed(LinkAddresses::tcpAddress)));
      } else {
        udp.put(party, entry.list(Section.Value::address));
      }
      if (tcp.containsKey(party) && capped.contains(party)) {
        throw entry.fault(
            "a link with max_bytes_per_day needs UDP, since TCP's own packets cannot be counted");
      }
    }
    return new LinkAddresses(
        Collections.unmodifiableMap(udp),
        new TcpLinks(List.copyOf(listeners), Collections.unmodifiableMap(tcp)));
  }

  private static TcpAddress tcpAddress(String text) {
    for (Protocol protocol : Protocol.values()) {
      String scheme = protocol.label() + "://";
      if (text.startsWith(scheme)) {
        return new TcpAddress(protocol, Addresses.parse(text.substring(scheme.length())));
      }
    }
    throw new IllegalArgumentException(
        "\""
            + text
            + "\" must begin with tcpcl:// or stcp://. A neighbour's addresses are all of TCP, or all plain for UDP");
  }
}
