"""Input: An island of three. For 12 s one follower's packets to the leader's peer port are dropped; every other path works.
Meanwhile a client sends updates to that follower. It is update_waits_through_one_way_cut with the cut turned round.
Fault: The follower passes /healthz, and lets each update wait for seconds before it refuses it.
Right: With one fault, updates resume within 1 s, or the node refuses at once so that the client tries another.
Promises: N2, N1.
Cause: The follower still hears its leader, so it asks for no pre-votes, and Elections.showsCut never fires.
--control cuts nothing. Run as root from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *  # before rig, which leaves the checkout
import rig

with scratch() as f, lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:
    time.sleep(3)

    # One gateway is started anew in a group of its own, by which the filter knows its packets.
    def role(node):
        return http(node["http"] + "/v1/status")[1]["role"]

    follower = next(node for node in lab.nodes("earth") if role(node) == "follower")
    lab.kill(follower)
    os.waitpid(follower["pid"], 0)
    lab.prefix = ["setpriv", "--regid", "5000", "--clear-groups"]
    lab.run("start", follower["name"])
    wait_for(
        lambda: all(http(node["http"] + "/healthz")[0] == 200 for node in lab.nodes("earth")),
        60,
        "the restart",
    )
    time.sleep(2)
    leader = next(node for node in lab.nodes("earth") if role(node) == "leader")
    assert leader["name"] != follower["name"]
    if "--control" not in sys.argv:
        rig.must(
            "nft add table inet t; nft 'add chain inet t out { type filter hook output priority 0; }'; "
            f"nft add rule inet t out meta skgid 5000 meta l4proto '{{ tcp, udp }}' th dport {leader['peer'].split(':')[1]} drop"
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
