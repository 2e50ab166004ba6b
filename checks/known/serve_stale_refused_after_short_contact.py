"""Input: Tharsis holds 2,000 of Earth's names on demand, and is restored from a backup. One thin contact of 20 s then
brings a heartbeat from Earth, but not all of the names again. A blackout follows, and the operator orders `serve-stale`.
With `--control`, that contact is left out.
Fault: The heartbeat ends the feed's wait for its origin, and the order and the alarm `withheld` both go by that wait
alone. The partial replica is withheld until all of its names have come. So the order is refused, no alarm is raised, and
every held name misses for the whole blackout.
Right: After the order, a held name is answered.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import base64

NAMES = 2000
control = sys.argv[1:] == ["--control"]

with scratch() as f:
    records = [f'h{i} TXT "{base64.b64encode(os.urandom(180)).decode()}"' for i in range(NAMES)]
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", *records)], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    thin = [] if control else [contact("earth", "tharsis", 0.1, DAY, DAY + 20, bits_per_s=64_000)]
    with lab_up(
        f,
        islands,
        [
            contact("earth", "tharsis", 0.1, 0, 3600),
            *thin,
            contact("earth", "tharsis", 0.1, 15 * DAY),
        ],
    ) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def order(*words):
            return subprocess.run(
                [PRODUCT, *words, "--dir", lab.folder, "--island", "tharsis"],
                capture_output=True,
                text=True,
            )

        def look(i):
            return http(f"{tharsis['http']}/v1/lookup?name=h{i}.earth&type=TXT")[0]

        wait_for(
            lambda: [look(i) for i in range(NAMES)] == [200] * NAMES, 120, "no verdict: the names"
        )
        lab.run("skip", "--to", 7200)
        need(order("backup", f / "backup").returncode == 0, "no verdict: the backup failed")
        lab.kill(tharsis)
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "tharsis-1")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"],
            30,
            "no verdict: the restored island",
        )
        lab.run("skip", "--to", DAY)
        time.sleep(24)
        lab.run("skip", "--to", 2 * DAY)
        time.sleep(2)
        alarms = [each["kind"] for each in http(tharsis["http"] + "/v1/status")[1]["alarms"]]
        done = order("serve-stale", "earth")
        print((done.stdout + done.stderr).strip())
        answered = sum(look(i) == 200 for i in range(0, NAMES, 20))
        print(
            f"the alarms are {alarms}; serve-stale exits {done.returncode}; {answered} of 100 held names are then answered"
        )
        sys.exit(0 if answered == 100 else 1)
