"""Input: A restored headquarters waits under `awaits-joins`. After `resume hq.` that zone answers. The operator then gives `resume depot.`,
as step 3 of the runbook says for what was left out.
Fault: The reply says "the zones answer here", but hq. stops answering and taking updates, and `resume --all` does not bring it back.
Right: A zone that was resumed stays so, as at any other island. The manual does say that the later order replaces the saved one.
Promises: A6, B15. Before ea48c528 the replaced order had served nothing.
Cause: OwnSuffixes.apply sets every name of awaiting() anew, which includes those that are served.
With --control, the second order names both.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

federation({"hq": ({"hq.": "www A 10.1.1.1", "depot.": ""}, "--suffix hq.,depot.")})
add_site("ship", more="--suffix ship.hq.")
do("hq", "backup hq.backup")
cut("hq")
restore("hq", "hq.backup")
do("hq", "resume hq.")
before = look("hq", "www.hq.")
assert before.values, before
print(do("hq", "resume depot." + " hq." * CONTROL), do("hq", "resume --all"))
after = settled("hq", "www.hq.", seconds=5)
verdict(after.values, f"after the first order: {before}; after the second: {after}")
