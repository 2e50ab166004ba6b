"""Input: Earth runs 0.6.0 and Mars 0.5.0, over a link of 100 kbit/s. Mars holds 500 names, and preloads 6,000 more. While their replies are on the way,
Mars is stopped and started with the new package.
Fault: Sound late replies are taken for another branch and thrown away. Thousands of names are requested a second time, and by reading every zone
of that origin is put in doubt and sent afresh.
Right: Each name is requested once.
Promises: T5, B18.
Cause: Data of 0.5.0 has no ReplyTrail, so leadsTo knows only the very last reply. It refuses a late reply that follows an earlier one, even one
that states no hash.
With --control Mars is started with 0.5.0 again.
Run from the root of a checkout. Exits 1 while the fault is there."""
import json
import os
import sys

from releases_rig import release

if "RELEASED" not in os.environ:
    os.environ["RELEASED"] = release("185f5fcb")
    os.environ["BETWEEN"] = release("8884921d") + "/bin/interisland"
from rig import *
import lab as L

NAMES = [f"h{i}.earth." for i in range(6500)]
L.PRODUCT = os.environ["RELEASED"] + "/bin/interisland"
islands = {
    "earth": L.island(
        "earth.",
        [
            L.write_zone(
                D, "earth.", *(f"{name} A 10.0.{i >> 8}.{i & 255}" for i, name in enumerate(NAMES))
            )
        ],
        nodes=1,
    ),
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], nodes=1),
}
with L.lab_up(D, islands, [L.contact("earth", "mars", 0.5, bits_per_s=100_000)]) as lab:
    mars = lab.nodes("mars")[0]

    def held(names):
        return wait(lambda: all(lab.ask(mars, name).answer for name in names), 90)

    def preload(names):
        status, reply = L.http(
            f"{mars['http']}/v1/admin/preload",
            json.dumps(names).encode(),
            Authorization="Bearer " + lab.endpoints["token"],
        )
        assert status == 200, reply

    lab.run("kill", "earth-1")
    released, L.PRODUCT = L.PRODUCT, os.environ["BETWEEN"]
    lab.run("start", "earth-1")
    L.PRODUCT = released
    earth = lab.nodes("earth")[0]
    assert wait(lambda: L.http(earth["http"] + "/v1/status")[1]["version"] == "0.6.0", 90)

    preload(NAMES[:500])
    time.sleep(10)
    assert held(NAMES[:500]), "the first names never came"
    for first in range(500, len(NAMES), 1000):
        preload(NAMES[first : first + 1000])
    time.sleep(2)
    lab.run("kill", "mars-1")
    if "--control" not in sys.argv:
        L.PRODUCT = PRODUCT
    lab.run("start", "mars-1")
    time.sleep(40)
    assert held(NAMES[::7]), "the names never came"
    status = L.http(mars["http"] + "/v1/status")[1]
verdict(
    status["requests_sent"] == len(NAMES),
    f"Mars, at {status['version']}, made {status['requests_sent']} requests for {len(NAMES)} names",
)
