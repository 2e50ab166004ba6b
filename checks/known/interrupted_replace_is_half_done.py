"""Input: On an island of five, `member replace earth-5 earth-6 ADDRESS` is given at a follower, which is killed just after the
order's first step, and is started again. The other members have a majority throughout. The operator gives the order again.
Fault: The island is left with four members, and the repeated order is refused: "earth-5 is not a member".
Right: "one that a kill interrupts takes effect whole or not at all; give it again" (docs/design/promises.md).
Promise: O1.
Cause: MemberChanges.begin keeps the order's two steps only in the memory of the node that took it, and refuses a replacement
whose first step is already done.
Run from the root of a checkout. Exits 1 while the fault is there. --control leaves the kill out."""
import sys
import tomllib
from lab import *

with scratch() as f:
    with lab_up(
        f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=5) | {"spares": 1}}
    ) as lab:
        nodes = lab.nodes("earth")

        def cluster(node):
            return http(node["http"] + "/v1/status")[1]["cluster"]

        taker = next(node for node in nodes[:4] if node["name"] != cluster(node)["leader"])
        witness = next(node for node in nodes[:4] if node is not taker)

        def members():
            return sorted(voter["name"] for voter in cluster(witness)["voters"])

        address = tomllib.loads((lab.folder / "earth-6/node.toml").read_text())["members"][
            "earth-6"
        ]
        command = [
            PRODUCT,
            "member",
            "replace",
            "earth-5",
            "earth-6",
            address,
            "--dir",
            lab.folder,
            "--island",
            taker["name"],
        ]
        lab.run("start", "earth-6")
        time.sleep(8)
        first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while "earth-5" in members() and first.poll() is None:
            pass
        if "--control" not in sys.argv:
            lab.kill(taker)
            lab.run("start", taker["name"])
            wait_for(
                lambda: http(taker["http"] + "/v1/status")[1]["answering"],
                60,
                "the gateway is back",
            )
        said = ""
        if first.wait() and "earth-6" not in members():
            said = subprocess.run(command, capture_output=True, text=True).stderr.splitlines()[-1]
        time.sleep(2)
        print(f"the members are {members()}; the repeated order says '{said}'")
        sys.exit(0 if len(members()) == 5 and "earth-6" in members() else 1)
