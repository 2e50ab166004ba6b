"""Input: A fleet of a headquarters and two sites, all on working links of 50 ms. The ship has never had to do with the
depot. Its operator runs `preload` for www.depot.fleet., once, and is told that the name is "asked for in the next contact".
The link stays up for 25 s more, which is hundreds of round trips. Then headquarters stops, as in an outage.
Fault: The name was never asked for, and `names list --pending` does not have it. It misses for the whole outage.
Right: The name is held, as it is when a host has missed it once.
Promises: docs/guide/existing-dns.md ("asks for each name of a file as a miss would"), E8, and the row on preloaded names
in docs/design/promises.md.
Cause: For a name whose holder the site has yet to learn, Partials.want only inquires after the holder, and counts on a
ticket to ask again when the answer comes. Outside.preload leaves no ticket, and keeps no note of the name.
With --control, a host misses the name once, in place of the preload.
Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

HQ, SITES, NAME = "127.0.1.1", {"ship": "127.0.2.1", "depot": "127.0.3.1"}, "www.depot.fleet."


def at(name, words):
    return order(words, name, SITES.get(name, HQ))


def run(name, ip, apex):
    node = bg(f"{II} node {name}/{name}-1.toml --form", f"{name}.log")
    assert wait(lambda: ask(ip, apex, "SOA", timeout=0.3).answer, 60), open(f"{name}.log").read()
    return node


init("hq", 1, HQ, {"hq.": ""})
headquarters = run("hq", HQ, "hq.")
for site, ip in SITES.items():
    said = at(
        "hq",
        f"site add {site} --out {site} --host {ip} --headquarters {HQ}:4556 --bits-per-s 2000000 --delay-s 0.05 --suffix {site}.fleet.",
    )
    assert os.path.isdir(site), said
    run(site, ip, site + ".fleet.")
at("depot", f"update --zone depot.fleet. --add '{NAME} 300 IN A 192.0.2.2'")
assert wait(lambda: ask(HQ, NAME).answer), "headquarters does not reach the depot"
assert wait(lambda: ask(SITES["ship"], "ns.hq.").answer), "the ship does not reach headquarters"

if "--control" in sys.argv:
    ask(SITES["ship"], NAME)
else:
    open("names.txt", "w").write(NAME + "\n")
    said = at("ship", "preload names.txt")
    print("preload says:", " ".join(said.split()))
    assert "0 refused" in said, said
time.sleep(25)
print("names list --pending says:", " ".join(at("ship", "names list --pending").split()))
headquarters.kill()
headquarters.wait()
held = bool(ask(SITES["ship"], NAME).answer)
verdict(held, f"in the outage the name {'is answered' if held else 'misses'}")
