"""Input: A lone gateway is formed from 100,000 zone files of seven names each, backed up, and
restored from that backup.
Gap: The restore, during which the island is down, takes three to five times as long as forming
it from the text files did.
Right: It takes at most 1.5 times as long as `form`, in the same run.
Cause: A restore loads, checks and rebuilds every zone, on one thread.
Run from the root of a checkout. Exits 1 while the gap is there."""

from rig import *
import socket

ZONES = 100_000


def timed(work):
    began = time.monotonic()
    assert work(), sh("tail -n 5 *.log")
    return time.monotonic() - began


def hosts(count):
    return "".join(f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}\n" for i in range(count))


def up(name, ip):
    """The HTTP port opens a moment after the DNS port."""
    node = start(name, ip, 90)
    assert node.up and wait(lambda: socket.create_connection((ip, 8053), 1).close() or True), sh(
        f"tail {name}.log"
    )
    return node


init("earth", 1, EARTH, {"earth.": ""} | {f"z{i}.earth.": hosts(5) for i in range(ZONES)})
formed = timed(lambda: form("earth") or True)
node = up("earth", EARTH)
assert "sound backup" in order("backup saved")
node.terminate()
node.wait()
restored = timed(
    lambda: "start the gateways" in sh(f"{II} restore --replace saved earth/earth-1.toml", 150)
)
assert start_and_resume("earth", EARTH).up, sh("tail earth.log")
assert ask(EARTH, f"h4.z{ZONES - 1}.earth.").answer, "a zone is gone"
verdict(
    restored <= 1.5 * formed,
    f"restored in {restored:.1f} s, {restored / formed:.1f} times the {formed:.1f} s of form",
)
