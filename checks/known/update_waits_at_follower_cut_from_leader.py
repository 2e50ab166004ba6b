"""Input: Three gateways, each on a machine of its own. All packets between the leader and one follower are dropped, while both still
reach the third, and the leader takes 20 updates a second. For 8 s, clients send that follower one update a second by DNS and one
by HTTP, each on its own connection, and wait up to 20 s.
Fault: An update that comes while another waits is refused only after up to 10 s, twice the stated time, though the island has a majority.
Right: Each is saved or refused within about 5 s (7 s is allowed).
K65. Promises: N8, N2.
With --control the cut is between the two followers. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

tools("nft", "nsenter", "curl")
IPS = ["10.4.0.1", "10.4.0.2", "10.4.0.3"]
must("ip link add lan type bridge; ip addr add 10.4.0.100/24 dev lan; ip link set lan up")
init("earth", 1, ",".join(IPS), {"earth.": ""})
inside, epoch = {}, ""
for i, ip in enumerate(IPS, 1):
    holder = sp.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 600"], stdout=sp.PIPE)
    holder.stdout.readline()
    inside[ip] = f"nsenter -n -t {holder.pid}"
    must(f"ip link add v{i} type veth peer eth0 netns {holder.pid}; ip link set v{i} up master lan")
    must(
        f"{inside[ip]} sh -ec 'ip link set lo up; ip addr add {ip}/24 dev eth0; ip link set eth0 up'"
    )
    said = sh(f"{II} form earth/earth-{i}.toml {epoch}")
    epoch = epoch or re.search(r"--epoch \d+", said)[0]
for i, ip in enumerate(IPS, 1):
    bg(f"{inside[ip]} {II} node earth/earth-{i}.toml", f"earth-{i}.log")
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def status(ip):
    return json.load(opener.open(f"http://{ip}:8053/v1/status", timeout=10))


def update(ip, name):
    message, began = dns.update.UpdateMessage("earth.", keyring=key()), time.monotonic()
    message.add(name, 300, "A", "10.0.0.1")
    try:
        got = dns.rcode.to_text(dns.query.tcp(message, ip, 20).rcode())
    except dns.exception.Timeout:
        got = "no reply"
    except (EOFError, OSError):
        got = "closed"
    return got, round(time.monotonic() - began, 1)


def post(ip, name):
    line, began = (
        json.dumps({"zone": "earth.", "add": [name + ".earth. 300 IN A 10.0.0.1"]}),
        time.monotonic(),
    )
    code = sh(
        f"{inside[ip]} curl -s -m 20 --noproxy '*' -o /dev/null -w '%{{http_code}}' -H 'Authorization: Bearer {token}' -d '{line}' http://127.0.0.1:8053/v1/updates"
    )
    return "no reply" if code == "000" else code, round(time.monotonic() - began, 1)


token = open("earth/operator.token").read().strip()
for ip in IPS:
    assert wait(lambda: update(ip, "before" + ip[-1])[0] == "NOERROR", 60), sh("tail earth-?.log")
time.sleep(3)
follower, other, leader = sorted(IPS, key=lambda ip: status(ip)["role"] == "leader")
far = other if "--control" in sys.argv else leader


def others_update():
    for i in range(600):
        if over.wait(0.05):
            break
        update(leader, f"other{i}")


over = threading.Event()
threading.Thread(target=others_update, daemon=True).start()
time.sleep(1)
for here, there in (follower, far), (far, follower):
    must(
        f"{inside[here]} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip saddr {there} drop'"
    )
with ThreadPoolExecutor(16) as pool:
    calls = []
    for i in range(8):
        time.sleep(1)
        calls += [pool.submit(way, follower, f"{way.__name__}{i}") for way in (update, post)]
    results = [call.result() for call in calls]
over.set()
print(
    "the other follower gives",
    update(other, "other"),
    "and its alarms are",
    [each["kind"] for each in status(other)["alarms"]],
)
late = sum(seconds > 7 or got in ("no reply", "closed") for got, seconds in results)
verdict(
    not late,
    f"{late} of {len(results)} updates were neither saved nor refused within 7 s; the longest wait was {max(s for _, s in results)} s, and the replies were {set(got for got, _ in results)}",
)
