# A confirmation was answered from the old copy of another zone

Scripts: `confirm_below_new_delegation_is_denied`, `confirm_in_merged_zone_is_denied`. Found by the independent check of the record of clients' requests, once in 232 confirmations. Version 0.3.0 has it too.

**How it showed.** Mars held `earth.` whole and was behind, and the backlog had a new delegation. A ticket with `confirm=true` for a name below it was answered `nxdomain` at serial 1, when Earth's reply had the address. The same happened when a zone that Mars held whole had been merged into its parent.

**Cause.** A reply waited only for its own zone, here the resolver's or the parent. `Resolution.decide` then took it to confirm a denial that was read from a different zone.

**Fix.** From format 4, `Misses.arrival` counts no verdict as a reply while another zone denies the name here. The ticket stays pending and asks again. Plain, early and late replies all pass through it, and the origin's version does not matter.

**Test.** `ConfirmationsTest` has the merged zone, by each kind of reply. Only the script has the delegation.

**Cost.** Such a name is requested again each round trip until the denying zone has caught up, and its ticket may enter the inbox up to a round trip after that. For a stopped zone this lasts until an operator acts. One request is outstanding at a time.

**A way not taken.** The origin could mark the delegating zone's verdict as an answer too, which needs no second request. That mends neither the merged zone nor an origin of 0.3.

**An independent check of the fix reports:** "Both scripts pass; confirmations under nested zones, of DS sets, and through aliases, DNAME and overrides were all answered, and those in a merged or hidden zone waited for the backlog, at about 60 requests a name in 18 s (a stopped zone was not tried). Two old gaps remain: refused_confirm_is_denied and confirmed_ds_of_new_zone_is_denied."
