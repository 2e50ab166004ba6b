"""Input: An island is backed up. A client then collects 20 answers from its inbox, always passing its last seq as
`after`. The island is restored from the backup, and the client misses 10 new names and goes on as before.
Fault: The new answers take the numbers 1 to 10 again. The client's calls give 200 and an empty list, with nothing to
say that the island was restored, so it never gets the answers to tickets that were issued after the restore.
Right: The client gets all 10 answers, or its call is refused so that it knows to read from 0.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "* A 10.0.0.1")], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def call(path):
            return http(tharsis["http"] + path, Requester="a secret of this client")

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

        subprocess.run(
            [PRODUCT, "backup", f / "backup", "--dir", lab.folder, "--island", "tharsis"],
            check=True,
            capture_output=True,
        )
        miss("old", 20)
        place = call("/v1/inbox?after=0")[1]["answers"][-1]["seq"]
        lab.kill(tharsis)
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "tharsis-1")
        lab.resume("tharsis")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"], 30, "the restored island"
        )
        tickets = miss("new", 10)
        code, reply = call(f"/v1/inbox?after={place}&wait_s=5")
        got = len(tickets & {each["ticket"] for each in reply["answers"]}) if code == 200 else 0
        print(
            f"with after={place} the inbox gives {code}, and {got} of the 10 answers to tickets issued after the restore"
        )
        sys.exit(1 if code == 200 and got < 10 else 0)
