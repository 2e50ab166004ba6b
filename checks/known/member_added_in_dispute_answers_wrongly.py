"""Input: An island of two holds a name of Mars on demand. Some bytes of that record change in the leader's memory, so both
raise members-differ and refuse. The operator adds a third member with `member add`.
Fault: The new member copies the leader's state and answers the wrong record for some seconds, while the other two refuse.
Right: It refuses too. docs/design/cluster.md: members "answer nothing from what differs".
Promises: A1, B11. Cause: Dissent is local to a node and begins empty, so a newcomer answers until its own first comparison is late.
--control changes no memory. Run as root from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *  # before rig, which leaves the checkout
import rig

IPS = ["127.0.1.1", "127.0.1.2"]
rig.init("earth", 1, ",".join(IPS), {"earth.": ""}, f"--neighbour mars={rig.MARS}:4556")
rig.init(
    "mars", 4, rig.MARS, {"mars.": 'v TXT "zqRIGHTzq"\n'}, f"--neighbour earth={rig.EARTH}:4556"
)
federation = (
    open("earth/party.toml").read()
    + open("mars/party.toml").read()
    + (
        '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
        "every_s=86400\nbits_per_s=2000000\ndelay_s=1\n"
    )
)
for name in "earth", "mars":
    open(f"{name}/federation.toml", "w").write(federation)
epoch = rig.re.search(r"--epoch \d+", rig.sh(f"{rig.II} form earth/earth-1.toml"))[0]
rig.sh(f"{rig.II} form earth/earth-2.toml {epoch}")
rig.form("mars")
nodes = [rig.bg(f"{rig.II} node earth/earth-{i}.toml", f"earth-{i}.log") for i in (1, 2)]
assert rig.start("mars", rig.MARS, 90).up
assert rig.wait(
    lambda: all(values(rig.ask(ip, "v.mars.", "TXT")) == ['"zqRIGHTzq"'] for ip in IPS), 90
)


def status(i):
    return http(
        f"http://{IPS[i]}:8053/v1/status",
        Authorization="Bearer " + open("earth/operator.token").read().strip(),
    )[1]


assert rig.wait(lambda: "leader" in (status(0)["role"], status(1)["role"]))
right = 1 if status(0)["role"] == "leader" else 0
odd = nodes[1 - right]

if "--control" not in sys.argv:
    odd.send_signal(signal.SIGSTOP)
    with open(f"/proc/{odd.pid}/mem", "r+b", 0) as memory:
        for words in map(str.split, open(f"/proc/{odd.pid}/maps").read().splitlines()):
            if words[1] == "rw-p" and words[5:] in ([], ["[heap]"]):
                start, end = (int(each, 16) for each in words[0].split("-"))
                with suppress(OSError):
                    for hit in rig.re.finditer(
                        b"zqRIGHTzq", os.pread(memory.fileno(), end - start, start)
                    ):
                        os.pwrite(memory.fileno(), b"zqWRONGzq", start + hit.start())
    odd.send_signal(signal.SIGCONT)
    assert rig.wait(
        lambda: "members-differ" in [alarm["kind"] for alarm in status(right)["alarms"]], 90
    ), "no dispute"
    time.sleep(3)
    print("in the dispute:", [rig.serial(ip, "earth.") for ip in IPS])

NEW = "127.0.1.3"
head, tail = open("earth/earth-1.toml").read().split("[members]\n")
head = head.replace("earth-1", "earth-3").replace(rig.EARTH, NEW)
open("earth/earth-3.toml", "w").write(f'{head}[members]\nearth-3 = "{NEW}:7053"\n{tail}')
rig.bg(f"{rig.II} node earth/earth-3.toml", "earth-3.log")
rig.bg(
    f"{rig.II} member add earth-3 {NEW}:7053 --server http://{IPS[right]}:8053 --token-file earth/operator.token",
    "order.log",
)
wrong, end = [], time.monotonic() + 25
while time.monotonic() < end:
    with suppress(*NO_REPLY):
        if values(rig.ask(NEW, "v.mars.", "TXT", timeout=0.3)) == ['"zqWRONGzq"']:
            wrong.append(time.monotonic())
    time.sleep(0.1)
print(open("order.log").read().strip())
rig.verdict(
    not wrong,
    f"the new member gave {len(wrong)} wrong answers in {wrong[-1] - wrong[0] if wrong else 0:.1f} s",
)
