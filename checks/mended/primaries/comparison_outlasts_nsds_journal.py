"""Input: Earth follows a zone of 20,000 names (4 MB) from NSD with `create-ixfr` and its default of 5 kept IXFRs, over a line of 2 Mbit/s, so
  that an AXFR takes about 17 s. After the first copy the primary makes 12 small serials, two seconds apart, each with a NOTIFY.
Fault: The first change after a copy now waits for a whole AXFR, and only then is the IXFR asked for. NSD has dropped those steps by then, so
  serials are skipped, here and at every subscriber, with no alarm. The merged step cannot be compared, so the next change costs another AXFR.
Right: The history has every serial, as at 4e555b16f. When each NOTIFY came, NSD had the step.
Promises: B14, X1.
Cause: Check.takeNewer calls audit(), which copies first and calls catchUp afterwards.
With --later the zone has taken two steps already, and then one of 500 records (over 64 KiB), which has the same effect.
With --control NSD keeps 50 IXFRs.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json

NSD, ZONE, LAST = "127.0.9.3", "corp.earth.", 24 if "--later" in sys.argv else 13
tools("nsd", "tc")
BULK = "".join(f'h{i} TXT "{"x" * 190}"\n' for i in range(20000))
MORE = "".join(f"n{i} TXT {'y' * 190}\n" for i in range(500)) * ("--later" in sys.argv)


def write(number):
    open("corp.zone", "w").write(
        HEAD.format(ZONE, number)
        + BULK
        + MORE * (number > 3)
        + "".join(f"host{i} A 192.0.2.{i}\n" for i in range(2, number + 1))
    )


must(
    "ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 2mbit;"
    f"tc filter add dev lo parent 1: protocol ip u32 match ip src {NSD} match ip protocol 6 0xff flowid 1:1"
)
write(1)
open("nsd.conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/zones"\n'
    f' xfrdfile: "{D}/xfrd"\n xfrdir: "{D}"\n xfrd-reload-timeout: 0\nremote-control:\n control-enable: no\n'
    f"zone:\n name: {ZONE}\n zonefile: corp.zone\n provide-xfr: 127.0.0.0/8 NOKEY\n store-ixfr: yes\n create-ixfr: yes\n"
    f" notify: {EARTH} NOKEY\n outgoing-interface: {NSD}\n"
    + " ixfr-number: 50\n" * ("--control" in sys.argv)
)
nsd = bg("nsd -d -c nsd.conf", "nsd.log")
one()
said = order(f"primary add {ZONE} {NSD}")
assert wait(lambda: serial(EARTH, ZONE) == 1, 90), said
time.sleep(3)
for number in range(2, LAST + 1):
    write(number)
    nsd.send_signal(signal.SIGHUP)
    assert wait(lambda: serial(NSD, ZONE) == number), sh("tail nsd.log")
    time.sleep(2)
    if MORE and number < 4:
        wait(lambda: serial(EARTH, ZONE) == number, 60)
    print("NSD", number, "Earth", serial(EARTH, ZONE))
assert wait(lambda: serial(EARTH, ZONE) == LAST, 90), order("status")
taken = [
    each["serial"] for each in json.loads(order(f"history {ZONE} --limit 100 --json"))["changes"]
]
print(
    sh("grep -i xfr earth.log | tail -5"),
    [each["kind"] for each in json.loads(order("status --json"))["alarms"]],
)
verdict(
    taken == list(range(2, LAST + 1)),
    f"NSD made the serials 2 to {LAST}, and the gateway's history has {taken}",
)
