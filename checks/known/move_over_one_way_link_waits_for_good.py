"""Input: Earth can send to Mars, but from 1,000 s on nothing reaches Earth. Mars gives lab.earth.
to Io, and Earth takes that with --local. Io adds a new public zone under it. Nothing is hidden.
Fault: the zone misses at Mars, under `hiding-unheard`, for as long as Earth cannot be reached.
Right: it is published once Earth's word arrives, as in 4801db56.
Promise: O4. Cause: HiddenMoves.suffixesMoved no longer answers unasked. The fix's cost names this.
With --control the link stays two-way. Run from the root of a checkout. Exits 1 while the fault is
there."""
import subprocess
import sys
import time

from lab import PRODUCT, contact, http, island, lab_up, need, scratch, values, write_zone

ZONE = "new.lab.earth."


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


def give(*suffixes):
    """Io gets these suffixes beside its own, and loses any other."""
    listed = ", ".join(f'"{each}"' for each in ("io.", *suffixes))
    (f / "party.toml").write_text(entry.replace('["io."]', f"[{listed}]"))
    order("mars", "party", "add", f / "party.toml")
    time.sleep(2)


def skip(seconds):
    global skipped
    skipped += seconds
    lab.run("skip", "--to", skipped + int(time.monotonic() - start))
    time.sleep(3)


def at_mars():
    lab.ask(lab.nodes("mars")[0], "db." + ZONE)
    time.sleep(1)
    return values(lab.ask(lab.nodes("mars")[0], "db." + ZONE))


with scratch() as f:
    islands = {"mars": island("mars.", [], ["*.earth."], nodes=1)}
    for name in ("earth", "io"):
        islands[name] = island(name + ".", [write_zone(f, name + ".")], nodes=1)
    contacts = [
        contact("mars", "earth", 0.05, 0, 1000),
        contact("earth", "mars", 0.05, 1001, both_ways="--control" in sys.argv),
        contact("mars", "io", 0.05),
    ]
    with lab_up(f, islands, contacts) as lab:
        start = time.monotonic()
        skipped = 0
        entry = order("mars", "party", "export", "io")
        give("warm.earth.")  # so that each knows the other's format
        time.sleep(3)
        skip(2000)
        give("warm.earth.", "lab.earth.")
        order("earth", "party", "add", f / "party.toml", "--local")
        order("io", "zone", "add", write_zone(f, ZONE, "db A 10.0.0.5"))
        for _ in range(3):
            skip(4000)
        seen = at_mars()
        alarms = http(lab.nodes("io")[0]["http"] + "/v1/status")[1]["alarms"]
        print(f"after three hours Mars gives {seen}; Io has {[each['kind'] for each in alarms]}")
        sys.exit(0 if seen else 1)
