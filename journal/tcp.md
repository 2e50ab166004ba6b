# Bundles over TCP

## The problem

Bundles went only by UDP. Most agents are tested only over TCPCL version 4 or STCP, one has no UDP at all, and many firewalls pass only TCP.
An agent's work goes by the number of bundles, and ours had 1.4 kB each.

## The design

The alternatives below were weighed, and not built.

**Packets stay as they are, and a bundle carries many.** Custody, sealing and reports know nothing of TCP, so one message may cross both kinds of hop.
Packets are gathered after the pacer, for a quarter of a second at most, which also bounds how long an urgent bundle waits behind one.

**60,000 bytes, and not 1 MiB.** Such a bundle still fits the datagram in which an agent may pass it on, and the reassembler's limit. At 2 Mbit/s, 1 MiB would hold a reply up for 4 s.
[Through ION](agents.md#a-day-through-ion-420), a backlog took 82 bundles in place of 3,299. ION's CPU over the gap and the drain fell to a twelfth and a fourteenth, in two runs. The hope was a twentieth.

**Our own report stays.** TCPCL's acknowledgement promises no storage. It is used only to see that a connection is behind, which pauses sending and all timers.
The first form paused only the timers of packets that had not arrived. A test then sent eight packets twice, because reports wait in a connection too.

**Every gateway dials every address.** Only leaders send, and either island's leader may change. Dialling only from the leader would need a redirect, and a new connection at each election.
Reports go by every session, since only the leader can use them.

**A caller's name proves nothing.** Anyone can put a neighbour's node number in a handshake, and would then swallow its traffic. So a caller is sent to only after an authentic bundle,
and whoever dials sends a probe at once. A recorded bundle can still be replayed. Such a session joins the end of the list, and gets data when the earlier ones have ended or been silent.
Sixteen of them displace a real caller, which dials again. So someone who has recorded a bundle can delay a link, and can read nothing. TLS would close that, and is not built.

**A daily cap needs UDP.** The kernel's acknowledgements cannot be counted, and keepalives alone would pass a cap of 16 kB many times over.

## What was tried against others

| peer | result |
|---|---|
| ION 4.2.0, STCP | a day with its gap; nothing sent twice |
| ION's development branch (cfe0fdf92), TCPCL version 4, dialled by us | full copies, 100,000 edits and twelve misses, over an open link; nothing sent twice |
| `tshark` 4.0 | reads a whole session, joins its segments, and finds every CRC good |

No other agent was tried, nor a connection with real loss or delay. The simulation of whole federations has no TCP; `ConnectionTest` runs one hop in each state of a connection.

## A second reading

An independent check read `dtn.tcp` and `Custody` for ways to lose a message or stall. It found no loss, since a packet stays in custody until it is reported. It found these stalls.

| stall | mend |
|---|---|
| With a backlog both ways on a link far below its planned rate, acknowledgements wait behind the peer's own bundles. After 30 s the connection was closed, perhaps before any bundle was whole. | A segment that arrives counts as movement. |
| STCP has no acknowledgements, so a connection that a NAT had forgotten took writes until the kernel gave up. | It is closed and dialled again when its neighbour falls silent. |
| An STCP connection was greeted each minute for ever. The answers could hide that data went to a gateway which kept none. | It is greeted once. This has no test. |
| A late report of spending [stopped a capped link](daily-caps.md#caps-that-bind). | The higher total stays. |

The first two are tested at the session, and not on a slow or forgetful network.

## TLS, added later

An agent that requires TLS could not be used. `[link_tls]` now offers it as RFC 9174 says, with a certificate at both ends.

The certificate of `[http_tls]` was not reused: it is for hosts, a relay has none, and an agency's authority signs these. Java's own check of a chain refuses the RFC's profile, whose only purpose may be bundle security, so the chain is checked without that step. A node ID is not demanded of a certificate, since no bundle is believed for the connection that it came by.

`TcpclTlsTest` has OpenSSL as the peer. The TCPCL of Brian Sipos's `dtn-demo-agent` was also put between two gateways, with TLS and an authenticated address required, and a few lines of ours to pass its bundles on. Sessions began over TLS 1.3 whichever end dialled, and a miss crossed it in 0.5 s. One of its imports, which this path never calls, had to be left empty. That version reads a node ID from a URI, as a draft had it, so node IDs in certificates have been tried only with OpenSSL.

An independent check of TLS found that `cannot-send` said only "Broken pipe" when a certificate was refused: in TLS 1.3 the client learns of that after its handshake, and the close can come first. A failure just after a peer has offered TLS now names TLS.

The same check saw only `link-silent`, 20 s after a listener had been given a certificate for another address. The first guess was that the cause was lost on the way. It was only late: the alarm waited for four failures, and earlier ones had stretched the pause between calls to 8 s. A peer that has talked and disagreed will do so again, so that now counts as all four.
