# Inbox calls whose client had gone kept their places

Script: `abandoned_inbox_polls_keep_their_places` (K88). Found when the list of known bugs was tried.

**How it showed.** A client hung up on 64 long polls. Its next poll got 429 for up to 300 s.

**Cause.** Nothing told a wait that its client had gone. Jetty does not even read an HTTP/1.1 connection while its call is served.

**Fix.** A waiting call looks for its client once a second (`Presence`). In HTTP/2 it asks the stream. In HTTP/1.1 it reads up to 256 bytes ahead, since TLS sends an alert before it closes; Jetty is given those bytes later.
The wait on the state loop goes in steps of a second, and ends when it is no longer wanted. One timer for the whole wait would have outlived each abandoned call by 300 s, with nothing to bound their number.

**Rejected.** A loop of short polls would pass the fence each time, and could lose its place between two of them. Ending a requester's oldest call would leave the node's places and memory taken.

**Tests.** `TicketsTest.longPollsThatNobodyWaitsForGiveUpTheirPlaces`, `FloodTest.aWaitLearnsThat…` for both protocols, and `PresenceTest.aRequestThatWasReadAheadIsServed`.

**Cost.** A read and a timer a second for each waiting call. A client that closes only its sending side gets an empty list early. A client whose machine vanishes without a word still keeps its place until the wait ends.

**An independent check reports:** "I hung up on 64 polls over TLS in HTTP/1.1 and again in HTTP/2, after which 60 of 60 new polls got 200 each time, and 999 connections (399 plain, 600 TLS) that pipelined two more requests during a wait got all three replies."
