"""Input: Earth hides vault.earth., and is cut off. The authority, Mars, gives that suffix to Luna, and then to Io instead. Io adds the zone
from a file of its own. Then Earth's links return.
Fault: Io asks only Luna, which has not heard Earth and yet says that it has named all hidden zones. Mars reads the zone, also after Earth is heard.
Right: The zone misses until Earth is heard, and is then hidden.
Promises: G13, O4. Cause: HiddenMoves.tell sends Ceded while the sender's own Vetting doubt is open, and finishEntry takes Hidden only from the last owner.
With --control the suffix goes straight to Io. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from itertools import combinations
from lab import *


def order(at, *words):
    done = subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", at],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def seen():
    return any(
        time.sleep(0.5) or values(lab.ask(lab.nodes("mars")[0], "db.vault.earth."))
        for _ in range(16)
    )


with scratch() as f:
    islands = {"mars": island("mars.", [], nodes=1)} | {
        name: island(name + ".", [write_zone(f, name + ".")], nodes=1)
        for name in ("earth", "luna", "io")
    }
    with lab_up(
        f, islands, [contact(a, b, 0.05) for a, b in combinations(islands, 2) if "mars" in (a, b)]
    ) as lab:
        order("earth", "hide", "vault.earth.")
        order("earth", "zone", "add", write_zone(f, "vault.earth.", "db A 10.66.66.66"))
        entries = order("mars", "party", "export", "luna", "io")
        lab.run("link", "down", "earth", "mars")
        for heir in ("io",) if "--control" in sys.argv else ("luna", "io"):
            (f / "party.toml").write_text(
                entries.replace(f'["{heir}."]', f'["{heir}.", "vault.earth."]')
            )
            order("mars", "party", "add", f / "party.toml")
            wait_for(
                lambda: "vault.earth." in order("io", "party", "export", heir),
                30,
                "no verdict: Io hears of the move",
            )
        order("io", "zone", "add", write_zone(f, "vault.earth.", "db A 10.66.66.66", serial=5))
        during = seen()
        lab.run("link", "up", "earth", "mars")
        lab.run("skip", "--to", 600)
        wait_for(
            lambda: "zone-moved"
            in str(http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]["alarms"]),
            60,
            "no verdict: Earth hears",
        )
        time.sleep(8)
        after = seen()
        print(
            f"Mars read the hidden zone: {during} while Earth was cut off, {after} after it was heard"
        )
        sys.exit(1 if during or after else 0)
