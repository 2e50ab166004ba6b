"""Input: curl posts 6,000 one-record lines (400 KB) to a paused gateway, gives up after 2 s, and closes. The serial says that none
was saved, so it sends them to another gateway, and then deletes one of the records. The first gateway goes on.
Fault: it applies the first 5,000 lines of the dead call. The deleted record is back at every gateway.
Right: The abandoned lines are dropped.
Promises: U1 and B13.
Cause: Upload.handOver looks for the close only 256 bytes ahead, and it waits behind the rest of the body.
With --control there are 4,000 lines, which are one batch.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from clients_rig import *

nodes = three({"earth.": ""})
paused = (leader() + 1) % 3
A, B = GATEWAYS[paused], GATEWAYS[paused - 1]


def line(how, n):
    return json.dumps({"zone": "earth.", how: [f"h{n}.earth. 300 A 10.0.0.1"]}) + "\n"


pathlib.Path("adds").write_text(
    "".join(line("add", n) for n in range(4000 if "--control" in sys.argv else 6000))
)
pathlib.Path("delete").write_text(line("delete", 0))
token = open("earth/operator.token").read().strip()


def post(ip, file, seconds):
    return sh(
        f"curl --noproxy '*' -sS -m {seconds} -H 'Authorization: Bearer {token}' --data-binary @{file} http://{ip}:8053/v1/updates"
    )


nodes[paused].send_signal(signal.SIGSTOP)
time.sleep(0.2)
assert "timed out" in post(A, "adds", 2) and serial(B, "earth.") == 1
for file in "adds", "delete":
    assert post(B, file, 30).startswith('{"applied"')
before = serial(B, "earth.")
assert not addresses(B, "h0.earth.")
nodes[paused].send_signal(signal.SIGCONT)
back = wait(lambda: addresses(B, "h0.earth."), 12)
time.sleep(1)
verdict(
    not back,
    f"h0.earth. was deleted at serial {before}; it is {addresses(B, 'h0.earth.')} at serial {serial(B, 'earth.')}",
)
