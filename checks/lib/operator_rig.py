"""A headquarters of one gateway with sites made by `site add`, on loopback addresses."""
import json
from rig import *

HQ = "127.0.1.1"


def at(name):
    return HQ if name == "hq" else f"127.0.{10 + int(re.sub(r'[^0-9]', '', name))}.1"


def cli(name, words):
    return sh(f"{II} {words} --config {name}/{name}-1.toml </dev/null")


def headquarters(zones, suffixes="hq."):
    init("hq", 1, HQ, zones, f"--suffix {suffixes}")
    form("hq")
    node = start("hq", HQ)
    assert node.up, open("hq.log").read()
    return node


def add_site(name, more="", rate=512000):
    out = cli(
        "hq",
        f"site add {name} --out {name} --host {at(name)} --suffix {name}.fleet. --headquarters {HQ}:4556 --bits-per-s {rate} {more}",
    )
    assert "Added" in out, out
    open(f"{name}/zones/{name}.fleet.zone", "a").write("bridge A 192.0.2.9\n")


def start_site(name):
    node = bg(f"{II} node {name}/{name}-1.toml --form", f"{name}.log")
    assert wait(lambda: "Island" in cli(name, "status")), open(f"{name}.log").read()
    return node


def cap(name, count):
    """Puts a daily cap on a site's link."""
    head, *contacts = cli("hq", "party export").split("[[contacts]]")
    contacts = [
        f"{each.rstrip()}\nmax_bytes_per_day = {count}\n\n" if f'"{name}"' in each else each
        for each in contacts
    ]
    open("plan.toml", "w").write("[[contacts]]".join([head, *contacts]))
    out = cli("hq", "plan replace plan.toml")
    assert "in force" in out, out
    assert wait(lambda: "max_bytes_per_day" in cli(name, "party export"))


def use_up_share(zone="hq.", reached=True):
    """Makes about 250 kB of changes that do not compress."""
    with open("changes.jsonl", "w") as file:
        for i in range(40):
            print(
                json.dumps(
                    {
                        "zone": zone,
                        "add": [
                            f'h{i}-{j}.{zone} 300 IN TXT "{os.urandom(50).hex()}"'
                            for j in range(100)
                        ],
                    }
                ),
                file=file,
            )
    assert "Saved 40" in cli("hq", "update changes.jsonl")
    assert not reached or wait(
        lambda: "link-capped" in cli("hq", "status"), 40
    ), "the cap was not reached"


def seconds_for(name, query, patience):
    began = time.monotonic()
    return (
        round(time.monotonic() - began, 1)
        if wait(lambda: time.sleep(0.4) or ask(at(name), query).answer, patience)
        else None
    )
