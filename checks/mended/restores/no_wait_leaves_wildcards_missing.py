"""Input: Headquarters has a wildcard and a DNAME in its own zone, and one site. It is restored while that site is out of reach.
`party list` lacks no site, so the operator gives `resume --all --no-wait`, as the runbook says.
Fault: Every name under the wildcard or the DNAME misses for as long as the site is away. Only `site remove` ends that. 0.5.0 answers them.
Right: On the operator's word, the island's own names resolve with no link.
Promises: B15, A6. ea48c528 caused it; its journal states the cost.
Cause: UnknownCuts.isGuess doubts them under UNCHARTED, which Claims keeps while awaitsJoins, whatever the operator said.
With --control, the site is in reach.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

NAMES = ["www.hq.", "shop.apps.hq.", "www.old.hq."]
federation({"hq": ({"hq.": "www A 10.1.1.1\n*.apps A 10.1.1.2\nold DNAME hq."}, "")})
add_site("ship", more="--suffix ship.hq.")
assert all(settled("hq", name).values for name in NAMES)
do("hq", "backup hq.backup")
if not CONTROL:
    cut("hq")
restore("hq", "hq.backup")
print(do("hq", "resume --all --no-wait"))
right = wait(lambda: all(look("hq", name).kind == "NOERROR" for name in NAMES), 20)
verdict(right, {name: look("hq", name) for name in NAMES})
