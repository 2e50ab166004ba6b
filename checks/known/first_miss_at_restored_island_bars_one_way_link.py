"""Input: Tharsis has a one-way link of 1 s to Earth, and a way of 8 s in both directions through an orbiter. Nothing is lost.
Earth is restored before the two have met. A host at Tharsis misses a name, and when that is answered, another.
Fault: Earth acknowledges the first request without reading it. Tharsis takes the stall for a failure of the one-way link,
and sends later requests the slow way.
Right: The second miss takes the direct link, and is answered within 13 s (1 s there, 8 s back).
Cause: StreamState.receive drops what names no epoch, and StreamLeader reports the resend to Backlog.unanswered.
--control leaves the restore out. Run from the root of a checkout. Exits 1 while the fault is there."""
import shutil
import sys

from lab import *


def run(*words):
    done = subprocess.run(
        [PRODUCT, *map(str, words)], stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    need(done.returncode == 0, f"no verdict: {done.stderr}")


with scratch() as f:
    zones = [write_zone(f, "earth."), write_zone(f, "lib.earth.")]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    contacts = [
        contact("earth", "orbiter", 8, start_s=DAY),
        contact("orbiter", "tharsis", 0.05, start_s=DAY),
        contact("tharsis", "earth", 1, start_s=DAY, both_ways=False),
    ]
    with lab_up(f, islands, contacts, ["orbiter"]) as lab:
        earth, tharsis = (lab.nodes(name)[0] for name in islands)
        if "--control" not in sys.argv:
            run("backup", f / "backup", "--dir", lab.folder, "--island", "earth")
            lab.kill(earth)
            shutil.rmtree(earth["data"])
            run("restore", f / "backup", lab.folder / "earth-1/node.toml")
            lab.run("start", "earth-1")
            wait_for(
                lambda: http(earth["http"] + "/v1/status")[1]["answering"],
                40,
                "no verdict: Earth answers",
            )

        def answered(name):
            return http(f"{tharsis['http']}/v1/lookup?name={name}")[0] != 202

        answered("ns.lib.earth")
        lab.run("skip", "--to", DAY - 2)
        first = wait_for(lambda: answered("ns.lib.earth"), 150, "the first miss is answered")
        before = lab.link("tharsis", "earth")["bundles"]
        second = wait_for(lambda: answered("other.lib.earth"), 60, "the second miss is answered")
        direct = lab.link("tharsis", "earth")["bundles"] - before
        print(
            f"the first miss took {first:.0f} s, and the second {second:.0f} s, with {direct} bundles on the direct link"
        )
        sys.exit(0 if second < 13 else 1)
