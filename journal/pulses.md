# Heartbeats outside the ordered stream

## The problem

An idle link carried 16 to 96 MB a day. A hop cannot read what it carries, so it repaired each heartbeat as it does an update.
[Copies](lone-messages.md) alone brought one feed at 5 s down to 3 MB. The target is 1 MB for both directions, at any delay.

A heartbeat's datagram and one report come to 300 bytes. Two feeds send 2,880 a day, so the target leaves room for one of each and nothing more.

## The rule

A heartbeat that brings only a later time is a *pulse*. It has no fragment number, so its loss holds up nothing. Nobody acknowledges it, no hop repairs it, and each hop reports it once.
A heartbeat with any news of zones, deeds or the timeline is a message as before, and so is a session's first. A partial replica's empty replies are pulses too.

| idle link, both directions, in the simulation | kB a day |
|---|---|
| two feeds, 10 ms to 5 s each way | 866 |
| 4 minutes | 869 |
| 22 minutes | 878 |
| a name held on demand and its zone list, 22 minutes | 762 |

These leave out IP and UDP headers, as the emulator does. With them, two feeds take 1.03 MB. By arithmetic, names held on demand beside two feeds add 0.33 MB.

## What acknowledged heartbeats did besides

| job | how it is done now |
|---|---|
| Order: a heartbeat vouches only for what came before it. | A pulse says how many fragments preceded it, and is read exactly there or not at all. |
| Showing an origin that it has gone back in time. | Pulses are numbered. One that is out of place is acknowledged, with the highest number that has come. |
| Giving [a new round trip](ages-without-clocks.md) for each age. | The reader sends an acknowledgement whenever the bound does not bear out the stated time, as after the origin was down. |
| Finding a dead link. | A pulse that is not reported goes again with copies. Only if that is unanswered too is the neighbour silent. |

## Options

| choice | weighed | chosen |
|---|---|---|
| where a heartbeat goes | In the stream but unrepaired. One loss would hold up every later change for a round trip. | Outside it. |
| one that comes before earlier messages are read | Drop it. But a relay delivers hours of traffic at once, and all pulses behind a change would go. | The last 16 wait. |
| hop reports | None, or riding on our own heartbeats. An idle link that died would then never be found, or only with a timer of its own. | One for each pulse. |
| an ordinary heartbeat every hour, as a backstop | About 300 kB a day at Mars, which the target has no room for. | None. A subscriber that hears nothing asks anyway. |

Only the chosen column was built. The others lost on reading or arithmetic.

## The wrong guess

At first the transport handed over late pulses too, and the feed passed over any that said it came after fewer messages than had been read. But an origin that has gone back in time says just that.
Four tests of rollbacks failed, in which the transport is a stand-in that detects nothing. Now only the transport drops a pulse, and the feed checks its trail with every one that it gets.

## What it costs

- A lost heartbeat ages a replica by a minute.
- An idle link that dies is found silent after two round trips, not one. Any other traffic finds it as before. A way that only loses pulses further on raises `island-silent` at the subscriber, and no `unacknowledged` at the origin.
- A hub sends each subscriber's pulse in a packet of its own, where several stream frames shared one. This was not measured.
- Only readers replace a pulse by the next. A relay cannot tell whose feed one belongs to, so it holds all that come while its contact is closed, as it did heartbeats.

## Replacing the last, and carrying the reports

The design above took 1.03 MB a day with IP headers, before any keepalive, and a relay held 960 pulses of each feed through a gap of 16 hours. Three changes followed, measured together.

- A pulse names a topic outside its seal: the number of its origin. A custodian holds one for each source, destination and topic. So a relay now learns which origins an island follows.
- It is released as it leaves, and never sent again.
- Its report rides on the next pulse that goes back, or else leaves at most every 65 s.

Two feeds now take 0.77 to 0.78 MB a day with headers at any delay, and 0.96 with [keepalives](real-rate.md#nat). A dead idle link is found up to two minutes later.

At first any answer cleared all doubt. But reports keep coming for a light time after a cut, which hid it for a further round trip. An answer now clears only the pulses that it can have seen.

## More than two feeds

Each feed's pulse has its own signature, so an idle link cost 0.39 MB a day for each. One island's pulses for another now share one turn a minute (`PulseTurns`).

| `IdleLinkTest`: a feed each way, names on demand, and | before, MB a day | after |
|---|---|---|
| nothing more | 1.23 | 0.91 |
| one feed passed on | 1.61 | 0.93 |
| three, on a long link with no keepalives | 2.18 | 0.77 |
| eight | 2.74 | 0.93 |

The price is age: with eight, a zone read over 20 minutes old, since the hub's own thinning sends them in bursts. So turns begin only as a link stays idle, and never for a bound under eight hours.
The hop thins, and not the writers, because it alone sees feeds and names together. It does not thin across pairs of islands: a reader cannot know who else uses a relay, and would take its origin for silent.
The first version thinned any two topics, which aged a one-way link that was already under 1 MB.
