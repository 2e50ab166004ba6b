"""Input: In a blackout a host at Tharsis gets five tickets, and Tharsis is backed up. The link returns, and the host collects
the five answers from its inbox. Tharsis is restored from the backup, and the host goes on reading from its last seq.
Fault: The same five tickets come again, under new numbers. Read from 0, the inbox then has no numbers 1 to 5.
Right: The reader gets 409 with the backup's end, and drops what it had above that. It then has each ticket once, numbered 1 to 5.
Run from the root of a checkout. Exits 1 while the fault is there. With --control the backup is taken after the answers."""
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

        def back_up():
            return run("backup", f / "backup", "--dir", lab.folder, "--island", "tharsis")

        lab.run("link", "down", "earth", "tharsis")
        tickets = [call(f"/v1/lookup?name=n{i}.earth")[1]["ticket"] for i in range(5)]

        def answered():
            return all(call("/v1/tickets/" + each)[0] == 200 for each in tickets)

        back_up()
        lab.run("link", "up", "earth", "tharsis")
        lab.run("skip", "--to", 3600)
        wait_for(answered, 60, "the answers")
        got = call("/v1/inbox?after=0")[1]["answers"]
        if "--control" in sys.argv:
            back_up()
        lab.run("kill", "tharsis-1")
        run("restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace")
        lab.run("start", "tharsis-1")
        lab.resume("tharsis")
        wait_for(answered, 60, "the answers after the restore")
        code, reply = call(f"/v1/inbox?after={got[-1]['seq']}&wait_s=5")
        if code == 409:
            end = json.loads(reply)["after"]
            got = [each for each in got if each["seq"] <= end]
            code, reply = call(f"/v1/inbox?after={end}&wait_s=5")
        got += reply["answers"]
        print([(each["seq"], each["ticket"][:6]) for each in got])
        print("from 0:", [each["seq"] for each in call("/v1/inbox?after=0")[1]["answers"]])
        print(f"a reader that kept its place got {len(got)} answers to {len(tickets)} tickets")
        once = sorted(each["ticket"] for each in got) == sorted(tickets)
        sys.exit(0 if once and [each["seq"] for each in got] == [1, 2, 3, 4, 5] else 1)
