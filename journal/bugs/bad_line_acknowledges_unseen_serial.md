# A batch with a bad line stated a serial that lookups did not show yet

Script: `bad_line_acknowledges_unseen_serial`. Found by the record that was judged against every promise.

**How it showed.** Under kills in turn, a client posted a good line and a bad one. The 400 counted the good line and gave its serial,
and the next lookup at another gateway had an older serial and NXDOMAIN.

**Cause.** `Updater.shown` waited for the read fence, but dropped its failure if the batch had a refusal of its own.
The simulation had two blind spots that matched: its clients sent no bad line, and it took a reply's serial for a promise only if the reply had no refusal.

**Fix.** When the fence fails, the reply is a 503 that neither counts the batch nor gives its serials, with a bad line or without.
Before, the 503 of a good batch gave both, beside a warning in its text.

The other replies that state a serial were then read through.

| reply | finding |
|---|---|
| lookups, tickets, inboxes, transfers, NOTIFY, the zones of the status and metrics, export, history | from a fenced view |
| the result of an order | waited for the fence |
| an order's refusal | did not wait, though it tells of the state; now it does |
| the lists of primaries and resolvers, the loss of an adoption, a trace, the first serial of `zone add` | read after a log barrier alone, which is ahead of the fence; `Orders.read` now waits for the fence too |
| the status's `feeds`, and the text of alarms | left unfenced, since they must work when the fence does not. The feeds give sequences and no serials; the alarm for a primary that has gone back quotes the serial held |

**Tests.** `UpdaterTest.whatLookupsMayNotShowIsNeitherCountedNorGivenASerial` counted 2 where 0 is right, and both tests of `OrdersTest` got a
reply with the fence down. About a third of the simulation's batches now go on with a bad transaction and one that must never apply, and every counted serial is a promise.
With the old `Updater`, seed 10 of the first 40 broke P3.

**Cost.** After a failure of the fence, `applied` can be short by a whole batch of about 10,000 edits. An operator's reading takes one more round of the fence, and is refused while that is down.

## What the independent checks tried

The independent check sent 478 batches with a bad line to three gateways through 10 kills and 4 pauses, and asked every gateway after each reply. No lookup had an older serial than a reply had stated. With the fence down, the original script's 200 replies were all 503.
