/// The read fence, by which no node of an island shows an older view than any has shown.
///
/// Any two majorities share a node, so a round always finds what an earlier read showed. One round
/// covers every query that arrived before it, and asks only as many peers as a majority needs, the
/// nearest first. If those are over 5 ms away, it asks all. An island of one node sends nothing.
///
/// # What happens when
///
/// - A peer dies or is slow: After twice the usual round trip (1 to 10 ms, or longer if the path
///   is), the round goes to all peers. Later rounds avoid that peer.
/// - No majority replies: Queries are refused after about 200 ms, and then at once: DNS `REFUSED`
///   with Extended Error 14, HTTP 503. Answers resume within 100 ms of a majority's return.
/// - A change is applied: Its view is offered once a majority and every responsive peer have built
///   it. A peer may lag by 3 s. If a client awaits the view, a peer is left behind sooner: once it
///   has applied nothing for 1.5 s, has been silent for 0.1 s, or lags by 20 ms and stands aside.
/// - A node trails the log by 0.5 s: Drains and floods of tickets yield to it, unless it stands
///   aside or has applied nothing for 5 s.
/// - A node is left behind: After 2 ms it passes UDP queries to a peer that is ahead, and sends
///   lost ones again. Misses have a room of their own. If the peer has no room, or gives no answer
///   in 100 ms, a burst of 1,024 may wait 250 ms for the view, and the rest are refused. HTTP,
///   transfers and TCP wait up to 5 s for the view, unless the node is cut off from its leader or
///   removed. Once they would be refused, `/healthz` fails until the node is within half a second
///   of its peers. The peer that answers its queries is not behind, and so passes. While all peers
///   answer its pings, the log's silence counts as a cut only after 3 s.
/// - A node's state is found to be wrong: It refuses until it has a view from after its refill. It
///   also refuses while its zones are in dispute. It still counts in its peers' rounds, which need
///   only its floor. It can also read the voters, so members can be changed.
/// - A running node learns that its folder is old: It refuses, and counts in no round, until it has
///   been refilled and has caught up.
/// - A node starts: It refuses, and counts in no round, until it has a floor. From then on it
///   passes DNS queries to a peer, over UDP as many as come back within 20 ms. Large answers,
///   transfers and other reads wait up to 5 s for its view. It answers from its own view, and
///   `/healthz` passes, once it is within half a second of its peers.
///
/// # A node that starts
///
/// A node forgets its floor when it stops. It gets a new one long before it has a view, so the
/// island answers as long as one node has a view and a majority have floors.
///
/// 1. The node opens its folder. If that is empty, old or damaged, it is refilled first.
/// 2. It asks the other voters for a floor, with a number that is new at each start.
/// 3. A voter that has a view commits an empty log entry and applies it. It replies with two
///    positions: that of its newest view, and that of the view which it offers. A voter whose state
///    is wrong or in dispute does not reply.
/// 4. The node waits until that entry is in its own log. By then the leader has checked that this
///    log holds all that the node once acknowledged.
/// 5. It asks every other voter for its floor, and takes the highest, or the offered position if
///    that is higher. Each round that relied on this node also raised another voter's floor, so
///    nothing is missed.
/// 6. If a voter is silent for 0.4 s, or a change of members is not yet sealed, it takes the newest
///    view's position instead. Whatever was shown earlier was committed earlier, so that is no
///    lower.
///
/// Either floor is the position of a view that exists, so no round waits for one that never comes.
/// The one of step 6 makes the voter show its view even if no other node has built it. That is
/// safe, as no node votes to skip an entry that its floor has reached. If no voter has a view, as
/// after a power cut, each node takes the floor from its own first view. While too few nodes have
/// views, lookups go on from the last view that was offered.
///
/// Updates and new tickets wait until a majority have applied them.
///
/// # Changes of membership
///
/// A round counts the voters of its view, and a node that is no voter refuses. After a change a
/// round must also reach enough of the old voters to meet every majority of them. Their floors then
/// stop the old membership from answering, and the change is *sealed*. Messages carry the sealed
/// position, so a node that was away does not need voters that have since gone.
///
/// A restarted node does not remember which changes were sealed. So the log changes one voter at a
/// time, and only after the leader has read the previous change through the fence.
///
/// # Network
///
/// Messages are UDP datagrams to the peer port. Some come from an ephemeral port, so a firewall
/// between nodes must let the replies back in. They are authenticated but not encrypted, under a
/// key derived from the island's secret, name and epoch, so one from before a restore is ignored. A
/// reply counts only for the request that it echoes, so replaying it proves nothing.
///
/// A message in a member's name is ignored unless it was written at that member's present address,
/// from the folder that the log accepts for it. On an island of five or more a node can miss a
/// refill. It then ignores peers that know of it, until their next greeting tells it too. A node
/// whose disk hangs reads no greeting, so the fence's pings also list every member's latest folder.
///
/// # Limits
///
/// - While one node of three is down, every lookup needs both of the others, and a pause of either
///   delays both. If one is behind, updates wait for it.
/// - At most 100,000 HTTP and TCP reads wait on a node, and 1,024 passed queries (512 for each
///   worker).
package interisland.cluster.fence;
