"""Input: A ship and its shore, as in docs/guide/satellite-site.md, with `max_bytes_per_day` on the link. Changes to a zone that the ship
holds whole use up the three quarters of the cap that changes may have. A host on board then asks for one new outside name.
Fault: The request crosses, the shore's resolver answers it at once, and a quarter of the cap is still unused. But the answer does not leave.
The host gets SERVFAIL until some host asks for another name, whose own answer then waits in turn. A name of the shore's own zones is answered at once.
Right: The outside name is answered within a few round trips, from the quarter that is kept for misses.
Promises: docs/design/links.md, "A daily cap": requests and replies "go first, and have the last quarter to themselves". P6.
Cause (from reading): a resolver's verdict comes after the request was served, so it is a mark like any change. `LinkShare.isHeldByCap` looks only at
`awaitedSeals` and `heldUp`, and not at subscriptions that are owed an answer, so `ReplyPace.next` writes nothing.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the changes, so that the cap is not reached."""
import sys

import json
from rig import *

CONTROL = "--control" in sys.argv
RESOLVER, PATIENCE = "127.0.0.53", 90
tools("dnsmasq")
bg(
    f"dnsmasq -k -C /dev/null --no-resolv --no-hosts --pid-file= --user=root --group= --bind-interfaces --listen-address={RESOLVER}"
    " --local=/#/ --address=/example.org/192.0.2.7 --local=/example.org/",
    "dnsmasq.log",
)
assert wait(lambda: ask(RESOLVER, "a.example.org.").answer, 10), open("dnsmasq.log").read()

init(
    "earth",
    1,
    EARTH,
    {"earth.": "", "shop.earth.": "www A 192.0.2.8\n"},
    f"--suffix earth.,. --neighbour mars={MARS}:4556",
)
init("mars", 4, MARS, {"mars.": ""}, f"--replicate earth. --neighbour earth={EARTH}:4556")
federation = (
    open("earth/party.toml").read()
    + open("mars/party.toml").read()
    + (
        '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
        "every_s=86400\nbits_per_s=512000\ndelay_s=0.3\nmax_bytes_per_day=200000\n"
    )
)
for name in ("earth", "mars"):
    open(f"{name}/federation.toml", "w").write(federation)
    form(name)
assert start("earth", EARTH).up and start("mars", MARS).up
order(f"resolver add . {RESOLVER}")


def seconds_for(name, patience):
    began = time.monotonic()
    return (
        round(time.monotonic() - began, 1)
        if wait(lambda: time.sleep(0.4) or ask(MARS, name).answer, patience)
        else None
    )


assert seconds_for("first.example.org.", 30), "no outside name resolves, even before the changes"
assert wait(lambda: serial(MARS, "earth.") == 1)
if not CONTROL:
    with open("changes.jsonl", "w") as file:
        for i in range(40):
            print(
                json.dumps(
                    {
                        "zone": "earth.",
                        "add": [
                            f'h{i}-{j}.earth. 300 IN TXT "{os.urandom(50).hex()}"'
                            for j in range(100)
                        ],
                    }
                ),
                file=file,
            )
    assert "Saved 40" in order("update changes.jsonl")
    assert wait(lambda: "link-capped" in order("status"), 40), "the cap was not reached"
own = seconds_for("www.shop.earth.", 30)
assert own, "the cap leaves no room even for a name of the shore's own"
time.sleep(2)
outside = seconds_for("second.example.org.", PATIENCE)
assert ask(EARTH, "second.example.org.").answer, "the shore itself lacks the name"
verdict(
    outside is not None and outside < 15,
    f"a name of the shore took {own} s; an outside name "
    + (f"took {outside} s" if outside else f"was still not answered after {PATIENCE} s"),
)
