"""Input: A signed zone of 200,000 names (800,000 records) enters a lone gateway by `zone add`, and
then by `primary add` from Knot.
Gap: The AXFR takes about four times as long as Knot's, and at times more. The file takes three
to four times as long as Knot needs to load it.
Right: Each takes at most 4 times Knot's time in the same run.
Cause: The zone's parts go through the log only once it is built and checked, in code that a
fresh process has yet to compile.
Run from the root of a checkout. Exits 1 while the gap is there."""

from rig import *
import base64
import random
import socket

KNOT, SECONDARY, ZONE, NAMES = "127.0.2.1", "127.0.2.2", "big.earth.", 200_000


def timed(work):
    began = time.monotonic()
    assert work(), sh("tail -n 5 *.log")
    return time.monotonic() - began


def signed(serial):
    """The zone's text. Its signatures are random bytes, as real ones are to a compressor."""
    dice = random.Random(serial)

    def signature(rtype):
        return (
            f"RRSIG {rtype} 13 3 300 2030010{serial}000000 20260101000000 1234 {ZONE} "
            f"{base64.b64encode(dice.randbytes(64)).decode()}"
        )

    return (
        HEAD.format(ZONE, serial)
        + f"@ {signature('SOA')}\n"
        + "".join(
            f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}\nh{i} {signature('A')}\n"
            f"h{i} NSEC h{i + 1} A RRSIG NSEC\nh{i} {signature('NSEC')}\n"
            for i in range(NAMES)
        )
    )


def knot(name, ip, zone, settings):
    os.mkdir(name)
    algorithm, owner, secret = keytext().split(":")
    open(f"{name}/conf", "w").write(
        f"server:\n  rundir: {D}/{name}\n  listen: {ip}@53\n"
        f"  udp-workers: 2\n  tcp-workers: 2\n  background-workers: 2\n"
        f"database:\n  storage: {D}/{name}\n"
        f"key:\n  - id: {owner}\n"
        f"    algorithm: {algorithm}\n    secret: {secret}\n"
        f"remote:\n  - id: primary\n    address: {KNOT}\n"
        f"  - id: gateway\n    address: {EARTH}\n    via: {ip}\n"
        f"acl:\n  - id: keyed\n    key: {owner}\n    action: [transfer, update]\n"
        f"  - id: local\n    address: 127.0.0.0/8\n    action: transfer\n"
        f"zone:\n  - domain: {zone}\n    storage: {D}/{name}\n    acl: [keyed, local]\n"
        f"    zonefile-sync: -1\n    journal-max-usage: 2G\n"
        + "".join(f"    {line}\n" for line in settings)
    )
    return bg(f"knotd -c {name}/conf", f"{name}.log")


def up(name, ip):
    """The HTTP port opens a moment after the DNS port."""
    node = start(name, ip, 90)
    assert node.up and wait(lambda: socket.create_connection((ip, 8053), 1).close() or True), sh(
        f"tail {name}.log"
    )
    return node


tools("knotd")
open("big.zone", "w").write(signed(1))
init("earth", 1, EARTH, {"earth.": ""})
form("earth")
load = timed(
    lambda: knot("primary", KNOT, ZONE, [f"file: {D}/big.zone"])
    and wait(lambda: ask(KNOT, ZONE, "SOA", timeout=0.05).answer)
)
copy = timed(
    lambda: knot("secondary", SECONDARY, ZONE, ["master: primary"])
    and wait(lambda: ask(SECONDARY, ZONE, "SOA", timeout=0.05).answer)
)
node = up("earth", EARTH)
add = timed(lambda: "Added" in order("zone add big.zone"))
node.kill()
node.wait()
must("rm -r earth/data earth/earth-1.epoch")
must(f"{II} form --new earth/earth-1.toml >/dev/null")
up("earth", EARTH)
follow = timed(
    lambda: order(f"primary add {ZONE} {KNOT}") and wait(lambda: serial(EARTH, ZONE) == 1, 60)
)
verdict(
    add <= 4 * load and follow <= 4 * copy,
    f"from a file: {add:.1f} s, {add / load:.1f} times Knot's {load:.1f} s; "
    f"by AXFR: {follow:.1f} s, {follow / copy:.1f} times Knot's {copy:.1f} s",
)
