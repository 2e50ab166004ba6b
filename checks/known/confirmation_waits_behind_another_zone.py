"""Input: Tharsis holds two of Earth's zones whole, over a link of 100 kbit/s. One of them stands still there, as a transaction of 3 MB
is on its way. A client asks for a confirmation in that zone, and then for one in the other zone, which has just changed a little.
Fault: The second ticket waits until the first zone has caught up, for minutes, though its own zone has caught up.
Behind a zone that has stopped (`zone-stopped`) it would wait for the operator.
Right: The second ticket is answered within 25 s of that.
K67. Promises: T7, T10, B17.
With --control nobody asks for a confirmation in the first zone. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import random

noise = random.Random(67)


def texts(zone, count):
    return [f"h{i}.{zone} 300 IN TXT \\# 251 fa{noise.randbytes(250).hex()}" for i in range(count)]


with scratch() as f:
    islands = {
        "earth": island(
            "earth.", [write_zone(f, "big.earth."), write_zone(f, "small.earth.")], nodes=1
        ),
        "tharsis": island("tharsis.", [], ["*.earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1, bits_per_s=100_000)]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def call(path):
            return http(tharsis["http"] + path)

        def add(zone, records):
            return lab.post_edits(
                "earth", json.dumps({"zone": zone, "add": records}).encode() + b"\n"
            )

        add("small.earth.", ["first.small.earth. 300 IN A 10.0.0.1"])
        wait_for(lambda: lab.all_at("tharsis", "small.earth.", 2), 30, "no verdict: the feed runs")
        add("big.earth.", texts("big.earth.", 12_000))
        time.sleep(2)
        if "--control" not in sys.argv:
            need(
                call("/v1/lookup?name=new.big.earth&confirm=true")[0] == 202,
                "no verdict: no ticket in the first zone",
            )
        time.sleep(4)
        add("small.earth.", texts("small.earth.", 100))
        ticket = call("/v1/lookup?name=new.small.earth&confirm=true")[1]["ticket"]
        wait_for(
            lambda: lab.all_at("tharsis", "small.earth.", 3),
            60,
            "no verdict: the second zone catches up",
        )
        began = time.monotonic()
        while (code := call("/v1/tickets/" + ticket)[0]) != 200 and time.monotonic() - began < 25:
            time.sleep(0.2)
        took = time.monotonic() - began
        need(lab.serial(tharsis, "big.earth.") == 1, "no verdict: the first zone has caught up")
        print(f"{took:.0f} s after its own zone caught up, the second ticket gives {code}")
        sys.exit(0 if code == 200 else 1)
