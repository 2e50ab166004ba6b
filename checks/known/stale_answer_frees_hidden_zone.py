"""Input: Earth is 600 s from Mars and Io. lab.earth. goes to Io and back. Earth hides
vault.lab.earth., the suffix goes to Io again, and Io adds that zone from a file of its own. Both
islands hear each move by itself.
Fault: Earth's answer to the first question arrives after the third move and ends the wait. Mars
gets the hidden records until Earth's next message arrives.
Right: the zone is held back, and then hidden. None of feeds.md's three cases applies.
Promises: G13, O4. Cause: Vetting.answered matches an answer by its suffix, not by its question.
With --control the first two moves are left out. Run from the root of a checkout. Exits 1 while the
fault is there."""
import subprocess
import sys
import time

from lab import PRODUCT, contact, island, lab_up, need, scratch, values, write_zone

ZONE = "vault.lab.earth."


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
        give("warm.earth.")  # so that each knows the other's format
        for _ in range(6):
            skip(650)
        if "--control" not in sys.argv:
            give("warm.earth.", "lab.earth.")
            skip(200)
            give("warm.earth.")
            skip(450)
            skip(200)
        order("earth", "hide", ZONE)
        give("warm.earth.", "lab.earth.")
        order("io", "zone", "add", write_zone(f, ZONE, "db A 10.66.66.66"))
        seen = []
        for _ in range(6):
            skip(250)
            seen.append(at_mars())
        print(f"Mars gives, every 250 s: {seen}")
        sys.exit(1 if any(seen) else 0)
