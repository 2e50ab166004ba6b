"""Input: An island of three, whose fence messages take 12 ms there and back, so that one worker can answer about 110,000 lookups a second.
It gets 70,000 from clients that ask once more after 20 ms. It is paused for 1 s. This is what is left of known bug K61.
Fault: The storm of retries ends, but each hiccup of the machine costs lookups that are dropped twice.
Right: From 2 s after the pause, at most 1% of lookups take over 50 ms.
Promise: B15.
--control pauses nothing. It needs root and three idle cores. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import asyncio
import socket
import threading

sys.path.insert(0, str(PRODUCT.parents[1] / "bench"))
from harness.load import Latencies, Load  # noqa: E402

DELAY_S, RATE = 0.012, 70_000
IPS, PEER, RELAY = ["127.0.1.1", "127.0.1.2", "127.0.1.3"], 7053, 9999
tools("nft", "cc")
cores = sorted(os.sched_getaffinity(0))
init("earth", 1, ",".join(IPS), {"earth.": ""})
epoch = ""
for i in 1, 2, 3:
    config = pathlib.Path(f"earth/earth-{i}.toml")
    config.write_text(re.sub(r"(?m)^dns = ", "workers = 1\ndns = ", config.read_text(), 1))
    said = sh(f"{II} form {config} {epoch}")
    epoch = epoch or re.search(r"--epoch \d+", said)[0]
nodes = [bg(f"{II} node earth/earth-{i}.toml", f"earth-{i}.log") for i in (1, 2, 3)]
assert wait(lambda: all(serial(ip, "earth.") == 1 for ip in IPS), 60), sh("tail earth-?.log")

loop = asyncio.new_event_loop()


def relay(ip):
    """Holds each datagram for a gateway's peer port, and passes its replies straight back."""
    front, backs = socket.socket(type=socket.SOCK_DGRAM), {}
    front.bind((ip, RELAY))

    def take():
        datagram, sender = front.recvfrom(9000)
        if sender not in backs:
            back = backs[sender] = socket.socket(type=socket.SOCK_DGRAM)
            back.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
            loop.add_reader(back, lambda: front.sendto(back.recv(9000), sender))
        loop.call_later(DELAY_S, backs[sender].sendto, datagram, (ip, PEER))

    loop.add_reader(front, take)
    must(
        f"nft add rule ip slow out meta mark 0 ip daddr {ip} udp dport {PEER} dnat to {ip}:{RELAY}"
    )


must("nft 'add table ip slow; add chain ip slow out { type nat hook output priority 0; }'")
must("nft 'add chain ip slow raw { type filter hook output priority raw; }'")
must("nft 'add rule ip slow raw udp dport 53 notrack; add rule ip slow raw udp sport 53 notrack'")
for ip in IPS:
    relay(ip)
threading.Thread(target=loop.run_forever, daemon=True).start()
open("model", "w").write(
    "earth. 300 IN SOA ns.earth. admin.earth. 1 3600 600 2419200 300\n"
    "earth. 300 IN NS ns.earth.\nns.earth. 300 IN A 192.0.2.53\n"
)
open("lookups", "w").write("ns.earth. A\n")
asked = {"target": IPS[0] + ":53", "zone": "model", "lookups": "lookups"}
with Load(cores, threads=2, rate=RATE, **asked) as warming:
    warming.run(8)
with Load(cores, threads=2, rate=RATE, attempts=2, **asked) as load:
    load.start()
    load.sleep_until(3)
    if "--control" not in sys.argv:
        nodes[0].send_signal(signal.SIGSTOP)
        load.sleep_until(4)
        nodes[0].send_signal(signal.SIGCONT)
    load.sleep_until(11.5)
    tally = load.stop()
print(tally.timeline())
after = Latencies(tally.seconds[6:])
verdict(
    after.late <= after.sent / 100,
    f"{100 * after.late / after.sent:.1f}% of lookups were late from 2 s after the pause",
)
