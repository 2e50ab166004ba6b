# Following a primary

## What goes in the log

A followed zone's age runs from its primary's last confirmation, and every node must agree on it. The plain design
logs each SOA check. With 40,000 zones and a REFRESH of a minute, that is 667 entries a second from an idle island.

| option | verdict |
|---|---|
| an entry for each check | not built, for that reason |
| log a confirmation only when the last is a set share of the bound old | not built. It is cheaper on the link too, but the age shown would not be the true one |
| timers in the leader's memory, and confirmations gathered for a second or up to 500 | built |

The price is that a new leader checks every zone at once, eight at a time for each primary, and that a confirmation
can be lost with its leader, which only overstates an age.

Measured with Knot 3.2 on loopback, three gateways at Earth and one at Tharsis, and TSIG on everything. The machine
had 32 processors and a load of 70 to 85 from other work, so the times are upper bounds. Each is one run.

| case | result |
|---|---|
| 3,000 zones with a REFRESH of 10 s, so 300 checks a second | 75 log entries in 75 s. The oldest zone at Earth was 10 s old in each of 8 samples |
| a catalog of 40,000 small zones, from nothing | all held at both islands within 129 s, in 19,900 log entries |
| the first AXFR of the 2-million-name zone, until it was committed | 32 s |

While the catalog was filling, the zones that had come first were not refreshed: first copies and NOTIFYs go before
timers. Tharsis saw ages of up to 65 s for the 3,000 zones, since confirmations cross with the heartbeat.

Troubles are logged too, though only when they change. Otherwise only the leader would show the alarm, and an operator
who asks another node would see nothing wrong.

Heartbeats used to look at every followed zone, in case it had been confirmed. Adding a zone also makes a heartbeat,
so filling a catalog would have been quadratic. That was found by reading, and not timed. A confirmation now reports itself.

## One way to recover

IXFR can fail in many ways: not implemented, a hole, a deletion of a record that we lack, a TTL that we levelled.
Mending each would need a guess at what the primary meant. Instead any failure leads to AXFR, and the difference from
what is held becomes one exact delta. Subscribers never pay for a full copy, and only the serials in between are lost.

A serial that goes back is never taken, not even after EXPIRE, because clients have seen the newer one.

## Who sends NOTIFY

A secondary heeds only the addresses that it transfers from, and cannot know which node leads. So every node sends,
and a secondary that follows one node refuses two of three. That costs two datagrams, and needs no hand-over at an election.

## What real servers showed

Both failures of the first run against BIND, Knot and NSD looked like ours, and were NSD 4.6's.

- It called our IXFR from serial 4294967294 to 1 a bad transfer. Its source compares the serials inside an IXFR as plain
  numbers. Sending the whole zone at a wrap would suit it, but would lose those serials for every other client, so we do not.
- An HTTPS record's signature failed wherever NSD was in the chain, and held from BIND through both islands to Knot.
  The target had come out in lower case.

## Faults that other servers have had

Each of these has been a fault in some DNS server, and has a test here.

| | fault | test |
|---|---|---|
| 1 | a serial past the wrap is taken for older | `FollowingTest.aSerialPastTheWrapIsNewer` |
| 2 | serial zero is taken for none | `FollowingTest.zeroIsAnOrdinarySerialAcrossARestart` |
| 3, 4 | an IXFR's last additions are lost, or replace their set | `FollowingTest.theLastAdditionsAreKeptAndJoinTheirSet` |
| 5 | a whole-zone reply doubles the SOA | `FollowingTest.aWholeZoneInReplyToIxfrBecomesOneDeltaWithOneSoa` |
| 6 | a transfer mixes versions | `FollowingTest.aTransferThatClosesAtAnotherSerialIsDiscarded`, `TransfersTest.aChangeDuringATransferIsNotMixedIn` |
| 7 | an incomplete zone is installed | `FollowingTest.aLoneNewerSoaAndThenSilenceChangesNothingAndIsRetried` |
| 8 | history has a hole | `FollowingTest.aHoleOrADeltaThatDoesNotFitTurnsToAxfr`, `TransfersTest.aHoleInHistoryGivesTheWholeZoneWithItsSoaOnlyAtTheEnds` |
| 9 | the journal and the zone file disagree | `ReplacedZoneFileIT` |
| 10, 16 | messages are cut by count; TSIG fails on long transfers | `TransfersTest.aLongTransferIsCutBySizeAndEveryMessageVerifies`, `StockServersIT` |
| 11 | a quiet zone expires | `FollowingTest.aQuietZoneStaysFreshPastItsExpiryAndAgesOnceItsPrimaryIsSilent` |
| 12 | a wildcard reaches too far | `ResponderTest.aWildcardStopsAtTheClosestEncloser` |
| 13 | an included file's origin leaks | `ZoneFilesTest.anIncludedFileKeepsItsOriginToItself` |
| 14 | a TXT record over several lines is split | `ZoneFilesTest.readsWhatPeopleWrite` |
| 15 | an update puts a CNAME beside data | `TransfersTest.anUpdateNeverGivesSecondariesACnameBesideData` |
