"""Input: Luna is gone for good while Earth has a request outstanding there. Hours later, Earth's operator runs
`party remove luna`.
Fault: The ticket is answered `refused`, but Earth keeps `misses-unanswered luna` and `unacknowledged luna` for good.
Their advice is to check an island that no longer exists. `status` exits with 5 until the
gateway is restarted, and real trouble is hidden behind them.
Right: `status` exits with 0 soon after the removal.
Promises: H3 (each alarm clears by itself), H2 and O11.
Cause: Asking.showAlarms and StreamAlarms.check go on judging the requests and streams of a party that has left the
federation. Nothing discards those, and Stalls never looks again at a wait that was once overdue.
Run from the root of a checkout. Exits 1 while the fault is there. With --control nothing is outstanding at the removal."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "luna", 1.3)]) as lab:

        def run(*words):
            return subprocess.run(
                [PRODUCT, *words, "--dir", lab.folder, "--island", "earth"],
                capture_output=True,
                text=True,
            )

        time.sleep(6)
        lab.run("kill", "luna-1")
        if "--control" not in sys.argv:
            need(
                http(lab.nodes("earth")[0]["http"] + "/v1/lookup?name=ns.luna")[0] == 202,
                "no verdict: no miss",
            )
        time.sleep(12)
        lab.run("skip", "--to", 6 * 3600)
        time.sleep(22)
        need(run("party", "remove", "luna").returncode == 0, "no verdict: the removal failed")
        for days in (1, 30, 60):
            lab.run("skip", "--to", days * DAY)
            time.sleep(12)
        status = run("status")
        print(status.stdout)
        print(
            f"60 days after the removal, `status` exits with {status.returncode}: {status.stdout.splitlines()[0]}"
        )
        sys.exit(1 if status.returncode else 0)
