"""Input: Mars holds earth. name by name, over a link of 128 kbit/s. Its hosts use www.lab.earth., which was preloaded.
Its operator preloads 20,000 other names. While their replies cross, Earth makes lab.earth. a zone of its own, with the
same record in it. The link stays up for 30 s more, thirty round trips, and then the contact ends.
Fault: Mars drops www.lab.earth. within a second of the split, and is not sent it again in that contact. It misses for the
whole outage, though it was held, is in use and never changed.
Right: The name moves to the zone that now encloses it, and is answered in the outage.
Promises: T6 (a fetched name is kept current), and docs/reference/misses.md: "Subscribed names move to whichever zone now
encloses them".
Cause: ReplyWriter.revisit sends the drop at once, on the channel that overtakes. It queues the name's new subscription
with Turn.LAST, so that waits at the origin until no request of any other turn is left, bulk ones included.
A name whose ticket is under 30 days old is spared, since Refetcher asks for it again, a round trip later.
With --control, the split is left out. With --idle, the preload is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig

NAME = "www.lab.earth."

with scratch() as f:
    zone = write_zone(
        f,
        "earth.",
        "www.lab A 10.0.0.1",
        *(f'n{i} TXT "{os.urandom(40).hex()}"' for i in range(20_000)),
    )
    islands = {
        "earth": island("earth.", [zone], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], nodes=1),
    }
    contacts = [
        contact("earth", "mars", 0.5, 0, 1000, bits_per_s=128_000),
        contact("earth", "mars", 0.5, 15 * DAY),
    ]
    with lab_up(f, islands, contacts) as lab:
        mars = lab.nodes("mars")[0]

        def order(at, words):
            return rig.sh(f"{rig.II} {words} --dir {lab.folder} --island {at}")

        (f / "first.txt").write_text(NAME + "\n")
        order("mars", f"preload {f}/first.txt --wait 30")
        assert values(lab.ask(mars, NAME)), "Mars never fetched the name"
        if "--idle" not in sys.argv:
            (f / "names.txt").write_text("".join(f"n{i}.earth.\n" for i in range(20_000)))
            said = order("mars", f"preload {f}/names.txt")
            assert "0 refused" in said, said
        time.sleep(8)
        if "--control" not in sys.argv:
            said = order("earth", "zone add " + write_zone(f, "lab.earth.", "www A 10.0.0.1"))
            assert said.startswith("Added"), said
        time.sleep(30)
        lab.run("skip", "--to", 2000)
        time.sleep(2)
        reply = lab.ask(mars, NAME)
        rig.verdict(
            values(reply), f"in the outage the held name gives {values(reply) or errors(reply)}"
        )
