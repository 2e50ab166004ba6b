"""Input: depot.earth. moves from Earth to Luna by the guide's steps. Luna's gateway is down when Earth signs the deed. Mars's
operator then runs `preload` for www.depot.earth., and is told that it is asked for in the next contact. Luna comes back, and adds
the export. All links stay up for 20 s more, which is 100 round trips. Then Mars's outage begins.
Expected: The name is held, as it is when a host has missed it at that moment.
Got: It was never asked for, `names list --pending` does not have it, and it misses for the whole outage.
Promises: X8 and M3; docs/guide/existing-dns.md ("asks for each name of a file as a miss would").
Cause: Partials.want returns without asking for any awaited name, and counts on a ticket to ask again. Outside.preload leaves no
ticket, and keeps no note of the name. site_never_asks_for_preloaded_name has the same cause, with no move.
With --control, a host misses the name once, in place of the preload.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

ZONE, NAME = "depot.earth.", "www.depot.earth."
links = [contact("earth", "luna", 0.1)] + [
    contact(other, "mars", 0.1, *span)
    for other in ("earth", "luna")
    for span in ((0, 1000), (15 * lab.DAY,))
]
all3 = Lab(
    {
        "earth": island(
            "earth.", [write_zone(D, "earth."), write_zone(D, ZONE, "www A 10.0.0.1")], nodes=1
        ),
        "luna": island("luna.", [write_zone(D, "luna.")], nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    links,
)
assert wait(
    lambda: all3.query("mars", "ns.earth.").answer and all3.query("mars", "ns.luna.").answer
), "Mars does not reach the others"

(D / "party.toml").write_text(
    all3.order("earth", "party", "export", "luna").replace('["luna."]', f'["luna.", "{ZONE}"]')
)
all3.stop("luna-1")
all3.order("earth", "party", "add", "party.toml")
assert wait(lambda: "zone-moved" in all3.alarms("earth")), "the move did not begin"
time.sleep(3)
(D / "export.zone").write_text(all3.order("earth", "zone", "export", ZONE) + "\n")
if CONTROL:
    all3.query("mars", NAME)
else:
    (D / "names.txt").write_text(NAME + "\n")
    said = all3.order("mars", "preload", "names.txt", ok=False)
    print("preload says:", " ".join(said.split()))
    assert "0 refused" in said, said
all3.start("luna-1")
assert wait(lambda: "zone-awaited" in all3.alarms("luna"), 90), "Luna never got the deed"
all3.order("luna", "zone", "add", "export.zone")
assert wait(lambda: all3.query("mars", "ns." + ZONE).answer), "Mars does not reach the moved zone"
time.sleep(20)
print(
    "names list --pending says:", " ".join(all3.order("mars", "names", "list", "--pending").split())
)
all3.do("skip", "--to", 2000)
time.sleep(1)
reply = all3.query("mars", NAME)
verdict(values(reply), f"in the outage the name gives {values(reply) or errors(reply)}")
