"""Input: Earth follows corp.earth. from NSD 4.6, with `create-ixfr`. In serial 2 the operator gives `www` a second address, and writes a TTL
  for that line alone, which NSD loads and serves. Serials 3 to 5 each add a host. Earth's gateway is stopped meanwhile. All types are in
  numerical order, so this is not nsds_ixfr_loses_serials: NSD's IXFR is exact.
Fault: The gateway refuses the IXFR, with "has A records with different TTLs", and then takes the very same records by AXFR, as one step.
  Serials 2 to 4 are skipped here, and so at every subscriber, with no alarm. While the file stays so, each later deletion of the record
  with the higher TTL fails too ("no such record to delete"), and skips again.
Right: The history has 2, 3, 4 and 5. A set takes its lowest TTL in a step, as it does in a file or an AXFR.
Promises: X1, X5 and B14.
Cause (by reading): ZoneBuilder lowers a set's TTLs, but Route.judge and Draft.apply do not. So Route counts `www` as impossible from
  serial 2 on, and makes no step at all.
With --control both addresses have one TTL.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json

NSD, ZONE = "127.0.9.3", "corp.earth."
SECOND = f"www {300 if '--control' in sys.argv else 60} A 192.0.2.2\n"
tools("nsd")


def write(number):
    open("corp.zone", "w").write(
        HEAD.format(ZONE, number)
        + "www A 192.0.2.1\n"
        + SECOND * (number > 1)
        + "".join(f"host{i} A 192.0.2.{i}\n" for i in range(2, number + 1))
    )


write(1)
open("nsd.conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/zones"\n'
    f' xfrdfile: "{D}/xfrd"\n xfrdir: "{D}"\n xfrd-reload-timeout: 0\nremote-control:\n control-enable: no\n'
    f"zone:\n name: {ZONE}\n zonefile: corp.zone\n provide-xfr: 127.0.0.0/8 NOKEY\n store-ixfr: yes\n create-ixfr: yes\n ixfr-number: 50\n"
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
wait(lambda: serial(EARTH, ZONE) == 5, 30)
taken = [each["serial"] for each in json.loads(order(f"history {ZONE} --json"))["changes"]]
print(sh("grep IXFR earth.log"))
verdict(
    taken == [2, 3, 4, 5],
    f"NSD's IXFR has the serials 2 to 5, and the gateway's history has {taken}",
)
