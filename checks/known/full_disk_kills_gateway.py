"""Input: Tharsis has one gateway, on a disk of its own, and has fetched one Earth name. The disk fills (here the tmpfs is
resized) just as a call changes a TTL in each of 60 zones, so that a write to the store fails before one to the log does.
Under an ordinary load of updates and misses the same happens at about one full disk in five, to followers too.
Fault: Within 5 s the process ends with "stopping, as the thread state failed ... No space left on device". Local names no
longer resolve, and a gateway that is started again on that disk answers nothing.
Right: The gateway leaves the log, and stays up for lookups.
Promise: N6, and "a write fails: the node leaves the log, and stays up for lookups" (docs/design/cluster.md).
Cause: RocksStore.scan first flushes PendingWrites, which stay pending after a failed write, so from then on every scan throws.
Only Applier.guarded catches that. The state loop's timers (Asking.showAlarms on every node, each StateModule.lead on a
leader) scan unguarded, and GatewayProcess's handler of uncaught exceptions halts the process.
--control leaves 200 MiB, so that the disk is nearly full but no write fails.
Run from the root of a checkout, as root or with user namespaces. Exits 1 while the fault is there."""
import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv],
        os.environ | {"OWN_MOUNTS": "1"},
    )
import ctypes
import shutil
from lab import *

CONTROL, REMOUNT = "--control" in sys.argv, 32
ZONES, POOL = [f"z{i}.tharsis." for i in range(60)], ".".join(["p" * 55] * 4)

with scratch() as f:
    disk = f / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)

    def resize(size):
        return ctypes.CDLL(None).mount(None, bytes(disk), None, REMOUNT, b"size=%d" % size)

    own = [write_zone(f, zone, *(f"{POOL} A 10.0.0.{i}" for i in range(50))) for zone in ZONES]
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", own, nodes=1),
    }
    try:
        with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
            node = lab.nodes("tharsis")[0]
            config, log = (
                lab.folder / node["name"] / "node.toml",
                lab.folder / node["name"] / "node.log",
            )
            lab.kill(node)
            subprocess.run(["mv", node["data"], disk], check=True)
            config.write_text(config.read_text().replace(node["data"], str(disk / "data")))
            subprocess.run([PRODUCT, "vouch", config], check=True, stdout=subprocess.DEVNULL)
            lab.run("start", node["name"])
            wait_for(lambda: values(lab.ask(node, "ns.earth.")), 30, "the Earth name")

            def answers():
                with suppress(*NO_REPLY):
                    return values(lab.ask(node, "ns." + ZONES[0])) == ["192.0.2.53"]

            for attempt in range(1, 4):
                wait_for(
                    lambda: not http(node["http"] + "/v1/status")[1]["alarms"],
                    30,
                    "a sound gateway",
                )
                lines = "\n".join(
                    json.dumps({"zone": zone, "add": [f"{POOL}.{zone} {attempt} IN A 10.0.0.0"]})
                    for zone in ZONES
                )
                resize(shutil.disk_usage(disk).used + (200 << 20 if CONTROL else 100 << 10))
                with suppress(*NO_REPLY):
                    http(
                        node["http"] + "/v1/updates",
                        lines.encode(),
                        Authorization="Bearer " + lab.endpoints["token"],
                    )
                time.sleep(7)
                if not any(answers() for _ in range(3)):
                    lines = log.read_text().splitlines()
                    print(
                        *[
                            line
                            for line in lines
                            if "ERROR" in line
                            or "UncheckedIO" in line
                            or "\tat interisland" in line
                        ][:11],
                        sep="\n",
                    )
                    fail(
                        f"on full disk number {attempt} the gateway stopped answering local names; its process has ended: {any('stopping, as' in line for line in lines)}"
                    )
                resize(600 << 20)
            print(f"the gateway answered through {attempt} {'nearly ' * CONTROL}full disks")
    finally:
        subprocess.run(["umount", "-l", disk])
