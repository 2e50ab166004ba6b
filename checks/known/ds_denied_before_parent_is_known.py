"""Input: Tharsis owns the zone tharsis.sol., which Earth's zone sol. delegates with a DS record. No host at Tharsis has
asked for a name of Earth's yet. One asks for the DS set of tharsis.sol.
Fault: Tharsis answers NODATA with AA from the child's side, so the zone looks unsigned. After any miss under sol., the
same question gets the DS record. Walk.zoneFor takes a parent whose island's zone list has not come for no parent at
all; it lacks the check that isUnlisted makes for other names. Nothing asks Earth, so this lasts until an unrelated miss.
Right: A ticket, and then the DS record.
Promise: D2 (DS is from the parent's side), A8 and B1.
--control first misses another name of Earth's. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

DS = "12345 13 2 " + "ab" * 32
with scratch() as f:
    parent = write_zone(
        f,
        "sol.",
        "tharsis NS ns.tharsis",
        "ns.tharsis A 192.0.2.53",
        f"tharsis DS {DS}",
        "www A 10.0.0.1",
    )
    islands = {
        "earth": island("sol.", [parent], nodes=1),
        "tharsis": island("tharsis.sol.", [write_zone(f, "tharsis.sol.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
        tharsis = lab.nodes("tharsis")[0]
        if "--control" in sys.argv:
            wait_for(
                lambda: values(lab.ask(tharsis, "www.sol.")), 30, "no verdict: a name of Earth's"
            )
        denials = 0
        for _ in range(20):
            reply = lab.ask(tharsis, "tharsis.sol.", "DS")
            denials += reply.rcode() == 0 and not reply.answer
            time.sleep(0.5)
        print(reply)
        print(
            f"{denials} of 20 lookups in 10 s denied the DS record; the last gave {values(reply)}"
        )
        sys.exit(0 if denials == 0 and values(reply) == [DS] else 1)
