"""Input: Beside its 2 Mbit/s way through the orbiter, Tharsis has a direct link to Earth of 8 kbit/s, with the same
light time. Both are always open. Earth makes 20,000 edits of a zone that Tharsis holds whole (about 400 kB on the link).
Fault: All of it queues for the thin link, because its first byte would arrive 50 ms sooner, and the orbiter's link
stays idle. The drain runs at about a 200th of its rate with no thin link at all, so 3 million edits would miss their window,
and a steady flow of over 8 kbit/s never catches up. Backlog.route asks Routes.route for the way of 0 bytes, whatever
waits in its own queue, and Backlog.room then paces the feed to that link.
Right: The edits arrive within 60 s. The orbiter can carry them in a few.
Promise: B7 and B5; docs/design/links.md (each custodian routes by earliest arrival).
--control leaves out the thin link. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import random

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    contacts = [contact("earth", "orbiter", 1.5), contact("orbiter", "tharsis", 0.05)]
    contacts += (
        [] if "--control" in sys.argv else [contact("earth", "tharsis", 1.5, bits_per_s=8000)]
    )
    with lab_up(f, islands, contacts, ["orbiter"]) as lab:
        tharsis, chance = lab.nodes("tharsis")[0], random.Random(1)
        edits = [
            {
                "zone": "earth.",
                "add": [
                    f'n{line}-{each}.earth. 300 IN TXT "{chance.randbytes(16).hex()}"'
                    for each in range(100)
                ],
            }
            for line in range(200)
        ]
        lab.post_edits("earth", "".join(json.dumps(each) + "\n" for each in edits).encode())
        start = time.monotonic()
        while lab.serial(tharsis, "earth.") < 201 and time.monotonic() < start + 60:
            time.sleep(0.2)
        serial = lab.serial(tharsis, "earth.")
        print(
            f"after {time.monotonic() - start:.0f} s Tharsis has {serial - 1} of 200 transactions; the orbiter's link has carried {lab.link('earth', 'orbiter')['bytes']} bytes"
        )
        sys.exit(0 if serial == 201 else 1)
