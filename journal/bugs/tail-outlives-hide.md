# An old origin sent the updates of a zone that its new island had hidden

Found by the independent check of the mend for moves, which had brought it.

**How it showed.** A zone moved and was then hidden. A subscriber that came back was still sent its last updates by the old origin.

**Cause.** `Partings.mayLeave` knew only the old origin's own patterns.

**Fix.** The old origin follows the new holder's list while it has a tail. A zone that the list lacks gets no tail. Under the mark of a closed suffix the tail waits.

**Test.** `PartingTest.norDoesOneThatItsNewIslandHides` and `aTailWaitsWhileItsNewIslandsSuffixIsClosed`.

**Cost.** A subscriber that is behind keeps its withheld replica until the suffix is opened.

Waiting under every mark was rejected. The mark of an awaited zone would stall each ordinary move's subscribers, and a new holder that is itself behind would wait for its own list. So the tail still goes until the old origin has the receipt, or hears of the `hide`.

## What an independent check then tried

An independent check hid a moved zone during a subscriber's blackout, and found no trace of its private name in the subscriber's files. When the suffix then moved on to an island that was out of reach, the old origin sent the tail after all: see `second_move_lets_hidden_tail_out`.
