# Following the manual made every Internet name NXDOMAIN

Script: `init_root_suffix_blocks_resolver`.

**How it showed.** A new island took `.` from `init --suffix`. `resolver add .` then failed with 409, and every outside name was denied with authority.

**Cause.** `init` wrote a first zone for each suffix, the root included.

**Fix.** It writes none for the root. Until `resolver add`, outside names are refused and not denied. An island with that suffix alone starts with no zones.

**Way not taken.** `resolver add` could replace a zone that is nearly empty. It would have to guess which zones matter, and the names would be denied until the order came.

**Test.** `CheckTest.theRootIsLeftFreeForAResolver`. Without the fix there is a `zones/root.zone`.

**Cost.** Whoever serves a root zone of their own gives it with `--zone`.
