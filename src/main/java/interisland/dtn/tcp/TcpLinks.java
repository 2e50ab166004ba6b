package interisland.dtn.tcp;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a node's config says about bundles over TCP.
 *
 * @param neighbours the addresses to dial for each party. One with none dials this node.
 */
public record TcpLinks(
    List<TcpAddress> listeners, Map<String, List<TcpAddress>> neighbours, Optional<LinkTls> tls) {}
