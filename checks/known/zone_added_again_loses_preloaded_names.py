"""Input: Mars has preloaded www.earth. and www.shop.earth., and holds both. With the link up, Earth replaces its top zone earth.
by `zone remove` and `zone add` of its export, as the runbook does for an unsound zone. The link stays up for 20 s more, which
is 100 round trips. Then the outage begins.
Expected: The preloaded name is asked for again and held, as it is when a zone below the top one is replaced in that way.
Got: www.earth. is dropped with no alarm, is not pending, and misses for the whole outage.
Promises: T6, X8, and docs/design/promises.md: a preloaded name is held "until it has been unused for 38 to 45 days".
Cause: ReplyWriter.revisit ends the subscription, and its FOLLOW finds no home. ReplyReader.note removes the holding on Gone, so
nothing is left to ask for when the zone is listed again.
With --control, shop.earth. is replaced instead.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

NAMES, ZONE = ["www.earth.", "www.shop.earth."], "shop.earth." if CONTROL else "earth."
zones = [write_zone(D, apex, "www A 10.0.0.1") for apex in ("earth.", "shop.earth.")]
both = Lab(
    {
        "earth": island("earth.", zones, nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    [contact("earth", "mars", 0.1, 0, 1000), contact("earth", "mars", 0.1, 15 * lab.DAY)],
)
(D / "names.txt").write_text("\n".join(NAMES) + "\n")
assert wait(lambda: both.order("mars", "preload", "names.txt"), 60), "the preload never ended"

(D / "export.zone").write_text(both.order("earth", "zone", "export", ZONE) + "\n")
both.order("earth", "zone", "remove", ZONE)
time.sleep(2)
both.order("earth", "zone", "add", "export.zone")
time.sleep(20)
for words in (["list"], ["list", "--pending"]):
    print("names", *words, "says:", " ".join(both.order("mars", "names", *words).split()))
both.do("skip", "--to", 2000)
time.sleep(1)
lost = [name for name in NAMES if not both.query("mars", name).answer]
verdict(
    not lost, f"in the outage these preloaded names miss: {lost}; alarms: {both.alarms('mars')}"
)
