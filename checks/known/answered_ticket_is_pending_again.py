"""Input: A client at Tharsis has two answered tickets. One is for a fetched name, which the operator lets go with `names drop`.
The other was answered by a whole copy of its zone, from which the operator unsubscribes during an outage. The client reads both again.
Fault: Each goes back from 200 to 202, the second for as long as the outage lasts.
Right: A ticket that gave 200 never gives 202 again, and is not lost. The orders may keep its name, or be refused.
K30. Promises: B17, T4.
With --control neither order is given. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

control = "--control" in sys.argv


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
    zones = [write_zone(f, zone, "www A 10.0.0.1") for zone in ("shop.earth.", "depot.earth.")]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.3)]) as lab:

        def call(path):
            return http(lab.nodes("tharsis")[0]["http"] + path, Requester="a secret of this client")

        tickets = {
            zone: call(f"/v1/lookup?name=www.{zone}")[1]["ticket"]
            for zone in ("shop.earth.", "depot.earth.")
        }

        def code(zone):
            return call("/v1/tickets/" + tickets[zone])[0]

        wait_for(
            lambda: all(code(zone) == 200 for zone in tickets),
            30,
            "no verdict: the tickets are answered",
        )
        step(order("tharsis", "subscribe", "depot.earth."))
        wait_for(
            lambda: order("tharsis", "zone", "export", "depot.earth.").returncode == 0,
            30,
            "no verdict: the zone is whole",
        )

        def after(zone, *words):
            if not control:
                done = order("tharsis", *words)
                need(done.returncode in (0, 1), f"no verdict: {done.stderr}")
                print((done.stdout + done.stderr).strip())
            codes = []
            for _ in range(80):
                codes.append(code(zone))
                time.sleep(0.1)
            return sum(each in (202, 404) for each in codes)

        dropped = after("shop.earth.", "names", "drop", "www.shop.earth.")
        lab.run("link", "down", "earth", "tharsis")
        unsubscribed = after("depot.earth.", "unsubscribe", "depot.earth.")
        print(
            f"of 80 reads of an answered ticket, {dropped} were pending or lost after `names drop`, and {unsubscribed} after `unsubscribe`"
        )
        sys.exit(1 if dropped or unsubscribed else 0)
