"""Input: Mars has fetched the alias al.lib.earth. It then holds lib.earth. whole for a while, and Earth points the alias at another name of the
zone, which Mars answers. The link goes down, and the subscription ends.
Fault: Mars keeps the alias but not its new target, so the held name misses until the blackout is over.
Right: the held name keeps its answer, as it does if the zone was partial all along (the origin sends an alias's target along).
Promise: T6 (a fetched name is kept current until unused for 38 to 45 days), B1, B19.
Cause: Replicas.shrink keeps only the listed names. EarlyReplies.passOver does not list a target that comes along, and later moves are not told at all.
--control never subscribes. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    zones = [
        write_zone(f, "earth."),
        write_zone(f, "lib.earth.", "al CNAME t1", "t1 A 10.0.0.1", "t2 A 10.0.0.2"),
    ]
    with lab_up(
        f,
        {"earth": island("earth.", zones, nodes=1), "mars": island("mars.", [], nodes=1)},
        [contact("earth", "mars", 0.3)],
    ) as lab:
        token = {"Authorization": "Bearer " + lab.endpoints["token"]}
        mars, control = lab.nodes("mars")[0], "--control" in sys.argv

        def order(path):
            return need(
                http(mars["http"] + "/v1/admin/" + path, b"", **token)[0] == 200,
                "no verdict: " + path,
            )

        def whole():
            return any(
                z["zone"] == "lib.earth." and z["whole"]
                for z in http(mars["http"] + "/v1/status", **token)[1]["zones"]
            )

        def alias():
            return lab.ask(mars, "al.lib.earth.")

        wait_for(lambda: "10.0.0.1" in values(alias()), 60, "no verdict: the first fetch")
        if not control:
            order("subscribe?patterns=lib.earth.")
            wait_for(whole, 60, "no verdict: the copy")
        edit = {
            "zone": "lib.earth.",
            "delete": ["al.lib.earth. 300 IN CNAME t1.lib.earth."],
            "add": ["al.lib.earth. 300 IN CNAME t2.lib.earth."],
        }
        lab.post_edits("earth", json.dumps(edit).encode() + b"\n")
        wait_for(
            lambda: lab.serial(lab.nodes("earth")[0], "lib.earth.") == 2,
            10,
            "no verdict: the update",
        )
        time.sleep(8)  # no lookup meanwhile, which would fetch the target
        lab.run("link", "down", "earth", "mars")
        need("10.0.0.2" in values(alias()), "no verdict: the change did not arrive")
        if not control:
            order("unsubscribe?patterns=lib.earth.")
        time.sleep(3)
        reply = alias()
        print("in the blackout Mars gives", values(reply) or errors(reply))
        sys.exit(0 if "10.0.0.2" in values(reply) else 1)
