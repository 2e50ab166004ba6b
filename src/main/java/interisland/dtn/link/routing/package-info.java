/// Who is who, which ways lead to a neighbour, and what the plan says of them.
///
/// # Routing
///
/// Each custodian routes by earliest arrival over the contact plan, and routes again while packets
/// wait, so a new plan applies at once. A *leaf* is a party with one neighbour. It is on no other
/// party's way, so searches pass over it, and its silence changes no route. Bulk traffic leaves
/// that way for one that is over twice as wide and whose first link is open, when its backlog would
/// arrive sooner so. Replies do too, if that way is at most 4 s slower.
///
/// The backlog is what waits here, and what this custodian has sent that the way's narrowest link
/// has yet to carry. A queue that has not emptied is presumed to last as long again. Other parties'
/// queues are not known, and multicast packets keep to the quickest way. A neighbour whose report
/// is overdue is *silent*: routes avoid it, and it is probed until it answers. With no other route,
/// a short hop holds its packets and a long hop keeps sending. No reply or change is written for a
/// short hop meanwhile, so it gets them in one piece when it returns.
///
/// A short hop is probed at least every 15 s, and at once when it is heard. All silent neighbours
/// together get about 200 probes a second. A custodian whose ways onward are all silent hands
/// packets back. A silent neighbour may only have lost the plan. So on a short hop, while the
/// contact back is open, the probes *invite* an answer even if its own plan has no contact, and the
/// plan then follows at full rate. Behind an agent, they name the agent to answer through. A
/// neighbour that has answered and never reported is invited again only once it has restarted.
///
/// A silent neighbour may be alive, and be the destination. So the link to it counts as *failed*,
/// and is presumed to stay so for as long again, and at least a minute. Packets take a way round
/// once that arrives sooner than waiting would.
///
/// A party whose disk is nearly full names the flows that it refuses in its answers to probes.
/// Those go round it or wait, and it is probed until it takes them again. A relay with no room at
/// all answers no probe and reports only what it has kept, so it is silent.
///
/// News of failed links spreads for up to 16 hops, so later packets take the detour at once. False
/// news can divert packets to another planned route, but cannot stop them. A link with no way back
/// cannot be found silent, and a silence ends when the way back leaves the plan. When a source has
/// to send again over one, it counts the link as failed for four times as long as it has waited, if
/// the plan has another way.
///
/// Then it tries the link again. Each further failure doubles that time, up to six hours or twice
/// the time that the other way takes. A packet that has met 12 custodians takes no more detours on
/// its last hop, and after 20 it keeps to the plan's way.
///
/// # Through an agent
///
/// An `agent` is another implementation's bundle agent, and is never a custodian: bundles are
/// addressed to the custodian behind it, and live for 45 days. An agent stores all that it is
/// given, so the sender works out from the plan what it holds.
///
/// - No repair without loss: No copies, coding or spare repair, and each report goes once. A lost
///   bundle is sent again a round trip later.
/// - Repair in proportion: Once reports show three losses in the last few thousand packets,
///   requests and replies go twice, and bulk is coded for that loss, up to 20%. A silent neighbour
///   gets none.
/// - Nothing early: Bundles wait here until 10 s before the agent can pass them on. So a blackout
///   leaves the agent empty.
/// - The narrowest link sets the pace: Bulk keeps a second's worth in the agent's queue. Each
///   bundle counts as ION charges it: 32 bytes and a sixteenth more.
/// - A stock for a gap: In the last minutes before our own contact closes, the agent is given up to
///   16,384 packets (22 MB) for each neighbour.
/// - Urgent bundles are marked: All but deltas and copies carry ION's block 193, with the highest
///   class.
/// - A report is due after the queue: And none is overdue while reports on earlier packets keep
///   coming.
/// - A silent neighbour gets little: At most 1,024 packets, and then two with each probe. Probes
///   slow to one in five minutes. A new connection to the agent is no sign of life.
/// - Silence is blamed on the last link: So the agent still serves other neighbours, and detours
///   through them. The first link is blamed if that leaves a quicker detour, but is still used for
///   neighbours that are not silent. Its connection is kept if one of them has answered within ten
///   minutes.
/// - Ways take turns: If several agents, or an agent and a contact, lead to a silent neighbour,
///   each is tried for a round trip. Those probes are answered by every open way. The plan's way is
///   probed every one to ten minutes, and taken again once it works.
/// - Neighbours share the link to an agent: Requests and replies go first, and otherwise they take
///   turns by the bundle.
package interisland.dtn.link.routing;
