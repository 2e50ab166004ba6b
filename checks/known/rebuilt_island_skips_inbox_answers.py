"""Input: A client at Tharsis has collected 20 answers from its inbox, always passing its last seq as `after`. Tharsis loses its
disk, has no backup, and is formed with --rebuilt, as the runbook says. The client misses 10 new names and reads on as before.
Fault: The new answers take the numbers 1 to 10. The client's calls give 200 and an empty list, so it never gets the answers
to tickets that were issued after the rebuilding, and nothing tells it to read from 0.
Right: It gets all 10, or a 409, as after a restore.
Promise: B17 and T3 (a ticket is answered exactly once per requester), and R5 for a restore.
Cause: Genesis.found, with a leap, calls Feeds.restored but not Tickets.restored, so InboxNumbers does not know that
numbers may have been given out before.
Run from the root of a checkout. Exits 1 while the fault is there. --control restores a backup from before the 20 answers instead."""
import shutil
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "* A 10.0.0.1")], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:

        def run(*words):
            return subprocess.run([PRODUCT, *words], capture_output=True, check=True)

        def call(path):
            return http(lab.nodes("tharsis")[0]["http"] + path, Requester="a secret of this client")

        config = lab.folder / "tharsis-1/node.toml"

        def miss(prefix, count):
            tickets = [
                call(f"/v1/lookup?name={prefix}{i}.earth")[1]["ticket"] for i in range(count)
            ]
            wait_for(
                lambda: all(call("/v1/tickets/" + each)[0] == 200 for each in tickets),
                60,
                "the answers",
            )
            return set(tickets)

        run("backup", f / "backup", "--dir", lab.folder, "--island", "tharsis")
        miss("old", 20)
        place = call("/v1/inbox?after=0")[1]["answers"][-1]["seq"]
        lab.run("kill", "tharsis-1")
        shutil.rmtree(lab.folder / "tharsis-1/data")
        run("restore", f / "backup", config) if "--control" in sys.argv else run(
            "form", config, "--rebuilt"
        )
        lab.run("start", "tharsis-1")
        wait_for(lambda: call("/v1/status")[1]["answering"], 30, "the new island")
        tickets = miss("new", 10)
        code, reply = call(f"/v1/inbox?after={place}&wait_s=5")
        got = len(tickets & {each["ticket"] for each in reply["answers"]}) if code == 200 else 0
        print(
            f"with after={place} the inbox gives {code}, and {got} of the 10 answers to tickets issued afterwards"
        )
        sys.exit(1 if code == 200 and got < 10 else 0)
