"""Input: Mars holds earth. whole, with *.apps.earth., on a link of 64 kbit/s. A backlog is draining when Earth hides hr.earth., which has
nothing to do with that wildcard. Nothing is merged. The link then fails.
Fault: Every name under the wildcard gets a ticket at Mars for the whole outage.
Right: They are answered from the replica, as at 0.5.0 (--old).
Promises: B1, B19. The fixes of kept_copy_denies_names_merged_by_hide and merged_names_get_parents_wildcard cause it together. The journal admits the cost.
Cause: Seaming notes an apex seam for every hide, even if the zone above has no name at or below the cut, and UnknownCuts.isGuess doubts all wildcards behind it.
With --control, nothing is hidden.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

NAME = "wiki.apps.earth."
federation(
    {
        "earth": ({"earth.": "*.apps A 192.0.2.99", "hr.earth.": ""}, ""),
        "mars": ({"mars.": ""}, "--replicate earth."),
    },
    [("earth", "mars", 64000)],
)
assert wait(lambda: attempt("mars", "zone export earth.")[0] == 0), "Mars did not fill"
assert look("mars", NAME).values
for batch in range(60):
    last = update(
        "earth",
        "earth.",
        *(f'h{batch}-{each}.earth. 300 IN TXT "{os.urandom(60).hex()}"' for each in range(100)),
    )
if not CONTROL:
    do("earth", "hide hr.earth.")
time.sleep(15)
cut("mars")
seen = settled("mars", NAME, seconds=15)
assert serial(IPS["mars"], "earth.") < last, "Mars is not behind"
verdict(
    seen.values == ["192.0.2.99"],
    f"in the outage {NAME} gets: {seen}; typo.earth. gets: {look('mars', 'typo.earth.')}",
)
