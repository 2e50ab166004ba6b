"""Input: Earth and the hub Phobos run this version. Behind the hub, Tharsis is still at 0.3, and subscribes to nothing of Earth's.
Phobos is restored from a backup, and Earth sends Tharsis a notice. Earth is then down for a while, as in a blackout, and Tharsis
is upgraded meanwhile. Earth comes back and takes updates, and two months pass with all links up.
Fault: Earth keeps all history of the zone for Tharsis for good, though that island never subscribed.
Right: Earth keeps nothing for Tharsis.
Promises: F2 and R10; docs/design/feeds.md, "Limits" (history is kept for subscribers).
Cause: Tharsis ignored the notice while it ran 0.3. StandIns.review ends a guess only if it runs while the island is known to be
of format 2 or 3. Here Earth hears of format 4 at once, and nothing sends the notice again.
Run from the root of a git checkout, from whose history it builds 0.3 (or set EARLIER to that release's launcher).
With --control Tharsis stays at 0.3. Exits 1 while the fault is there."""
import sys
import lab as harness
from lab import *

with scratch() as f:
    if "EARLIER" not in os.environ:
        subprocess.run(
            f"mkdir {f}/old && git archive 60910a2 | tar -xC {f}/old && {f}/old/bin/interisland --version",
            shell=True,
            check=True,
        )
    harness.PRODUCT = Path(os.environ.get("EARLIER", f / "old/bin/interisland"))
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "phobos": island("phobos.", [], ["earth."], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(
        f,
        islands,
        [
            contact("earth", "phobos", 0.05, 0, 90 * DAY),
            contact("phobos", "tharsis", 4, 0, 90 * DAY),
        ],
    ) as lab:
        harness.PRODUCT = PRODUCT

        def status(name):
            return http(lab.nodes(name)[0]["http"] + "/v1/status")[1]

        def run(*words):
            return subprocess.run([PRODUCT, *words], check=True, capture_output=True)

        for name in ("earth", "phobos"):
            lab.run("kill", name + "-1")
            lab.run("start", name + "-1")
            wait_for(lambda: status(name)["answering"], 30, "no verdict: the upgrade")
        lab.post_edits("earth", b'{"zone": "earth.", "add": ["first.earth. 300 IN A 10.0.0.1"]}\n')
        time.sleep(3)
        run("backup", f / "backup", "--dir", lab.folder, "--island", "phobos")
        lab.run("kill", "phobos-1")
        run("restore", f / "backup", lab.folder / "phobos-1/node.toml", "--replace")
        lab.run("start", "phobos-1")

        def kept():
            return [
                each
                for each in status("earth")["feeds"]["subscribers"]
                if each["island"] == "tharsis"
            ]

        wait_for(kept, 60, "no verdict: the stand-in")
        time.sleep(1)
        lab.run("kill", "earth-1")
        time.sleep(6)
        if "--control" not in sys.argv:
            lab.run("kill", "tharsis-1")
            lab.run("start", "tharsis-1")
        time.sleep(12)
        lab.run("start", "earth-1")
        wait_for(lambda: status("earth")["answering"], 30, "no verdict: Earth's start")
        for day in (1, 2, 31, 62):
            time.sleep(10)
            lab.post_edits(
                "earth",
                json.dumps(
                    {"zone": "earth.", "add": [f"day{day}.earth. 300 IN A 10.0.0.1"]}
                ).encode()
                + b"\n",
            )
            lab.run("skip", "--to", day * DAY)
        time.sleep(12)
        now = status("earth")
        held = {
            each["island"]: each["backlog_bytes"]
            for each in now["feeds"]["subscribers"]
            if each["origin"] == "earth"
        }
        print(*now["alarms"], sep="\n")
        print(
            f"after 62 days Earth keeps history for {held} (bytes), with the alarms {[each['kind'] for each in now['alarms']]}"
        )
        sys.exit(1 if held.get("tharsis") else 0)
