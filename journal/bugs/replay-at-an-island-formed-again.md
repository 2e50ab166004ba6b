# An island that was formed again read a replay

Known bug KS3, with no script. It was left over from [the same fault after a restore](replay_after_restore_publishes_hidden_zone.md).

**How it showed.** An island was wrongly formed again with `--new`, and given a neighbour's first datagrams once more. It read them.

**Cause.** Those messages name no epoch of the receiver's, and only an island that knew of an earlier life refused them.

**Fix.** A stream frame has its sender's epoch, and for subscriptions and requests the time of writing. If the later of those is before the receiver's own epoch, the frame is older than the island.
The island then treats that sender as a restored one would: it reads only what names its epoch. No message changes.
At first all of that sender's unnamed frames were refused, the newer too.

| other options | |
|---|---|
| refuse such frames everywhere | It needs no clock, but puts a round trip before every first miss between two islands. |
| refuse them after `form --new` | The gateways of one island may be formed with and without that option, and must start from equal states. |

**Test.** `ReplayTest.norDoesOneThatIsFormedAgainAsIfItWereNew`, which was expected to fail. It now also checks that the real neighbour is read afterwards.

**Cost.** An island that writes to another before that one is formed needs one more round trip for its first contact. [Its later tickets do not](first_ticket_of_older_island_is_late.md).

**What remained.** If the island is also formed under a clock that is set back to before the messages were written, it still read them.
Nothing on its disk or in the frames then differs from its first life.
A sender's fast clock does the same, if it dated the messages later than the moment at which the island is formed again. That is from reading, and has no test of its own.

## The odd epoch

The second option in the table was dropped because members must begin alike, and only the first may be given `--new`. But every member is given the first one's epoch. So `form --new` now chooses an odd epoch, and any other founding an even one. An island that is founded in an odd epoch refuses such frames, as a restored one does, whatever the clocks say.

Only the founding reads that bit, and stores the result. Reading it in the streams would have needed no row, but half of all existing epochs are odd, and those islands would have begun to pay a round trip.
The cost is a round trip at the first contact with an island that was formed with `--new`, as one in a container is. A plain `form` from a copy of the site's folder still equals a first founding, and is [a limit](../../docs/reference/limits.md).

`ReplayTest.norDoesItIfItsClockWasSetBackPastItsFirstLife` was expected to fail, and passes.

## What an independent check then tried

An independent check formed an island after its neighbour, of this version or of 0.5.0, had subscribed, and the feeds began. Sites joined and missed both ways within a second, also at 0.5.0 and with clocks ten minutes fast or slow. On a delayed link the first contact took one more round trip, as stated, but tickets still gave the earlier time (`first_ticket_of_older_island_is_late`). It did not try a replay.

## Treating every founding as `--new` (M10)

This was tried, by making the call in `Genesis` unconditional. `ReplayTest.norDoesItAfterAPlainFormUnderSuchAClock` then passed, as did the rest of that class. No other tests were run with it.

It was not kept. Every new island would pay a round trip before its first subscription or miss is read, up to 44 minutes or a day's wait for a contact. The fault needs a forgotten `--new`, a wrong clock and someone who has recorded bundles, all at once. So it is a choice, and not something that no gateway could prevent.
