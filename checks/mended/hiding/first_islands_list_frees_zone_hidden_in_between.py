"""Input: vault.lab.earth. is public at Earth. With Io cut off, its suffix moves to Luna, which hides the zone and adds a record, and then to Io.
Earth hears each move by itself. Io's link returns while Earth and Luna are out of reach, and Io adds the zone from a file of its own. Then Earth is heard.
Fault: Io publishes the zone at once, as Earth's old list has it. It stays published after Earth has named Luna, until Luna is heard.
Right: It stays hidden.
Promises: G13, O4.
With --control Io is not cut off. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *

VAULT = "vault.lab.earth."
SECRET = "db A 10.66.66.66"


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


def give(suffix, heir):
    """One order gives the heir this suffix, and takes any other from Luna and Io."""
    (f / "party.toml").write_text(entries.replace(f'["{heir}."]', f'["{heir}.", "{suffix}"]'))
    order("mars", "party", "add", f / "party.toml")
    time.sleep(3)


def leaks():
    count = 0
    for _ in range(20):
        time.sleep(0.5)
        count += bool(values(lab.ask(lab.nodes("mars")[0], "db." + VAULT)))
    return count


def reconnect_io(suffix):
    lab.run("skip", "--to", 3600)
    time.sleep(3)
    lab.run("skip", "--to", 7200)
    time.sleep(3)
    lab.run("link", "up", "io", "mars")
    lab.run("skip", "--to", 10800)
    wait_for(
        lambda: suffix in order("io", "party", "export", "io"), 60, "no verdict: Io hears the move"
    )


with scratch() as f:
    names = ("earth", "luna", "io")
    islands = {"mars": island("mars.", [], nodes=1)}
    for name in names:
        islands[name] = island(name + ".", [write_zone(f, name + ".")], nodes=1)
    islands["earth"]["zones"].append(write_zone(f, VAULT))
    islands["io"]["replicate"] = ["earth."]
    with lab_up(f, islands, [contact("mars", name, 0.05) for name in names]) as lab:
        entries = order("mars", "party", "export", "luna", "io")
        if "--control" not in sys.argv:
            lab.run("link", "down", "io", "mars")
        give("lab.earth.", "luna")
        order("luna", "hide", VAULT)
        order("luna", "zone", "add", write_zone(f, VAULT, SECRET, serial=3), "--force")
        give("lab.earth.", "io")  # Luna must hear this, and sign
        lab.run("link", "down", "luna", "mars")
        lab.run("link", "down", "earth", "mars")
        reconnect_io("lab.earth.")
        order("io", "zone", "add", write_zone(f, VAULT, SECRET, serial=5), "--force")
        first = leaks()
        lab.run("link", "up", "earth", "mars")
        lab.run("skip", "--to", 18000)
        time.sleep(8)
        second = leaks()
        print(f"Of 20 lookups at Mars, {first} got the hidden record before Earth was heard")
        print(f"and {second} after it")
        sys.exit(1 if first or second else 0)
