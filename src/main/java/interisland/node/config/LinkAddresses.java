package interisland.node.config;

import static java.util.stream.Collectors.groupingBy;

import interisland.dtn.tcp.LinkTls;
import interisland.dtn.tcp.TcpAddress;
import interisland.dtn.tcp.TcpAddress.Protocol;
import interisland.dtn.tcp.TcpLinks;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A config's neighbours, sorted by what carries their bundles, and its TCP ports for bundles. */
record LinkAddresses(Map<String, List<InetSocketAddress>> udp, TcpLinks tcp) {
  /** Stands for the addresses of a neighbour that dials this node. */
  private static final String DIALS_IN = "dials-in";

  /**
   * Names are not checked against the file's parties, as the log may have added more since.
   *
   * @param contacts those from this node's party
   */
  static LinkAddresses read(Section top, List<Contact> contacts) {
    List<TcpAddress> listeners = new ArrayList<>();
    for (Protocol protocol : Protocol.values()) {
      top.optional("link_" + protocol.label())
          .ifPresent(value -> listeners.add(new TcpAddress(protocol, value.address())));
    }
    boolean takesCalls = listeners.stream().anyMatch(each -> each.protocol() == Protocol.TCPCL);
    Map<String, List<Contact>> byParty = contacts.stream().collect(groupingBy(Contact::to));
    Map<String, List<InetSocketAddress>> udp = new LinkedHashMap<>();
    Map<String, List<TcpAddress>> tcp = new TreeMap<>();
    for (Section.Value entry : top.entries("neighbours", each -> each)) {
      String party = Labels.ofEntry(entry);
      List<Contact> its = byParty.getOrDefault(party, List.of());
      List<String> vias = its.stream().map(Contact::via).distinct().sorted().toList();
      if (entry.isTable()) {
        udp.putAll(entry.table(links -> named(party, links, vias)));
        continue;
      }
      List<String> texts = entry.list(Section.Value::text);
      if (vias.size() > 1 && !texts.isEmpty()) {
        throw entry.fault(
            "the plan has several links to it, so give each its UDP addresses: {%s = [...]}"
                .formatted(String.join(" = [...], ", vias)));
      } else if (texts.equals(List.of(DIALS_IN))) {
        if (!takesCalls) {
          throw entry.fault("it can dial in only if this node has link_tcpcl");
        }
        tcp.put(party, List.of());
      } else if (texts.stream().anyMatch(text -> text.contains("://"))) {
        tcp.put(party, entry.list(value -> value.parsed(LinkAddresses::tcpAddress)));
      } else {
        udp.put(party, entry.list(Section.Value::address));
      }
      if (tcp.containsKey(party) && its.stream().anyMatch(each -> each.maxBytesPerDay() > 0)) {
        throw entry.fault(
            "a link with max_bytes_per_day needs UDP, since TCP's own packets cannot be counted");
      }
    }
    Optional<LinkTls> tls = top.optional("link_tls").map(LinkAddresses::tls);
    if (tls.filter(LinkTls::required).isPresent()
        && Stream.concat(listeners.stream(), tcp.values().stream().flatMap(List::stream))
            .anyMatch(each -> each.protocol() == Protocol.STCP)) {
      throw top.key("link_tls").fault("cannot be required beside STCP, which has no TLS");
    }
    return new LinkAddresses(
        Collections.unmodifiableMap(udp),
        new TcpLinks(List.copyOf(listeners), Collections.unmodifiableMap(tcp), tls));
  }

  private static LinkTls tls(Section.Value table) {
    return table.table(
        keys -> {
          Path certificate = keys.key("certificate").path();
          Path key = keys.key("key").path();
          Path trusted = keys.key("trusted").path();
          boolean required = keys.flag("required", false);
          return table.checked(() -> LinkTls.read(certificate, key, trusted, required));
        });
  }

  /** The addresses of each link to a party, by {@link Channel#key}. */
  private static Map<String, List<InetSocketAddress>> named(
      String party, Section links, List<String> planned) {
    Map<String, List<InetSocketAddress>> named = new LinkedHashMap<>();
    Set<InetSocketAddress> seen = new HashSet<>();
    for (Section.Value link : links.each(value -> value)) {
      List<InetSocketAddress> addresses = link.list(Section.Value::address);
      if (!Channel.isName(link.key())) {
        throw link.fault("a link's name has small letters, digits and hyphens");
      } else if (!addresses.stream().allMatch(seen::add)) {
        throw link.fault("an address is given twice, so its link could not be told");
      }
      named.put(Channel.key(party, link.key()), addresses);
    }
    for (String via : planned) {
      if (!via.isEmpty() && !named.containsKey(Channel.key(party, via))) {
        throw links.fault(
            "the plan has a link `%s` to %s, but this has no list for it".formatted(via, party));
      }
    }
    return named;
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
