# An alias that moves during a sweep comes without its target

Script: `alias_moved_in_busy_zone_misses`. Found by the independent check of the core.

**How it shows.** A zone changes faster than its link carries. A held alias is pointed elsewhere meanwhile, and misses in the next outage. Version 0.3.0 has it too.

**Cause.** The sweep stored the alias's hash as sent. The later look found no change, and only a change subscribed to the target. A reply of over 256 KiB left targets out in the same way.

**Fix.** From format 4, both queue a subscription to the target. Targets in the swept zone join its seal, within the room that `Latecomers` has.

**Test.** `SweepTest.anAliasThatMovesDuringASweepBringsItsChain`. Its first version passed without the fix, because it fetched the aliases with tickets, whose targets the island asks for by itself. The large reply has no test of its own.

**Cost.** A sweep takes a further step for each link of a new chain.

**An independent check of the fix reports:** "The script passes. With chains, a DNAME and targets in other zones, 0 of 20 aliases missed at a 0.3.0 replica, and 0 of 20 with the origin restarted midway."
