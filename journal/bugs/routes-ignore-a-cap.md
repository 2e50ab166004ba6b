# Changes waited under a cap beside an open way

Part of known bug KO13, with no script. Found by the check of the caps.

**How it showed.** A change took days over a capped link, though a slower link had no cap.

**Cause.** Routes went by the plan alone.

**Fix.** A queue that a cap holds back takes the quickest open way with no cap, if that delivers before the cap eases (`Backlog.way`). That includes [a cap of which a relay has told](relays-cap-keeps-nothing-for-misses.md).

**Tests.** `CappedLinkTest.changesThatACapHoldsBackTakeASlowerWayThatHasNone` and `soDoThoseThatARelaysCapHoldsBack`. Both fail without the fix.

**Cost.** What a capped relay already holds may arrive twice.

**Still open.** `expected-at-ignores-a-cap`: the cap that holds a reply back is counted at the other end. Multicast packets and the changes of held names do not go round a cap.

## What an independent check then tried

An independent check filled an upgraded relay's cap, beside a slower way through a relay at 0.5.0. The changes waited while their source ran 0.5.0, and arrived 28 s after its upgrade. Later ones took under a second.
