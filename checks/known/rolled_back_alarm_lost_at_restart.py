"""Input: Earth's machine is put back to an earlier snapshot, and Earth raises `rolled-back` once it hears Tharsis. The operator
takes the backup that the runbook asks for. Before the restore, the gateway restarts.
Fault: The alarm is gone for good, and `status` exits with 0, though no restore was made: the island goes on in the old
epoch, and gives out again the serials that Tharsis holds with other contents.
Right: The alarm stays. docs/guide/monitoring.md: "`old-epoch` and `rolled-back` stay until the restore that they ask for".
Promises: H6, H3 and H2.
Cause: StreamState.startOver and Serving.fork raise the alarm only in memory, while they apply a log entry. A gateway that
starts from a later checkpoint never applies that entry again, and nothing raises the alarm from the stored state.
Run from the root of a checkout. Exits 1 while the fault is there. --control leaves the restart out."""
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
            return subprocess.run([PRODUCT, *words], capture_output=True, text=True)

        def order(*words):
            return run(*words, "--dir", lab.folder, "--island", "earth")

        def status():
            return http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]

        def raised():
            return any(alarm["kind"] == "rolled-back" for alarm in status()["alarms"])

        def update(name):
            return lab.post_edits(
                "earth",
                b'{"zone": "earth.", "add": ["%s.earth. 300 IN A 10.0.0.1"]}\n' % name.encode(),
            )

        data = lab.folder / "earth-1/data"

        def start():
            lab.run("start", "earth-1")
            wait_for(lambda: status()["answering"], 30, "Earth answers")

        lab.run("kill", "earth-1")
        shutil.copytree(data, f / "snapshot")
        start()
        for serial in (2, 3, 4):
            update(f"saved{serial}")
            wait_for(lambda: lab.all_at("tharsis", "earth.", serial), 30, "an update at Tharsis")
        lab.run("kill", "earth-1")
        shutil.rmtree(data)
        shutil.copytree(f / "snapshot", data)
        run("vouch", lab.folder / "earth-1/node.toml")
        start()
        update("other")
        wait_for(raised, 90, "the alarm rolled-back")
        time.sleep(10)
        order("backup", f / "backup")
        if "--control" not in sys.argv:
            lab.run("kill", "earth-1")
            start()
        for hours in (1, 6, 24):
            update(f"later{hours}")
            lab.run("skip", "--to", hours * 3600)
            time.sleep(8)
        said = order("status")
        print(
            f"a day later, with no restore, `status` exits with {said.returncode}: {said.stdout.splitlines()[0]}"
        )
        sys.exit(0 if raised() else 1)
