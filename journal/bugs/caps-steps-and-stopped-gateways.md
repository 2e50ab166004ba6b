# Caps, steps of the clock and stopped gateways

These finds came from seeds and trials, and had no test of their own.

## Caps that are never lifted

Seeds 930167, 930543, 930593 and 930367 did not converge after 20 quiet days. They were traced on `34a8c418`. The guess was a stream that a cap stalls for good, and it was wrong.

**Cause.** The last phase of a seed finishes the stories and updates every zone. That spends a new day's cap, and the phase ends within six hours.
On the last quiet day, the fullest link had used 18, 61, 31 and 3% of its cap, and no gateway had `stream-gap` or `link-capped`.

With days passing in that phase too, the first three converge after four, six and one more. Seed 930367 converges after two, given five calm hours. With a skip after every hour instead, it had not converged when the simulation filled its 2 GB of heap with the rows of its stores. That growth was not traced.

**Test.** `CappedLinkTest.aLossWhoseRepairTheCapHoldsBackIsMadeGoodOnTheNextDays` reaches both alarms, gets a miss answered, and sees them clear.

## A replica that stayed behind

In seed 881083, on `dac4029d`, the clocks skip an hour after every five minutes.

**Cause.** `Bypass.isDeaf` counts a skipped hour as the hub's silence, if a message was under way. Ceres left its hub, heard it and went back, again and again. Its round trip was about as long as the time between two skips, so no session got far.
With four more hours of patience in that phase, the seed ends 12 s after the last update, in place of 130 s. The limit is 100.

**Fix.** The decision may depend only on replicated state and the time, and the first guess was that the steps must be in that state. They need not. Halfway through the wait the leader logs a note, and the other half counts from it. A step, a suspension or the island's own outage then only brings the note forward. Timing the wait by elapsed time would have covered the step alone.
The choice of a source for misses had the same fault, from a step of a minute on. That is the leader's alone, so it counts from its last start or step. `SilentHubTest` has both.

## A stopped gateway

**Cause.** In seed 880755, a full disk had stopped a lone gateway and then had room again. It tries its disk only every two seconds. Meanwhile it no longer counted as full, so a miss waited for the log.

**Fix.** A stopped gateway refuses such a miss after 25 ms, as a full one does. The test is `KnownBugsTest.soDoesOneThatHasRoomAgainAndHasYetToStart`.

**The seed still fails** on `dac4029d` with this fix, though the refusal comes in 25 ms. `Hosts.askLocal` takes no refusal for a reply. While `resume` is awaited an own name is a miss, and a stopped gateway can save no ticket. The check [was changed later](../twenty-thousand-seeds.md#one-check-was-changed).

## A false `cannot-send`

**Cause.** The link heard of a new site at once, but its socket got the site's address only at the next poll. If the site was removed before another packet left, nothing cleared the alarm.

**Fix.** The socket asks for the addresses before it says that it has none. An alarm also clears when its party's addresses change or go. `UdpConvergenceLayerTest` has a test of each.

## Others that now have a test

| bug | cause | test in |
|---|---|---|
| `requests-starve-a-thin-site` | `HopSender.nextPriority` makes replies leave every second packet to changes, but not requests. Four sites that each ask for a name a second are enough at 2.4 kbit/s. | `ThinSiteTest` |
| `uncovered-replica-repeats-a-serial` | `SerialGuard.mustBar` lets an equal serial pass, also if a local zone showed it. | `LocalZoneTest` |
| `relays-cap-keeps-nothing-for-misses` | Only the origin can keep a held name's changes back, and it knows only its own links' spending. The miss waited two days. | `CappedLinkTest` |
| `expected-at-ignores-a-cap`, `routes-ignore-a-cap` | Both go by the plan alone, which does not say what has been spent. | `CappedLinkTest` |
| `recorded-bundle-takes-a-session` | The oldest open session carries the data, so a caller with an old bundle comes first once the listed address is dialled again. | `TcpConvergenceLayerTest` |
