"""Input: Earth follows 150 zones of 5,000 names from BIND, by a catalog. BIND has its default limit of 10 transfers at once, and other secondaries, on slow
  links, are using 9 of them. Each zone gets the serials 2 to 5 while Earth's gateway is stopped. BIND's journals have every step.
Fault: BIND turns some transfers away for the moment ("quota reached"). If that hits a zone's IXFR twice, a few milliseconds apart, but not
  its AXFR, the gateway takes the whole zone as one step. Serials 2 to 4 are skipped here, and so at every subscriber, with no alarm.
Right: Every zone's history has the serials 2, 3, 4 and 5. A refused IXFR is tried again later, as one that breaks off is.
Promises: B14, X1, X5. docs/reference/limits.md excepts only a primary that replies to IXFR with its whole zone.
Cause (by reading): Check.changesAfter makes a failure Stuck only once deltas have begun, so an error rcode is Steps.FAILED, and
  Check.catchUp gives up after one immediate retry. Check.adopt then replaces the zone.
With --control no other secondary is transferring.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import socket
import urllib.request

BIND, ZONES = "127.0.9.2", [f"z{i}.earth." for i in range(150)]
tools("named")
for zone in ZONES:
    open(zone + "zone", "w").write(
        HEAD.format(zone, 1) + '$GENERATE 1-5000 old$ TXT "the host with the number $"\n'
    )
open("big.zone", "w").write(
    HEAD.format("big.example.", 1) + f'$GENERATE 1-60000 h$ TXT {"x" * 200}\n'
)
open("cat.zone", "w").write(
    HEAD.format("cat.invalid.", 1)
    + 'version TXT "2"\n'
    + "".join(f"m{i}.zones PTR {zone}\n" for i, zone in enumerate(ZONES))
)


def entry(zone, file):
    return f'zone "{zone}" {{ type primary; file "{file}"; notify no; allow-update {{ any; }}; allow-transfer {{ any; }}; }};\n'


named(
    BIND,
    "".join(entry(zone, zone + "zone") for zone in ZONES)
    + entry("big.example.", "big.zone")
    + entry("cat.invalid.", "cat.zone"),
)
node = one()
assert wait(lambda: serial(BIND, "big.example.") == 1), sh("tail named.log")
said = order(f"primary add cat.invalid. {BIND} --catalog")
assert wait(lambda: all(serial(EARTH, zone) == 1 for zone in ZONES), 60), said
time.sleep(3)
node.terminate()
node.wait()
for number in range(2, 6):
    for zone in ZONES:
        update = dns.update.Update(zone)
        update.add(f"host{number}", 300, "A", f"192.0.2.{number}")
        assert dns.query.tcp(update, BIND, 5).rcode() == 0
slow = []
for _ in range(0 if "--control" in sys.argv else 9):
    slow.append(socket.socket())
    slow[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    slow[-1].connect((BIND, 53))
    dns.query.send_tcp(slow[-1], dns.message.make_query("big.example.", "AXFR"))
assert start("earth", EARTH).up, sh("tail earth.log")
wait(lambda: all(serial(EARTH, zone) == 5 for zone in ZONES), 20)
for each in slow:
    each.close()
assert wait(lambda: all(serial(EARTH, zone) == 5 for zone in ZONES), 60), order("status")
token = {"Authorization": "Bearer " + open("earth/operator.token").read().strip()}


def history(zone):
    call = urllib.request.Request(
        f"http://{EARTH}:8053/v1/admin/history?zone={zone}", headers=token
    )
    return [
        each["serial"]
        for each in json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(call)
        )["changes"]
    ]


wrong = {zone: history(zone) for zone in ZONES if history(zone) != [2, 3, 4, 5]}
for zone in wrong:
    offered = {
        int(each)
        for each in re.findall(r"admin\.\S+ (\d+)", sh(f"dig @{BIND} {zone} IXFR=1 +noall +answer"))
    }
    assert offered == {1, 2, 3, 4, 5}, f"BIND's IXFR has only the serials {offered}"
print(sh("grep -c quota named.log; grep -m 2 IXFR earth.log"))
verdict(
    not wrong,
    f"{len(wrong)} of {len(ZONES)} zones skipped serials that BIND's IXFR has: {dict(list(wrong.items())[:4])}",
)
