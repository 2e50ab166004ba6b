"""Input: An island of three gateways is formed, and started for the first time with one clock three days ahead. That
clock is then set right.
Fault: The first reports set the island's elapsed time, which only rises, so the one wrong clock sets the island's time,
and the floor keeps it there. The gateways with right clocks mark fresh answers stale, and raise `wrong-clock` about
themselves. Setting the wrong clock right does not help.
Right: A minority's clock does not move the island: a replica that has just come is not stale.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import re
import shutil
import struct

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."]),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
        nodes = lab.nodes("tharsis")

        def status(node):
            return http(node["http"] + "/v1/status")[1]

        for node in nodes:
            lab.kill(node)
            shutil.rmtree(node["data"])
        epoch = []
        for node in nodes:
            said = subprocess.run(
                [PRODUCT, "form", lab.folder / node["name"] / "node.toml", "--new", *epoch],
                check=True,
                capture_output=True,
                text=True,
            ).stdout
            epoch = epoch or re.search(r"--epoch \d+", said)[0].split()
        config = lab.folder / "tharsis-1/node.toml"
        right = config.read_text()
        clock = bytearray((lab.folder / "lab.shared/clock").read_bytes())
        for slot in (32, 56):  # the mission time in each of the file's two slots, in microseconds
            struct.pack_into(
                "<q", clock, slot, struct.unpack_from("<q", clock, slot)[0] + 3 * DAY * 10**6
            )
        (f / "ahead").write_bytes(clock)
        config.write_text(right.replace("../lab.shared/clock", str(f / "ahead")))
        for node in nodes:
            lab.run("start", node["name"])
        wait_for(lambda: all(status(node)["answering"] for node in nodes), 60, "the island answers")
        time.sleep(10)
        lab.run("kill", "tharsis-1")
        config.write_text(right)
        lab.run("start", "tharsis-1")
        wait_for(lambda: stamps(lab.ask(nodes[1], "ns.earth.")), 90, "the replica")
        time.sleep(20)
        answer = http(nodes[1]["http"] + "/v1/lookup?name=ns.earth")[1]
        print(
            *(
                each["cause"][:75]
                for each in status(nodes[1])["alarms"]
                if each["kind"] == "wrong-clock"
            ),
            sep="\n",
        )
        print(
            f"with all three clocks right again, a replica that has just come is {answer['age_s']} s old, stale={answer['stale']}"
        )
        sys.exit(1 if answer["stale"] else 0)
