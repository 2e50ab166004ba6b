# A leader that could not send to one neighbour kept the lead

Left over from [another site's outage](other_sites_outage_stalls_site_behind_nat.md), with no script.

**How it showed.** Nothing reached that neighbour for as long as a site behind a NAT answered the leader.

**Cause.** The leader could not tell its own fault from the neighbour's, except by passing the lead.

**Fix.** A follower that hears a silent neighbour sends it a probe of a size that nobody else probes. Version 0.5 answers those too. If that is answered and the leader's next probe is not, the lead moves (`OwnFault`).

**Tests.** `OneMachineTest.norDoesOneThatAnswersALeaderThatCannotSendToAnother`, at 0.3 s and 22 minutes, fails without the fix. `theEndOfAnotherSitesOutageMovesNoLeadEither` guards the other side.

**Cost.** At most 160 bytes a minute from each follower, while the neighbour is silent.

**Still open.** Only the leader counts a cap, so followers send nothing on a capped link.

## What an independent check then tried

An independent check cut the leader of three gateways off from one neighbour, while an unlisted site still answered. Both ran 0.5.0. The lead moved, and the update arrived after 101 s.
