"""Input: Mars holds earth. name by name, and has fetched wanted.earth. and junk.earth. Between two contacts its operator
clears out with `names drop earth.`, and then runs `preload` for wanted.earth., which says "1 held" and exits 0.
Hosts go on using that name. The next contact comes and goes, and the outage begins.
Fault: The preloaded name is let go in that contact, and misses for the whole outage.
Right: A name that is preloaded after a drop is held in the next outage.
Promises: T6 (a fetched name is kept until it has been unused for 38 days), docs/guide/existing-dns.md on preloading, and
docs/reference/misses.md: "A use takes back a drop that is still waiting for the link".
Cause: Outside.preload finds the name still held, so it only calls Partials.pin. Expiry.use leaves a holding in the
stage ORDERED as it is, and Expiry.confirmForget then sends the earlier request to forget it.
With --control, the drop is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig

NAME = "wanted.earth."

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "wanted A 10.0.0.1")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], nodes=1),
    }
    contacts = [
        contact("earth", "mars", 0.5, 0, 100),
        contact("earth", "mars", 0.5, 1000, 1100),
        contact("earth", "mars", 0.5, 15 * DAY),
    ]
    with lab_up(f, islands, contacts) as lab:
        mars = lab.nodes("mars")[0]

        def order(words):
            said = rig.sh(f"{rig.II} {words} --dir {lab.folder} --island mars")
            print(words.split()[0], "says:", " ".join(said.split()))
            return said

        for name in (NAME, "junk.earth."):
            assert rig.wait(lambda: stamps(lab.ask(mars, name))), f"Mars never fetched {name}"
        time.sleep(2)
        lab.run("skip", "--to", 200)
        if "--control" not in sys.argv:
            order("names drop earth.")
        (f / "names.txt").write_text(NAME + "\n")
        order(f"preload {f}/names.txt")
        lab.ask(mars, NAME)
        time.sleep(2)
        lab.run("skip", "--to", 999)
        time.sleep(12)
        lab.run("skip", "--to", 2000)
        time.sleep(1)
        reply = lab.ask(mars, NAME)
        rig.verdict(
            values(reply),
            f"in the outage the preloaded name gives {values(reply) or errors(reply)}",
        )
