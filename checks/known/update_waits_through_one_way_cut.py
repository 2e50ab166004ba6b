"""Input: An island of three. For 12 s the leader's packets to one follower are dropped; every other path works, so a majority
is whole. Meanwhile a client sends updates to that follower, one after another. This is known bug K65, and K91's "one-way cut".
Fault: The follower passes /healthz, and takes each update, but lets it wait for seconds.
Right: With one fault, updates resume within 1 s, or the node refuses at once so that the client tries another.
Promises: N2, N1.
Cause: Proposer sends a node's commands only to the leader, and waits for the node's own log to show them, which the cut prevents.
StatusRoutes.health asks only the fence, which the other follower satisfies.
--control cuts nothing. Run as root from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *  # before rig, which leaves the checkout
import rig

with scratch() as f, lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:
    time.sleep(3)
    leader = next(
        node
        for node in lab.nodes("earth")
        if http(node["http"] + "/v1/status")[1]["role"] == "leader"
    )
    # The leader is started anew in a group of its own, by which the filter knows its packets.
    for turn in range(20):
        lab.kill(leader)
        lab.prefix = [
            "setpriv",
            "--regid",
            str(5000 + lab.nodes("earth").index(leader)),
            "--clear-groups",
        ]
        os.waitpid(leader["pid"], 0)
        lab.run("start", leader["name"])
        wait_for(
            lambda: all(http(node["http"] + "/healthz")[0] == 200 for node in lab.nodes("earth")),
            60,
            "the restart",
        )
        time.sleep(1)
        leader = next(
            node
            for node in lab.nodes("earth")
            if http(node["http"] + "/v1/status")[1]["role"] == "leader"
        )
        if (group := os.stat(f"/proc/{leader['pid']}").st_gid) >= 5000:
            break
    follower = next(node for node in lab.nodes("earth") if node is not leader)
    if "--control" not in sys.argv:
        rig.must(
            "nft add table inet t; nft 'add chain inet t out { type filter hook output priority 0; }'; "
            f"nft add rule inet t out meta skgid {group} meta l4proto '{{ tcp, udp }}' th dport {follower['peer'].split(':')[1]} drop"
        )
    waits, end = [], time.monotonic() + 12
    while (began := time.monotonic()) < end:
        line = (
            json.dumps(
                {"zone": "earth.", "add": [f"n{len(waits)}.earth. 300 IN A 10.0.0.1"]}
            ).encode()
            + b"\n"
        )
        health = http(follower["http"] + "/healthz")[0]
        code = http(
            follower["http"] + "/v1/updates", line, Authorization="Bearer " + lab.endpoints["token"]
        )[0]
        waits.append((round(time.monotonic() - began, 2), code, health))
        time.sleep(0.2)
    rig.verdict(
        max(waits)[0] <= 1,
        "the slowest update took %.2f s and gave %d, at a node whose /healthz gave %d" % max(waits),
    )
