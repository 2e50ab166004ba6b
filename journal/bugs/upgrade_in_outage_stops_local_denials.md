# An upgrade in an outage stops a local zone's denials

Script: `checks/known/upgrade_in_outage_stops_local_denials.py`. **Open.** Found by the independent check of [the rule for cuts](../cuts.md). It has no id in `KNOWN-BUGS.md`. That rule caused it.

**How it shows.** A site of 0.5.0 has a local zone over sites that it knows, and is upgraded while its link is down. That zone's absent names get tickets until the link is back. Its other names answer.

**Cause.** `UnknownCuts.mayHide` needs the area's wildcard among the answered names, and 0.5.0 never asked for it. The rule stays, since a false denial is worse than a miss.

**To try.** Read a confirmed watch of 0.5.0 as that answer.
