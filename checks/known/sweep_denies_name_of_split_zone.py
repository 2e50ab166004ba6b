"""Input: Mars holds earth. name by name: 50 names below shop.earth., and 15,000 under a wildcard that changes every second, on a link
of 400 kbit/s. Its zone list comes by way of the hub Luna, whose gateway is down, while replies go round Luna. Earth splits
shop.earth. off: it adds that zone with the same records, and then deletes them from the parent.
Expected: Those names have existed throughout, so each lookup at Mars gets the record or a ticket.
Got: Mars gives NXDOMAIN for them, from the parent zone, as a fresh answer.
Promises: A8 (a name in a zone that is not held is never the parent's NXDOMAIN), B1 and N1.
Cause: Sweep.next reads each held name from the swept zone, without asking Homes as ReplyWriter.revisit does. So it seals the
parent's denial of a name that is now the child's.
With --control, the wildcard does not change, so there is no sweep.
Run from the root of a checkout. Exits 1 while the fault is there."""
import itertools
import threading
from collections import Counter
from recovery_rig import *

HOSTS = [f"h{i}" for i in range(50)]
NAMES = [f"{host}.shop.earth." for host in HOSTS]
zones = [
    write_zone(D, "earth.", "*.cdn TXT 0", *(f"{name} A 10.0.0.1" for name in NAMES)),
    write_zone(D, "news.earth."),
]
all3 = Lab(
    {
        "earth": island("earth.", zones, nodes=1),
        "luna": island("luna.", [], ["news.earth."], nodes=1),
        "mars": island("mars.", [], ["news.earth."], nodes=1),
    },
    [
        contact(a, b, delay, 0, lab.DAY, every_s=lab.DAY, bits_per_s=rate)
        for a, b, delay, rate in [
            ("earth", "luna", 0.05, 2_000_000),
            ("luna", "mars", 0.05, 2_000_000),
            ("earth", "mars", 1, 400_000),
        ]
    ],
)
(D / "names.txt").write_text(
    "\n".join(NAMES + [f"{os.urandom(30).hex()}.cdn.earth." for _ in range(15_000)]) + "\n"
)
assert wait(lambda: all3.order("mars", "preload", "names.txt"), 90), "the preload never ended"
all3.stop("luna-1")
assert wait(lambda: all3.query("mars", "ns.earth.").answer, 150), "replies do not go round Luna"


def churn():
    for i in itertools.count():
        all3.edit(
            "earth",
            {
                "zone": "earth.",
                "delete": [f"*.cdn.earth. 300 IN TXT {i}"],
                "add": [f"*.cdn.earth. 300 IN TXT {i + 1}"],
            },
        )
        time.sleep(1)


if not CONTROL:
    threading.Thread(target=churn, daemon=True).start()
time.sleep(8)
all3.order(
    "earth", "zone", "add", write_zone(D, "shop.earth.", *(f"{host} A 10.0.0.1" for host in HOSTS))
)
assert (
    all3.edit(
        "earth", {"zone": "earth.", "delete": [f"{name} 300 IN A 10.0.0.1" for name in NAMES]}
    )[0]
    == 200
)

seen, denied, began = Counter(), [], time.monotonic()
while time.monotonic() - began < 120 and ("NOERROR", "shop.earth.") not in seen:
    for name in NAMES:
        reply = all3.query("mars", name)
        seen[dns.rcode.to_text(reply.rcode()), *stamps(reply), *errors(reply)] += 1
        if reply.rcode() == dns.rcode.NXDOMAIN:
            assert all3.query("earth", name).answer
            denied.append(time.monotonic())
    time.sleep(0.5)
print("replies at Mars, by code, zone and EDE:", dict(seen))
verdict(
    not denied,
    f"Mars denied names that always existed {len(denied)} times, over {denied[-1] - denied[0] if denied else 0:.0f} s",
)
