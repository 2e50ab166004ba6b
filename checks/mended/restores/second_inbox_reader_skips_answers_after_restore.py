"""Input: Two clients read one inbox, each passing its last seq as `after`, and the `epoch` that came with it. The island is backed up. One reader then gets to seq 5
and the other to 20. The island is restored, and 30 new tickets are answered. The reader at 5 calls first, and then the one at 20.
Fault: The new answers are numbered from 6, so the second reader gets 200 and only the last 15. Nothing tells it of the others.
Right: Each reader gets all 30 answers, or its call is refused so that it knows to read from 0.
K32. Promises: R5, B17.
With --control both readers are at 20. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

control = "--control" in sys.argv
START = (0, None)


def run(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def step(done):
    need(done.returncode == 0, f"no verdict: {done.args[1:3]} failed: {done.stderr.strip()}")
    return done.stdout


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "* A 10.0.0.1")], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def call(path):
            return http(tharsis["http"] + path)

        def miss(prefix, count):
            tickets = [
                call(f"/v1/lookup?name={prefix}{i}.earth")[1]["ticket"] for i in range(count)
            ]
            wait_for(
                lambda: all(call("/v1/tickets/" + each)[0] == 200 for each in tickets),
                60,
                "no verdict: the answers",
            )
            return set(tickets)

        def read(place):
            """The tickets past a place, or None if the call is refused; and the new place."""
            got, (after, epoch) = set(), place
            for _ in range(100):
                code, reply = call(
                    f"/v1/inbox?after={after}" + ("" if epoch is None else f"&epoch={epoch}")
                )
                if code != 200 or not reply["answers"]:
                    return got if code == 200 else None, (after, epoch)
                got |= {each["ticket"] for each in reply["answers"]}
                after, epoch = reply["answers"][-1]["seq"], reply.get("epoch")

        step(order("tharsis", "backup", f / "backup"))
        miss("first", 5)
        slow = read(START)[1]
        miss("second", 15)
        quick = read(START)[1]
        lab.kill(tharsis)
        step(run("restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"))
        lab.run("start", "tharsis-1")
        lab.resume("tharsis")
        wait_for(lambda: call("/v1/status")[1]["answering"], 30, "no verdict: the restored island")
        tickets, places, skipped = miss("new", 30), [quick if control else slow, quick], []
        for place in places:
            got = read(place)[0]
            skipped.append(len(tickets - (got if got is not None else read(START)[0] or set())))
        print(f"the readers at {places} missed {skipped} of the 30 answers since the restore")
        sys.exit(1 if any(skipped) else 0)
