# How a hub forwards a feed that it cannot be trusted with

**Problem.** Each link must carry a feed once, so hubs serve it onward. A hub must not be able to alter
it or make it look fresh, and a hash per zone or per serial on the link would outweigh small edits.
The options below were weighed by argument; only the last of each set was built.

## Transactions

- *Store and forward the origin's letters.* Subscribers want different zones, and after a change of
  upstream they stand between two letters' boundaries.
- *Encode again from history, and end on a signed head.* The hub keeps each seal it checked, and a mark
  for each head in it. It can start anywhere, join many small letters into one, and prove a subset with
  sibling hashes. The price: one zone that fails spoils its whole seal, and the session starts again.

## Freshness

- *Sign only the time.* A hub could pass heartbeats and withhold one zone's transactions.
- *A Merkle proof of the subscriber's heads in each heartbeat.* It costs hashes for idle zones.
- *Every follower holds the whole list, with sequences, and recomputes its root.* A heartbeat carries only
  the changed rows, any number merge into one, and leaving a row out breaks the signature. Ten idle
  minutes with 4,500 zones take under 1,200 bytes of letters (`DeliveryTest`). The price: a few bytes for
  each changed zone that the follower does not hold.

## Full copies

- *Always from the origin.* The trunk link would carry one copy for each island behind it.
- *The hub encodes its own.* The head's digest is additive and can be forged, so nothing would prove it.
- *The origin seals the parts, and hubs keep them.* A kept copy holds back history, so it goes once that
  is 20 times its size; a hub with none asks upstream. The origin stores its copy the same way, so it
  encodes once for all neighbours and a new leader resumes at the same part.

## What the first version got wrong

Commit 0301698 closed the old session at once when the plan changed the upstream, and took whatever the
new one sent. A new hub has no history from before its own copy, so it sent a copy, and the subscriber
skipped serials. It would also have retried for ever with a hub whose kept seals were made with a key
since withdrawn. Both were found by reading, not by a test. One rule now covers both: the old upstream
keeps the history until the subscriber is current, and a subscriber that a hub cannot serve goes to the
origin for an hour. `ChaosTest` fails on any copy that nobody ordered, and passed 500 seeds.

That version also fitted a session's positions into one letter by dropping those past 65,536 zones, which
would have been copied again. They now take as many letters as they need.

## Two lanes

A copy goes at lower priority than transactions, so the transactions that follow it can overtake it.
Waiting for the copy's acknowledgement costs a round trip. Instead each letter says how many letters of the
other lane it needs, and the receiver parks it until then. The sender holds a zone back while its bulk is
still queued, so that the parked letter does not keep other zones waiting.
