"""Input: Earth has the suffixes earth. and library.earth., as after a zone was moved to it, and one zone under each.
The operator merges the two: the child's names go into earth., and `zone remove` takes the child away.
Fault: Earth itself, and Tharsis, which holds earth. whole, answer REFUSED ("in no island's zones") for those names,
although their update was acknowledged and the zone's export has them. TableZones.enclosing stops at any suffix, also
at one of the island that owns the zone above.
Right: The zone with the longest apex answers, as no other island's suffix lies between.
Promise: A7, and U1 (every later lookup shows an acknowledged update).
--control gives Earth only the suffix earth. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    earth = island(
        "earth.",
        [write_zone(f, "earth."), write_zone(f, "library.earth.", "films A 10.0.1.1")],
        nodes=1,
    )
    earth["suffixes"] += [] if "--control" in sys.argv else ["library.earth."]
    with lab_up(
        f,
        {"earth": earth, "tharsis": island("tharsis.", [], ["earth."], nodes=1)},
        [contact("earth", "tharsis", 0.1)],
    ) as lab:
        lab.post_edits(
            "earth", b'{"zone": "earth.", "add": ["films.library.earth. 300 IN A 10.0.1.1"]}\n'
        )
        code, reply = http(
            lab.nodes("earth")[0]["http"] + "/v1/admin/zones/remove?zone=library.earth.",
            b"",
            Authorization="Bearer " + lab.endpoints["token"],
        )
        need(code == 200, f"no verdict: {reply}")
        wait_for(
            lambda: lab.all_at("tharsis", "earth.", 2), 30, "no verdict: the update at Tharsis"
        )
        time.sleep(3)
        replies = {
            name: lab.ask(lab.nodes(name)[0], "films.library.earth.")
            for name in ("earth", "tharsis")
        }
        print(
            {
                name: (reply.rcode().name, values(reply), errors(reply))
                for name, reply in replies.items()
            }
        )
        right = sum(values(reply) == ["10.0.1.1"] for reply in replies.values())
        print(f"{right} of 2 islands answer a name that earth. has")
        sys.exit(0 if right == 2 else 1)
