# What came of the leads about links

These came from reading version 0.5.0. "Read" means that no test was run.

| lead | outcome |
|---|---|
| Fragments are joined with no digest | Real, and [mended](bugs/joined-message-is-read.md). |
| A reader that throws keeps its earlier writes | Read, and not changed. Every gateway keeps the same writes, and the readers of feeds and replies then start afresh. The one known source of such a message was the joined one. |
| A discarded request is never repeated | Read, and not changed. A request is parsed before anything is written, and the same bytes would fail again. A joined one now restarts the streams, which repeats it. |
| A replay at an island that was formed in the past | Not mended. Its disk, its clock and the frames equal those of its first life, so only a round trip before every first contact could tell them apart. |
| A lowered rate is never forgotten | [Mended earlier](bugs/short_fade_slows_long_hop.md). |
| A late report is ignored | Real, and [mended](bugs/late-report-frees-nothing.md). |
| A one-way link ignores copies | Real, and [mended](bugs/one-way-link-ignores-copies.md). |
| A one-way link never finds a smaller size | Real, and open: `one-way-link-keeps-its-size`. Lowering the size at each resend was rejected, since any outage would leave it lowered, and no probe can raise it. |
| Data stays on a follower's TCPCL session | Not tried. |
| `site add` forgets learnt addresses | [Mended earlier](bugs/replay_takes_learnt_address.md). |
| Silences move data to dead listed addresses | Not tried. |
| Three changes of leader evict the present sessions | Not tried. |
| Eight fragments may pass a cap's largest frame | Not tried. |
| Copies go ahead of all new packets | Not tried. |
| Every gateway dials an agent under one node ID | [Mended earlier](bugs/restart_behind_agent_stops_feed.md) where the agent picks a follower. HDTN's loss of the way back was not tried. |
| One silent neighbour closes a shared STCP connection | Real, and [mended](bugs/dead_island_breaks_shared_stcp_connection.md). |
| An agent that dials in, one bundle under three keys, a bond with AF_XDP, weak certificates, one STCP address | Not tried. |
