"""Input: Earth follows 20 zones of 500 names (100 KB each) from NSD with `create-ixfr`, over a line of 1 Mbit/s. For a minute, each zone gets
  one new record every two seconds, with a NOTIFY. The changes themselves need a small part of the line.
Fault: The gateway copies every zone whole again and again. The line is full, the zones stand still, NSD drops its steps (it keeps 5), and
  serials are skipped, here and so at every subscriber, with no alarm.
Right: Every zone has every serial, as with a9d8a9de7 and 4e555b16f, which use 73 kbit/s.
Promises: B14, X1.
Cause: c9aa85dfb, since undone, made a comparison due after 7 s here. It counts names, not bytes or time, from the copy's start,
  and for each zone alone. Check.takeNewer then holds the change back for the copy, though the last step is the same.
With --control the line is fast.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import urllib.request

NSD, ZONES, LAST = "127.0.9.3", [f"z{i}.earth." for i in range(20)], 25
tools("nsd", "tc")
BULK = "".join(f'h{i} TXT "{"x" * 190}"\n' for i in range(500))


def write(number):
    for zone in ZONES:
        open(zone + "zone", "w").write(
            HEAD.format(zone, number)
            + BULK
            + "".join(f"host{i} A 192.0.2.{i}\n" for i in range(2, number + 1))
        )


must(
    "ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate "
    + ("1gbit;" if "--control" in sys.argv else "1mbit;")
    + f"tc filter add dev lo parent 1: protocol ip u32 match ip src {NSD} match ip protocol 6 0xff flowid 1:1"
)


def sent():
    return int(re.search(r"Sent (\d+)", sh("tc -s class show dev lo classid 1:1"))[1])


write(1)
open("nsd.conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/zones"\n'
    f' xfrdfile: "{D}/xfrd"\n xfrdir: "{D}"\n xfrd-reload-timeout: 0\nremote-control:\n control-enable: no\n'
    + "".join(
        f"zone:\n name: {zone}\n zonefile: {zone}zone\n provide-xfr: 127.0.0.0/8 NOKEY\n store-ixfr: yes\n create-ixfr: yes\n"
        f" notify: {EARTH} NOKEY\n outgoing-interface: {NSD}\n"
        for zone in ZONES + ["cat.invalid."]
    )
)
open("cat.invalid.zone", "w").write(
    HEAD.format("cat.invalid.", 1)
    + 'version TXT "2"\n'
    + "".join(f"m{i}.zones PTR {zone}\n" for i, zone in enumerate(ZONES))
)
nsd = bg("nsd -d -c nsd.conf", "nsd.log")
one()
said = order(f"primary add cat.invalid. {NSD} --catalog")


def at(number):
    return all(serial(EARTH, zone) == number for zone in ZONES)


assert wait(lambda: at(1), 90), said
time.sleep(2)
for number in range(2, LAST + 1):
    write(number)
    nsd.send_signal(signal.SIGHUP)
    assert wait(lambda: serial(NSD, ZONES[-1]) == number), sh("tail nsd.log")
    time.sleep(2)
    if number < 4:  # the first change after a copy has no last step to compare
        assert wait(lambda: at(number), 90)
        before, began = sent(), time.monotonic()
    print("NSD", number, "Earth's oldest", min(serial(EARTH, zone) for zone in ZONES))
used, took = sent() - before, time.monotonic() - began
assert wait(lambda: at(LAST), 90), order("status")
token = {"Authorization": "Bearer " + open("earth/operator.token").read().strip()}


def history(zone):
    call = urllib.request.Request(
        f"http://{EARTH}:8053/v1/admin/history?limit=100&zone={zone}", headers=token
    )
    return [
        each["serial"]
        for each in json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(call)
        )["changes"]
    ]


wrong = {zone: sorted(set(range(2, LAST + 1)) - set(history(zone))) for zone in ZONES}
wrong = {zone: lost for zone, lost in wrong.items() if lost}
print(
    sh(r"grep -ci 'cannot be compared' earth.log; grep -i 'xfr\|compared' earth.log | tail -3"),
    [each["kind"] for each in json.loads(order("status --json"))["alarms"]],
)
verdict(
    not wrong,
    f"{used * 8 / took / 1000:.0f} kbit/s of transfers; {len(wrong)} of {len(ZONES)} zones skipped serials: {dict(list(wrong.items())[:3])}",
)
