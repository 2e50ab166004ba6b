"""Input: An island of two has 40,000 pending tickets. Some bytes of the last one's name change in the follower's memory.
That changes its ticket rows, and the request that waits for the link.
Fault: members-differ names only the link's table (POST), and the wrong member goes on saying 404 for the ticket.
It depends on the slice that is compared first: if that holds the ticket's row too, both refuse and this passes.
Right: Under members-differ, nothing is answered from rows that differ.
Promises: T2, B16; docs/design/cluster.md, "Comparing states".
Cause: Comparer.judge repeats a slice until it agrees, so the other slices are never compared, and Dissent covers only what differs in it.
--control changes no memory. Run as root from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *  # before rig, which leaves the checkout
import rig
import socket
import threading

IPS = ["127.0.1.1", "127.0.1.2"]
rig.init("earth", 1, ",".join(IPS), {"earth.": ""}, f"--neighbour mars={rig.MARS}:4556")
rig.init("mars", 4, rig.MARS, {"mars.": ""}, f"--neighbour earth={rig.EARTH}:4556")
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
nodes = [rig.bg(f"{rig.II} node earth/earth-{i}.toml", f"earth-{i}.log") for i in (1, 2)]


def miss(i):
    return http(f"http://{IPS[i]}:8053/v1/lookup?name=zqrightzq.mars.&type=A")


assert rig.wait(lambda: all(rig.serial(ip, "earth.") == 1 for ip in IPS), 90)
client = socket.socket(type=socket.SOCK_DGRAM)
client.settimeout(3)
for batch in range(100):  # more than one slice of each table
    for i in range(400):
        client.sendto(dns.message.make_query(f"a{batch}x{i}.mars.", "A").to_wire(), (IPS[0], 53))
    with suppress(OSError):
        for i in range(400):
            client.recv(999)
time.sleep(3)
ticket = miss(0)[1]["ticket"]


def fetch(i):
    return http(f"http://{IPS[i]}:8053/v1/tickets/{ticket}")[0]


time.sleep(3)


def status(i):
    return http(
        f"http://{IPS[i]}:8053/v1/status",
        Authorization="Bearer " + open("earth/operator.token").read().strip(),
    )[1]


assert rig.wait(lambda: "leader" in (status(0)["role"], status(1)["role"]))
right = 0 if status(0)["role"] == "leader" else 1
odd = nodes[1 - right]


def keep_log_busy():
    for n in range(10**6):
        with suppress(*NO_REPLY):
            line = json.dumps({"zone": "earth.", "add": [f"u{n}.earth. 60 IN A 10.0.0.1"]}).encode()
            http(
                f"http://{IPS[1 - right]}:8053/v1/updates",
                line,
                Authorization="Bearer " + open("earth/operator.token").read().strip(),
            )
        time.sleep(0.1)


threading.Thread(target=keep_log_busy, daemon=True).start()
if "--control" not in sys.argv:
    odd.send_signal(signal.SIGSTOP)
    with open(f"/proc/{odd.pid}/mem", "r+b", 0) as memory:
        for words in map(str.split, open(f"/proc/{odd.pid}/maps").read().splitlines()):
            if words[1] == "rw-p" and words[5:] in ([], ["[heap]"]):
                start, end = (int(each, 16) for each in words[0].split("-"))
                with suppress(OSError):
                    for hit in rig.re.finditer(
                        b"zqrightzq", os.pread(memory.fileno(), end - start, start)
                    ):
                        os.pwrite(memory.fileno(), b"zqwrongzq", start + hit.start())
    odd.send_signal(signal.SIGCONT)


def causes():
    return [
        alarm["cause"].split(" at log")[0]
        for alarm in status(1 - right)["alarms"]
        if alarm["kind"] == "members-differ"
    ][:1]


assert "--control" in sys.argv or rig.wait(causes, 60), "no dispute"
seen, began = [], time.monotonic()
while (now := time.monotonic() - began) < 45:
    state = fetch(1 - right), fetch(right), causes()
    if not seen or seen[-1][1:] != state:
        seen.append((round(now, 1), *state))
    time.sleep(0.5)
rig.verdict(
    seen[-1][1] != 404,
    f"(second, the ticket at the wrong member, at the right one, the alarm) over 45 s: {seen}",
)
