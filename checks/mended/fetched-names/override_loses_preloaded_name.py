"""Input: Mars has preloaded www.earth., and overrides it for a while. Meanwhile Earth replaces earth. by `zone remove` and `zone add`.
The override is removed with the link up, which stays up for 75 more round trips. Then the outage begins.
Fault: The preloaded name is forgotten, with no alarm, and misses for the whole outage.
Right: It is asked for again, as it now is without the override.
Promises: T6, X8; docs/reference/misses.md: such a name "is remembered until it is dropped or has been unused for 45 days".
Cause: Keeper.isMet looks the name up through the overrides, so the wish ends though no zone holds the name. Keeper.stepFor(Need) does the same.
With --control there is no override.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

NAME = "www.earth."
zone = write_zone(D, "earth.", "www A 10.0.0.1")
both = Lab(
    {
        "earth": island("earth.", [zone], nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    [contact("earth", "mars", 0.1, 0, 1000), contact("earth", "mars", 0.1, 15 * lab.DAY)],
)
(D / "names.txt").write_text(NAME + "\n")
assert wait(lambda: both.order("mars", "preload", "names.txt"), 60), "the preload never ended"
if not CONTROL:
    both.order("mars", "override", "set", NAME, "A 10.9.9.9")
both.order("earth", "zone", "remove", "earth.")
time.sleep(2)
both.order("earth", "zone", "add", zone)
time.sleep(5)
if not CONTROL:
    both.order("mars", "override", "remove", NAME)
time.sleep(15)
both.do("skip", "--to", 2000)
time.sleep(1)
reply = both.query("mars", NAME)
verdict(
    values(reply) == ["10.0.0.1"],
    f"in the outage the preloaded name gives {values(reply) or errors(reply)}; alarms: {both.alarms('mars')}",
)
