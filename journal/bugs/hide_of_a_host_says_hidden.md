# `hide` said that hosts were hidden, and they were not

Script: `hide_of_a_host_says_hidden`. Found by an independent check of 0.5.0.

**How it showed.** `hide payroll.ship1.fleet.` printed only "Hidden from other islands", and headquarters then read that host.

**Cause.** A pattern chooses whole zones. The reply repeated the patterns, and never looked at where their names were.

**Fix.** The replies of `hide`, `publish` and `resume` name each zone that is not hidden and has names under a pattern (`Exposure`). That includes records left in a parent zone, and a resolver's zone under a pattern with `*`. The hosts themselves are still published.

**Test.** `OrderReachIT.hideNamesEachZoneThatStillGivesOutAPatternsNames`.

**Cost.** A parent's delegation of a hidden zone is reported too.

**Rejected.** Refusing the order. The way to make hosts private is to hide their future zone first and then split it off, and a refusal would force the other order, which leaks.

## What an independent check then tried

An independent check hid a host, an empty name above a host, a wildcard over hosts, a host of a local zone and whole zones. `hide`, `publish` and `resume` gave `NOT hidden` for just the first three. A host that is answered by a wildcard record gets no such line, nor does a published zone below a hidden one, and another island read both.
