"""Input: NSD 4.6 follows earth. from the gateway, at serial 4294967294. It is paused while 200 updates of one record each take the serial past the wrap.
Fault: NSD hangs up at the step that crosses the wrap, so the gateway never sends the whole zone, and NSD keeps the old one.
Right: NSD reaches the gateway's serial, as it does when the steps are few.
Promise: X5. Cause: Transfers.catchUp counts a try across the wrap only if its steps were sent to their end.
With --control the updates are 4. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

import rig
from rig import *

tools("nsd")
SECONDARY, LAST = "127.0.3.1", 4294967294
UPDATES = 4 if "--control" in sys.argv else 200
rig.HEAD = HEAD.replace("{1}", str(LAST))
one()
algorithm, owner, secret = keytext().split(":")
open("nsd.conf", "w").write(
    f'server:\n ip-address: {SECONDARY}\n username: ""\n chroot: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n'
    f' zonelistfile: "list"\n xfrdfile: "state"\n xfrdir: "{D}"\n verbosity: 3\nremote-control:\n control-enable: no\n'
    f'key:\n name: "{owner}"\n algorithm: {algorithm}\n secret: "{secret}"\n'
    f"zone:\n name: earth.\n max-refresh-time: 2\n max-retry-time: 2\n request-xfr: {EARTH} {owner}\n"
)
bg(f"setsid nsd -d -c {D}/nsd.conf", "nsd.log")
assert wait(lambda: serial(SECONDARY, "earth.") == LAST, 20), sh("tail nsd.log")
group = int(re.search(r"nsd\[(\d+)\]", open("nsd.log").read())[1])
os.killpg(group, signal.SIGSTOP)
for number in range(UPDATES):
    update = dns.update.UpdateMessage("earth.", keyring=key())
    update.add(f"h{number}", 300, "TXT", "x" * 230)
    assert dns.query.tcp(update, EARTH, 20).rcode() == 0
os.killpg(group, signal.SIGCONT)
ours = serial(EARTH, "earth.")
right = wait(lambda: serial(SECONDARY, "earth.") == ours, 25)
print(sh("grep -c 'bad transfer' nsd.log"), "transfers were rejected")
verdict(right, f"the gateway is at serial {ours}, and NSD at {serial(SECONDARY, 'earth.')}")
