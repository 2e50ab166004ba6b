"""Input: Earth follows corp.earth. from BIND, up to serial 3. Earth's gateway is stopped. Meanwhile BIND is put back from
  its backup of serial 1, and takes four other updates, up to serial 5. Its step to serial 3 differs from the one that Earth has.
Fault: The gateway copies the zone whole, and then applies BIND's IXFR from serial 3 to its own serial 3, unchecked. It now serves, and sends
  to subscribers and secondaries, serials 4 and 5 with records that the primary never had together: `www` has the lost address, and the
  primary's own hosts of serials 2 and 3 are missing. Only then does it compare, blame the primary (`primary-behind`), and keep the
  mixture, with a stale mark that programs do not see, until the primary's next change.
Right: The zone equals the primary's serial 5, as it does if no audit happens to be due.
Promises: B11, A1, X1. It is not W2, since the last steps differ, nor W3. And it is the usual case: after any gap in the checks an audit
  is due, unless the zone was copied whole in the last hour. Here it is due since the zone's first step could not be compared.
Cause (by reading): In Check.run, `if (audited) return audit(...)` comes before lastStepDiffers, and audit calls
  catchUp(theirs, checked = false), so Goal.isMet is always true.
With --control the gateway is restarted once before, which does the audit that was owed. --hours does the same, and then has the gateway
off for three hours (libfaketime), which shows the fault again.
Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
import sys
from rig import *

BIND, ZONE = "127.0.9.2", "corp.earth."
tools("named")
BACKUP = HEAD.format(ZONE, 1) + "www A 192.0.2.1\n$GENERATE 1-200 old$ A 10.0.0.$\n"


def primary():
    open("corp.zone", "w").write(BACKUP)
    sh(f"rm -f corp.zone.jnl; ip addr del {BIND}/32 dev lo")
    server = named(
        BIND,
        f'zone "{ZONE}" {{ type primary; file "corp.zone"; allow-update {{ any; }}; allow-transfer {{ any; }};\n'
        f"  notify explicit; notify-delay 0; notify-source {BIND}; also-notify {{ {EARTH}; }}; }};",
    )
    assert wait(lambda: serial(BIND, ZONE) == 1), sh("tail named.log")
    return server


def change(name, address):
    update = dns.update.Update(ZONE)
    update.replace(name, 300, "A", address)
    assert dns.query.tcp(update, BIND, 5).rcode() == 0


def records(server):
    return {
        " ".join(line.split())
        for line in sh(f"dig {server} {ZONE} AXFR +noall +answer").splitlines()
    }


bind, node = primary(), one()
said = order(f"primary add {ZONE} {BIND}")
assert wait(lambda: serial(EARTH, ZONE) == 1), said
order(f"secondary add 127.0.0.1:5353 {ZONE} --no-key")  # for dig
change("www", "192.0.2.66")
change("lost", "192.0.2.67")
assert wait(lambda: serial(EARTH, ZONE) == 3)
time.sleep(4)
node.terminate()
node.wait()
if len(sys.argv) > 1:
    node = start("earth", EARTH)
    time.sleep(4)
    node.terminate()
    node.wait()
bind.kill()
bind.wait()
primary()
for number in range(2, 6):
    change(f"host{number}", f"192.0.2.{number}")
if "--hours" in sys.argv:
    must("mount -t tmpfs none /dev/shm")  # libfaketime leaves files there
    os.environ |= {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": "+3h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
node = start("earth", EARTH)
os.environ.pop("LD_PRELOAD", None)
assert node.up, sh("tail earth.log")
assert wait(lambda: serial(EARTH, ZONE) == 5), order("status")
time.sleep(10)
theirs, ours = records(f"@{BIND}"), records(f"@{EARTH}")
assert len(ours) > 200, ours
print(sh("grep -m 1 primary-behind earth.log"))
print(
    "www at the primary and at the gateway:",
    *(ask(ip, "www." + ZONE).answer[0] for ip in (BIND, EARTH)),
)
verdict(
    ours == theirs,
    f"at serial {serial(EARTH, ZONE)} only the gateway has {sorted(ours - theirs)}, and only the primary {sorted(theirs - ours)}",
)
