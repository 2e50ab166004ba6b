"""Input: Three gateways hold a zone of 120,000 names. One byte of that zone's file in the leader's checkpoint goes bad while
the leader runs, between two of its checks, which are ten minutes apart. A follower then comes back with an empty disk.
Fault: The leader sends the bad file, hears that it does not match, and gives up its whole folder, although its zones in memory,
its store and its log are sound. Two of three now wait for a majority to refill them, so the island takes no update and gives no
ticket until an operator salvages it.
Right: The leader writes a new checkpoint from memory, as it does when its own check or a backup meets the same byte, and within
40 s the follower is refilled and an update is taken.
Promise: N5, N4; docs/design/cluster.md, "Damaged files": a zone's file that is damaged while the node runs needs no peers.
Cause: CheckpointSender.unsound calls Participant.failed, not Scrubber.hurry. The reopening then finds the bad file, and
Participant.open goes to RECOVERING without asking whether the others are a majority.
--control has a backup meet the byte first. Run from the root of a checkout. Exits 1 while the fault is there."""
import shutil
import sys
from lab import *

with scratch() as f:
    zone = write_zone(f, "earth.", *(f"h{i} A 10.0.0.1" for i in range(120_000)))
    with lab_up(f, {"earth": island("earth.", [zone])}) as lab:

        def status(node):
            return http(node["http"] + "/v1/status")[1]

        time.sleep(14)  # past the check that follows a start
        leader, emptied, sound = sorted(
            lab.nodes("earth"), key=lambda node: status(node)["role"] != "leader"
        )
        with open(max(Path(leader["data"]).glob("checkpoints/*/zone-*")), "r+b") as file:
            os.pwrite(
                file.fileno(), bytes([os.pread(file.fileno(), 1, 1_000_000)[0] ^ 1]), 1_000_000
            )
        if "--control" in sys.argv:
            subprocess.run(
                [PRODUCT, "backup", f / "backup", "--dir", lab.folder, "--island", leader["name"]],
                capture_output=True,
            )
            time.sleep(3)
        lab.kill(emptied)
        shutil.rmtree(emptied["data"])
        home = lab.folder / emptied["name"]
        process = subprocess.Popen(
            [PRODUCT, "node", home / "node.toml"],
            stdout=open(home / "node.log", "a"),
            stderr=subprocess.STDOUT,
        )
        try:
            time.sleep(40)
            line = json.dumps({"zone": "earth.", "add": ["new.earth. 60 IN A 10.0.0.2"]}).encode()
            code = http(
                sound["http"] + "/v1/updates",
                line,
                Authorization="Bearer " + lab.endpoints["token"],
            )[0]
            conditions = [status(node)["cluster"]["condition"] for node in (leader, emptied, sound)]
            print(
                *(lab.folder / leader["name"] / "node.log").read_text().splitlines()[-4:], sep="\n"
            )
            print(
                f"after 40 s the old leader, the emptied gateway and the third are {conditions}, and an update gives {code}"
            )
            sys.exit(0 if code == 200 and set(conditions) == {"RUNNING"} else 1)
        finally:
            process.kill()
