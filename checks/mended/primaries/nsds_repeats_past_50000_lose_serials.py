"""Input: As nsds_ixfr_loses_serials, but 60,000 names have their AAAA before their A, so each of NSD's steps adds 60,000 records that are there.
Fault: Serials 2 to 4 are skipped, with no alarm, though NSD's IXFR has them.
Promises: B14, X1, X5.
Cause: RepeatedAdditions.gain stops recognising repeats at MAX_FOLLOWED, so Goal.isMet is false. LastSteps gives up at 20,000 edits, so every
  change of such a zone goes that way.
With --control there are 40,000 names.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json

NSD, ZONE = "127.0.9.3", "corp.earth."
WWW = [
    f"w{i} AAAA 2001:db8::1\nw{i} A 192.0.2.1\n"
    for i in range(40_000 if "--control" in sys.argv else 60_000)
]
tools("nsd")


def write(number):
    open("corp.zone", "w").write(
        HEAD.format(ZONE, number)
        + "".join(WWW)
        + "".join(f"host{i} A 192.0.2.{i}\n" for i in range(2, number + 1))
    )


write(1)
open("nsd.conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/zones"\n'
    f' xfrdfile: "{D}/xfrd"\n xfrdir: "{D}"\n xfrd-reload-timeout: 0\nremote-control:\n control-enable: no\n'
    f"zone:\n name: {ZONE}\n zonefile: corp.zone\n provide-xfr: 127.0.0.0/8 NOKEY\n store-ixfr: yes\n create-ixfr: yes\n ixfr-number: 50\n ixfr-size: 0\n"
)
nsd = bg("nsd -d -c nsd.conf", "nsd.log")
node = one()
said = order(f"primary add {ZONE} {NSD}")
assert wait(lambda: serial(EARTH, ZONE) == 1), said
time.sleep(2)
node.terminate()
node.wait()
for number in range(2, 6):
    time.sleep(0.3)
    write(number)
    nsd.send_signal(signal.SIGHUP)
    assert wait(lambda: serial(NSD, ZONE) == number), sh("tail nsd.log")
offered = {
    int(each)
    for each in re.findall(r"admin\.\S+ (\d+)", sh(f"dig @{NSD} {ZONE} IXFR=1 +noall +answer"))
}
assert offered == {1, 2, 3, 4, 5}, f"NSD's IXFR has the serials {offered}"
assert start("earth", EARTH).up, sh("tail earth.log")
wait(lambda: serial(EARTH, ZONE) == 5, 120)
taken = [each["serial"] for each in json.loads(order(f"history {ZONE} --json"))["changes"]]
print(sh("grep IXFR earth.log"))
verdict(
    taken == [2, 3, 4, 5],
    f"NSD's IXFR has the serials 2 to 5, and the gateway's history has {taken}",
)
