"""Input: Earth saves three updates, which reach Tharsis. During an outage Earth's machine is put back to an earlier snapshot,
and takes five other updates. Its operator does what the runbook says for an island that has gone back: back up, and restore
from that. The link returns only then, so Tharsis has not raised `forked-history`.
Tharsis raises `new-epoch`, and its operator runs `adopt earth --dry-run` to see what to save first.
Fault: It prints "Adopting the history of earth loses nothing that is held here". The adoption then deletes the three
acknowledged updates, of which Tharsis had the only copy.
Right: The zone is listed as one that can lose changes, so that the operator exports it first.
Promise: R7 (`adopt --dry-run` shows what would be lost).
Cause: Carryover.note records only each zone's sequence, and not its chain hash. AdoptionLoss.of counts a zone as intact if
that sequence is not below the replica's, though the two histories differ.
Run from the root of a checkout. Exits 1 while the fault is there. With --control Earth takes one other update, not five."""
import shutil
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:

        def run(*words):
            return subprocess.run(
                [PRODUCT, *words], capture_output=True, text=True, check=True
            ).stdout

        def order(at, *words):
            return run(*words, "--dir", lab.folder, "--island", at)

        def status(name):
            return http(lab.nodes(name)[0]["http"] + "/v1/status")[1]

        def kinds(name):
            return {alarm["kind"] for alarm in status(name)["alarms"]}

        config, data, tharsis = (
            lab.folder / "earth-1/node.toml",
            lab.folder / "earth-1/data",
            lab.nodes("tharsis")[0],
        )

        def update(*names):
            for name in names:
                lab.post_edits(
                    "earth",
                    b'{"zone": "earth.", "add": ["%s.earth. 300 IN A 10.0.0.1"]}\n' % name.encode(),
                )
                time.sleep(0.3)

        def start():
            lab.run("start", "earth-1")
            wait_for(lambda: status("earth")["answering"], 30, "Earth answers")

        lab.run("kill", "earth-1")
        shutil.copytree(data, f / "snapshot")
        start()
        saved = ["saved1", "saved2", "saved3"]
        update(*saved)
        wait_for(lambda: lab.all_at("tharsis", "earth.", 4), 30, "the three updates at Tharsis")

        lab.run("link", "down", "earth", "tharsis")
        lab.run("kill", "earth-1")
        shutil.rmtree(data)
        shutil.copytree(f / "snapshot", data)
        run("vouch", config)
        start()
        update(*[f"other{i}" for i in range(1 if "--control" in sys.argv else 5)])

        order("earth", "backup", f / "backup")
        lab.run("kill", "earth-1")
        run("restore", f / "backup", config, "--replace")
        start()
        lab.resume("earth")
        lab.run("link", "up", "earth", "tharsis")
        lab.run("skip", "--to", 3600)
        wait_for(lambda: "new-epoch" in kinds("tharsis"), 60, "the alarm new-epoch")
        time.sleep(2)
        print("alarms at Tharsis:", kinds("tharsis"))
        forecast = order("tharsis", "adopt", "earth", "--dry-run")
        print(forecast)
        order("tharsis", "adopt", "earth", "--accept-loss")
        wait_for(lambda: (lab.serial(tharsis, "earth.") or 0) > 1000, 60, "the new history")
        lost = sum(not values(lab.ask(tharsis, name + ".earth.")) for name in saved)
        wrong = "loses nothing" in forecast and lost
        print(
            f"the dry run said '{forecast.splitlines()[0]}', and the adoption deleted {lost} of 3 acknowledged updates"
        )
        sys.exit(1 if wrong else 0)
