"""Parties with small disks, of this version or, with --old=NAMES, of 0.7."""
import sys
import base64
import glob
import os
import random

from releases_rig import release

if "RELEASED" not in os.environ and any(each.startswith("--old=") for each in sys.argv):
    os.environ["RELEASED"] = release("4e555b16f")
from fleet_rig import *

OLD = os.environ.get("RELEASED", "") + "/bin/interisland"
OLDS = next((a[6:].split(",") for a in sys.argv if a.startswith("--old=")), [])


def program(name):
    return OLD if name in OLDS or "all" in OLDS else II


CONFIG, T0 = {}, time.monotonic()


def say(*a):
    return print(f"[{time.monotonic() - T0:4.0f}]", *a)


def build(islands, relays, links, disks):
    for name in (*islands, *relays):
        address(name)

    def near(name):
        return [each[1 - each.index(name)] for each in links if name in each[:2]]

    together(
        [
            init_command(name, n, zones, near(name), more).replace(II, program(name), 1)
            for n, (name, (zones, more)) in enumerate(islands.items(), 1)
        ]
        + [
            f"{program(name)} init {name} --relay --dir {name} --number {n} --host {IPS[name]} "
            + " ".join(f"--neighbour {e}={IPS[e]}:4556" for e in near(name))
            for n, name in enumerate(relays, 20)
        ]
    )
    for name in IPS:
        CONFIG[name] = config = pathlib.Path(glob.glob(f"{name}/{name}*.toml")[0])
        open(f"{name}/federation.toml", "w").write(
            "\n".join(open(f"{e}/party.toml").read() for e in IPS)
            + "".join(link(*e) for e in links)
        )
        must(
            f"mkdir disk-{name}; mount -t tmpfs -o size={disks.get(name, 2000)}m,mode=700 none disk-{name}"
        )
        config.write_text(
            re.sub(r"(?m)^data = .*", f'data = "{D}/disk-{name}/data"', config.read_text())
        )
        launch(name, "" if name in relays else "--form")
    for name in islands:
        assert wait(lambda: "14" not in look(name, "up.invalid.").codes, 120), open(
            f"{name}.log"
        ).read()


def launch(name, more=""):
    NODES[name] = bg(f"{program(name)} node {CONFIG[name]} {more}", f"{name}.log")


def free(name):
    return shutil.disk_usage(f"disk-{name}").free >> 20


def leave(name, mib=None):
    """Another program leaves so much free, or gives its room back."""
    must(f"rm -f disk-{name}/filler")
    if mib is not None:
        must(f"fallocate -l {free(name) - mib}M disk-{name}/filler")


def status(name):
    if os.path.exists(f"{name}/operator.token"):
        return get(name, "/v1/status")
    return json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{IPS[name]}:8053/v1/status", timeout=10
        )
    )


def kinds(name):
    return sorted({e["kind"] for e in status(name)["alarms"]})


def held(name, zone):
    return next(
        (z["serial"] for z in status(name)["zones"] if z["zone"] == zone and z.get("whole", True)),
        None,
    )


def keys(version, zone):
    text = base64.b64encode(random.Random(version).randbytes(90_000)).decode()
    return (
        [
            f'k{n}.{zone} 300 IN TXT "{text[n * 400:n * 400 + 200]}" "{text[n * 400 + 200:n * 400 + 400]}"'
            for n in range(300)
        ]
        if version
        else []
    )


VERSION = {}


def churn(name, zone, count):
    for _ in range(count):
        v = VERSION.get(zone, 0)
        serial = update(name, zone, *keys(v + 1, zone), delete=keys(v, zone))
        VERSION[zone] = v + 1
    return serial


def meter(a, b):
    must(
        f"nft add table ip m_{a}_{b}; nft add chain ip m_{a}_{b} c '{{ type filter hook input priority -1; }}'; nft add rule ip m_{a}_{b} c ip saddr {IPS[a]} ip daddr {IPS[b]} udp dport 4556 counter"
    )
    return lambda: int(re.search(r"bytes (\d+)", sh(f"nft list table ip m_{a}_{b}"))[1])


def timed(what, check, seconds):
    t = time.monotonic()
    ok = wait(lambda: time.sleep(0.4) or check(), seconds)
    say(what, f"after {time.monotonic() - t:.0f} s" if ok else f"NOT in {seconds} s")
    return ok


def errors():
    print(sh("grep -E -A3 'ERROR|Exception' *.log | cut -c1-260 | head -30"))
