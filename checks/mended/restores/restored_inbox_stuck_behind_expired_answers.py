"""Input: A client has had two answers in its inbox. They are dropped after 30 days, as the disk is small, and the island is later restored
from a backup. The client, which has not kept its place, misses five new names and reads its inbox from 0, always passing
the last seq that it got. With `--control`, the 30 days do not pass.
Fault: The read asks the store for as many rows as the inbox had before the restore. Those have expired, so it gets the
first new answers, which have no numbers yet, and shows them with the seq -1. The reader never reaches the place at which
the numbers are given, so the other answers never appear.
Right: Each of the five answers appears exactly once, under numbers that are positive and have no gaps.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from contextlib import ExitStack

from lab import *  # first, since rig leaves the checkout's folder
import rig

control = sys.argv[1:] == ["--control"]

with scratch() as top, ExitStack() as mounted:
    f = top / "small"
    rig.must(f"mkdir {f}; mount -t tmpfs -o size=1000M none {f}")
    mounted.callback(rig.sh, f"umount -l {f}")
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "* A 10.0.0.1")], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1, end_s=60 * DAY)]) as lab:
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
                "no verdict: the answers",
            )
            return tickets

        old = miss("old", 2)
        if not control:
            lab.run("skip", "--to", 32 * DAY)
            wait_for(
                lambda: all(call("/v1/tickets/" + each)[0] == 404 for each in old),
                60,
                "no verdict: the old tickets expire",
            )
        subprocess.run(
            [PRODUCT, "backup", f / "backup", "--dir", lab.folder, "--island", "tharsis"],
            check=True,
            capture_output=True,
        )
        lab.kill(tharsis)
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "tharsis-1")
        lab.resume("tharsis")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"],
            30,
            "no verdict: the restored island",
        )
        new = miss("new", 5)
        place, got = 0, []
        for _ in range(4):
            code, reply = call(f"/v1/inbox?after={place}")
            page = (
                [(each["seq"], each["ticket"]) for each in reply["answers"]] if code == 200 else []
            )
            print(f"after={place} gives {code} with the numbers {[seq for seq, _ in page]}")
            got += [(seq, ticket) for seq, ticket in page if ticket in new]
            place = max([place, *(seq for seq, _ in page)])
        numbers = [seq for seq, _ in got]
        print(
            f"four reads give {len({ticket for _, ticket in got})} of the 5 new answers, under the numbers {numbers}"
        )
        right = (
            sorted(ticket for _, ticket in got) == sorted(new)
            and numbers[0] > 0
            and numbers == list(range(numbers[0], numbers[0] + 5))
        )
        sys.exit(0 if right else 1)
