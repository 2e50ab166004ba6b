"""Input: Earth begins to follow corp.earth. from BIND at serial 3, so it has no last step. While its gateway is paused for a second or two,
  BIND is put back from its backup of serial 1, and takes four other updates, up to serial 5. It sends NOTIFY.
Fault: The gateway cannot compare the last step, and applies BIND's IXFR from serial 3 to its own serial 3 all the same. It serves a mixture
  that never existed, AS FRESH and with no alarm, until the next REFRESH. By reading, so it does if its last step was over 64 KiB,
  as a re-signing is.
Right: The zone equals the primary's serial 5.
Promises: B11, A1, X1. It is neither W2 (the same last step) nor W3 (the same serial, and no NOTIFY), and a fix exists: compare first.
Cause (by reading): Check.lastStepDiffers takes UNKNOWN for "does not differ", and only notes a debt. Refresher.check pays that at once only
  if the serial was unchanged (`atOnce = confirmed && ...`), and never in a check that a NOTIFY asked for.
With --control Earth begins to follow at serial 2, and so has the step to 3.
Run from the root of a checkout. Exits 1 while the fault is there."""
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
order(f"secondary add 127.0.0.1:5353 {ZONE} --no-key")  # for dig
change("www", "192.0.2.66")
if "--control" in sys.argv:
    order(f"primary add {ZONE} {BIND}")
    assert wait(lambda: serial(EARTH, ZONE) == 2)
change("lost", "192.0.2.67")
said = "" if "--control" in sys.argv else order(f"primary add {ZONE} {BIND}")
assert wait(lambda: serial(EARTH, ZONE) == 3), said
time.sleep(4)
node.send_signal(signal.SIGSTOP)
bind.kill()
bind.wait()
primary()
for number in range(2, 6):
    change(f"host{number}", f"192.0.2.{number}")
node.send_signal(signal.SIGCONT)
assert wait(lambda: serial(EARTH, ZONE) == 5), order("status")
time.sleep(20)
theirs, ours = records(f"@{BIND}"), records(f"@{EARTH}")
assert len(ours) > 200, ours
print(order("status").splitlines()[0], "; marks:", ask(EARTH, "www." + ZONE).options)
print(
    "www at the primary and at the gateway:",
    *(ask(ip, "www." + ZONE).answer[0] for ip in (BIND, EARTH)),
)
verdict(
    ours == theirs,
    f"at serial {serial(EARTH, ZONE)} only the gateway has {sorted(ours - theirs)}, and only the primary {sorted(theirs - ours)}",
)
