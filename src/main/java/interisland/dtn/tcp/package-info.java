/// Carries bundles over TCP, to a bundle agent or to another party: TCPCL version 4, and STCP.
///
/// # Sessions
///
/// - The protocol is TCPCL version 4 (RFC 9174), with TLS if both ends offer it. STCP, with
///   `stcp://` and `link_stcp`, carries bundles one way only, so both ends must dial.
/// - Every gateway keeps a connection to every listed address, also between contacts, with a
///   keepalive each minute. It dials again within 8 s.
/// - A caller is sent nothing until an authentic bundle of its own has come. Of the connections
///   that have brought none, the latest 256 are kept.
/// - That bundle may be a recording, so the caller is sent a random number to return under its tag.
///   Until it has, it displaces no session that has, and gets data only while the neighbour's other
///   sessions bring nothing. A caller from a listed address, such as an agent, is displaced only by
///   later calls from that address, and one with a certificate only by later calls with the same.
/// - A bundle holds up to a quarter of a second's packets, and at most 60,000 bytes. There is no
///   repair, and the plan's times and rate still hold.
/// - A packet stays in custody until it is reported durable, whatever TCPCL has acknowledged. So a
///   broken connection loses nothing.
/// - Sending pauses while the connection is a second behind. One that has moved neither way for 30
///   s is closed, and so is an STCP connection whose neighbour falls silent. A neighbour for which
///   packets wait is silent after 5 s with no connection.
package interisland.dtn.tcp;
