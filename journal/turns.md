# Whose request goes first

With one first-in, first-out queue, a host's single miss behind another's 19,618 on a 128 kbit/s link was promised 4 s and took 95.

## At the island that asks

| Option | Verdict |
|---|---|
| A queue for each requester, served in a ring | A stored row for each requester, written at every miss, and the origin would need the same. |
| Fair queueing by virtual finish time | The same row, and a sorted table whose head is all tombstones. |
| A level from the logarithm of the requester's pending count | Chosen. Tickets count that already, 32 plain queues serve it, and one byte tells the origin. |

It is fair to within a factor of two. Dividing by the number of waiters gives "most awaited first" with the same queues. A name that has been requested is never moved up, since that would be a second request (P7).

## At the relay

Order at the source is not enough: streams are ordered, and a relay with a fast link in and a slow one out holds the whole backlog.

| Option | Verdict |
|---|---|
| A window, so that little lies at the relay | With contacts that do not overlap it would carry one window a day. |
| A fast lane for quiet hosts' replies | Such a reply is of a serial that the replica has not reached, as the seals before it are in the queue. |
| A slow lane for heavy hosts' first verdicts | Chosen. Seals and changes stay in order on the fast one. |

A late verdict is safe because its subscription began when it was written. If the name has changed since, the fast lane has brought it, and the late one is skipped. If the fast lane has
dropped it, the echoed request time shows that. The simulation found the one fault: a first contact's requests are in format 1 and carry no time, so their late verdicts were all refused and asked for again.

Not solved: aliases and outside names are answered on the fast lane, so a flood of those can still queue at a relay. Late verdicts for a zone that is being swept all the time get in only one message a seal.

## The promise

Each level counts the names that have entered and left, so a name's place needs no search. The queue's bytes then flow through the plan's hops as through a pipe. Timing each hop for the whole queue, as routing does,
would have doubled the wait on two equal links.

## Figures

`bench/turns` has one host flood a closed link through a relay, and opens it. Other hosts then ask every 2 s; 100 of the flood's tickets are timed too. One run each. The last four shared their processors with other work.

| names queued | narrow link, light time | other hosts' longest wait (target) | promises within 10%: others' | the flood's | forecast |
|---|---|---|---|---|---|
| 100,101 | Earth's, 2 Mbit/s, 5 s | 10.8 s (16.0) | 13 of 13 | 98 | first |
| 100,101 | Tharsis's, 2 Mbit/s, 5 s | 10.8 s (16.0) | 13 of 13 | 100 | first |
| 1,795,322 | Tharsis's, 2 Mbit/s, 10 s | 20.9 s (27.0) | 128 of 128 | **1**; the median was 29% late | first |
| 20,101 | Earth's, 128 kbit/s, 2 s | 6.7 s (9.4) | **20 of 28** | **1**; 16% late | first |
| 20,101 | Tharsis's, 128 kbit/s, 2 s, 1% loss | 6.8 s (9.4) | **20 of 26** | **5**; 14% late | first |
| 60,101 | Earth's, 500 kbit/s, 20 s | 42.9 s (49.0) | 37 of 37 | 100 | present |
| 15,101 | Tharsis's, 64 kbit/s, 5 s, 2% loss | 15.0 s (16.0) | **36 of 45** | **77**; 7% late | present |

The first forecast took a link's overhead for 25%, and forgot that a letter is read only once it is whole. The present one, with 40%, was fitted to the 128 kbit/s runs and then tried on the last two. The largest run was not repeated,
and that change explains under half of its error; we did not find the rest. Promises are rounded up to a second, which alone is over 10% of a 4 s wait. Measuring the rate at which replies come, in place of a constant, is the next thing to try.

## Junk at a way out

One host's 105,000 reverse lookups filled the limit of 100,000 for 45 days. Least recently used would not do, since the origin hears nothing of uses on other islands, and sending addresses would tell Earth who asks for what.
A request carries the bit length of its requester's ticket count, and the heaviest name gives way. With 150,000 such lookups at 4,000 a second, another host's names took 2.4 to 3.3 s on a 1 s link, and once 9.2 s; every ticket had
ended 38 s after the flood. Ten of its eleven names stayed. The other was asked for before first contact, with no weight.

Evicting inside the command that writes a reply was the first plan. That command reads an older snapshot, and could have sent a dropped name that nothing would ever correct. So the zone may pass its limit for a moment, and a command of its own trims it.
