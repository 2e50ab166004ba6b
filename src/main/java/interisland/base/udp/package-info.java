/// UDP sockets that move many datagrams in one system call, on 64-bit Linux.
///
/// # Which packets take AF_XDP
///
/// - A query over IPv4 or IPv6, in a frame of up to 448 bytes, for an address of the interface on
///   which `dns` listens: AF_XDP.
/// - Its reply, if that is ready at once: AF_XDP, to the Ethernet address that the query came from.
/// - A reply that waited for a ticket or a peer; one of over 548 bytes, if the interface's MTU was
///   under 1,280 when the gateway started: the socket, through the host's routes and firewall.
/// - TCP, updates, NOTIFY, larger queries, fragments, IP options, IPv6 extension headers, VLAN
///   tags, link-local IPv6: the sockets.
/// - A source that the host's routes put behind another interface, such as a VLAN's; changes of
///   routes count within seconds: the sockets.
/// - Other interfaces, and addresses or queues that the interface gained after the gateway started:
///   the sockets.
/// - All other traffic: the kernel, as before.
///
/// Most cards take a VLAN's tag out of the frame, so the gateway knows such a query only by its
/// source. For IPv4 it reads only the main routing table. A floating address that moves to a
/// running gateway works, at the sockets' speed. AF_XDP locks about 10 MiB of memory for two
/// queues, and 2.2 MiB a queue on a card with many.
package interisland.base.udp;
