"""Input: A lone gateway with 1,000 names has no neighbour and no client for two minutes. Knot holds the same zone and takes one update a minute.
Gap: The idle gateway wakes about 27 times a second, and Knot 3.5 times. With no link it writes nothing.
Right: It writes no more than that Knot does, and wakes at most 5 times as often.
Run from the root of a checkout. Exits 1 while the gap is there."""

from costs import *

KNOT, SECONDS = "127.0.2.1", 120


def knot():
    os.mkdir("knot")
    algorithm, owner, secret = keytext().split(":")
    pathlib.Path("knot/conf").write_text(
        f"server:\n  rundir: {D}/knot\n  listen: {KNOT}@53\n"
        "  udp-workers: 2\n  tcp-workers: 2\n  background-workers: 2\n"
        f"database:\n  storage: {D}/knot\n"
        f"key:\n  - id: {owner}\n    algorithm: {algorithm}\n    secret: {secret}\n"
        f"acl:\n  - id: keyed\n    key: {owner}\n    action: update\n"
        f"zone:\n  - domain: earth.\n    storage: {D}/knot\n    acl: keyed\n"
        f"    zonefile-sync: -1\n    file: {D}/earth/z/earth.zone\n"
    )
    return bg("knotd -c knot/conf", "knot.log")


def wakeups(process):
    threads = pathlib.Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return {thread: int(thread.read_text().split()[2]) for thread in threads}


def update(label):
    message = dns.update.UpdateMessage("earth.", keyring=key())
    message.add(f"new{label}", 300, "A", "10.0.0.1")
    assert dns.query.tcp(message, KNOT, 5).rcode() == 0


def rates(process, wrote, woke):
    """Gives the MB a day and the wake-ups a second since those counts."""
    wakes = sum(count - woke.get(thread, 0) for thread, count in wakeups(process).items())
    return (written(process) - wrote) / 1e6 * 86400 / SECONDS, wakes / SECONDS


tools("knotd")
init("earth", 1, EARTH, {"earth.": hosts(1000)})
form("earth")
both = up("earth", EARTH), knot()
time.sleep(5)
update("first")
time.sleep(55)
before = [(each, written(each), wakeups(each)) for each in both]
for minute in range(SECONDS // 60):
    update(minute)
    time.sleep(60)
(disk, wakes), (knot_disk, knot_wakes) = [rates(*each) for each in before]
verdict(
    disk <= knot_disk and wakes <= 5 * knot_wakes,
    f"{disk:.0f} MB a day against Knot's {knot_disk:.0f}; {wakes:.0f} wake-ups a second against {knot_wakes:.1f}",
)
