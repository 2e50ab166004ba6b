"""Input: Between two of Mars's contacts, depot.earth. moves from Earth to Luna by the guide's steps, and the move ends. Mars, which
has not heard of that, runs `preload` for www.depot.earth., and is told that it is asked for in the next contact. That contact
lasts 30 s, which is over 100 round trips. Then the outage begins.
Expected: The name is held, as it is when a host has missed it at that moment.
Got: It is never asked of Luna, `names list --pending` no longer has it, and it misses for the whole outage.
Promises: X8; docs/guide/existing-dns.md ("asks for each name of a file as a miss would").
Cause: ReplyWriter.subscribe answers the request with `moving`, which "ends the request but not the wait". ReplyReader.settle then
counts on a ticket to ask the new holder, and Outside.preload has left no ticket and no note of the name.
With --control, a host misses the name once, in place of the preload.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

ZONE, NAME = "depot.earth.", "www.depot.earth."
spans = (0, 200), (1000, 1100), (15 * lab.DAY,)
links = [contact("earth", "luna", 0.1)] + [
    contact(other, "mars", 0.1, *span) for other in ("earth", "luna") for span in spans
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
all3.do("skip", "--to", 300)

(D / "party.toml").write_text(
    all3.order("earth", "party", "export", "luna").replace('["luna."]', f'["luna.", "{ZONE}"]')
)
all3.order("earth", "party", "add", "party.toml")
assert wait(
    lambda: "zone-moved" in all3.alarms("earth") and "zone-awaited" in all3.alarms("luna")
), "the move did not begin"
(D / "export.zone").write_text(all3.order("earth", "zone", "export", ZONE) + "\n")
all3.order("luna", "zone", "add", "export.zone")
if CONTROL:
    all3.query("mars", NAME)
else:
    (D / "names.txt").write_text(NAME + "\n")
    said = all3.order("mars", "preload", "names.txt", ok=False)
    print("preload says:", " ".join(said.split()))
    assert "0 refused" in said, said
all3.do("skip", "--to", 999)
time.sleep(30)
print(
    "names list --pending says:", " ".join(all3.order("mars", "names", "list", "--pending").split())
)
all3.do("skip", "--to", 2000)
time.sleep(1)
reply = all3.query("mars", NAME)
verdict(values(reply), f"in the outage the name gives {values(reply) or errors(reply)}")
