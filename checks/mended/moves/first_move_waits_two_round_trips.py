"""Input: Earth is 600 s from Mars and Io, and has never exchanged a message with Io. Mars gives
lab.earth. to Io, which adds a new public zone under it. Nothing is hidden.
Fault: the zone misses at Mars for two round trips, 2,400 s.
Right: one round trip, in which Earth hears the offer and its deed comes back.
Promise: O4.
With --control an earlier move has shown the formats. Run from the root of a checkout. Exits 1 while
the fault is there."""
import subprocess
import sys
import time

from lab import PRODUCT, contact, island, lab_up, need, scratch, values, write_zone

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
    contacts = [contact("mars", "earth", 600), contact("mars", "io", 0.05)]
    with lab_up(f, islands, contacts) as lab:
        start = time.monotonic()
        skipped = 0
        entry = order("mars", "party", "export", "io")
        earlier = ["warm.earth."] if "--control" in sys.argv else []
        if earlier:
            give(*earlier)
        for _ in range(6):
            skip(650)
        give(*earlier, "lab.earth.")
        trips = 0
        while trips < 8 and "lab.earth. (offered)" in order("io", "party", "list"):
            skip(620)
            trips += 1
        order("io", "zone", "add", write_zone(f, ZONE, "db A 10.0.0.5"))
        while trips < 8 and not at_mars():
            skip(620)
            trips += 1
        print(f"the zone missed at Mars for {trips} light times")
        sys.exit(1 if trips > 3 else 0)
