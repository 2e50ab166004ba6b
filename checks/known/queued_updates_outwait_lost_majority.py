"""Input: Two of three gateways are killed. Twelve clients then each post one transaction of 1,500 records to the third.
Fault: They are refused in turns of 5 s, a few at a time, so the last waits for half a minute, and the wait grows with the queue. Even three
updates of one record take 10 s. A client that would have tried another gateway is held meanwhile.
Right: Each is refused within about 5 s (8 are allowed here).
Promise: N8 (a command with no majority fails after 5 s).
Cause: RequestQueue keeps two commands in flight, and RequestQueue.end proposes the next ones after a failure, each with a new 5 s.
--control sends one transaction. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from concurrent.futures import ThreadPoolExecutor
from lab import *

with scratch() as f, lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:
    last, *others = lab.nodes("earth")
    for node in others:
        lab.kill(node)
    time.sleep(2)

    def post(client, records):
        line = json.dumps(
            {
                "zone": "earth.",
                "add": [f"h{i}.c{client}.earth. 60 IN TXT {'x' * 50}" for i in range(records)],
            }
        ).encode()
        began = time.monotonic()
        code = http(
            last["http"] + "/v1/updates", line, Authorization="Bearer " + lab.endpoints["token"]
        )[0]
        return round(time.monotonic() - began, 1), code

    def together(clients, records):
        with ThreadPoolExecutor(clients) as pool:
            return sorted(
                pool.map(
                    lambda client: post(client, records),
                    range(1 if "--control" in sys.argv else clients),
                )
            )

    small, large = together(3, 1), together(12, 1500)
    print(small, large, sep="\n")
    print(
        f"with no majority, the last small update is refused after {small[-1][0]} s, and the last large one after {large[-1][0]} s"
    )
    sys.exit(0 if max(small[-1][0], large[-1][0]) < 8 else 1)
