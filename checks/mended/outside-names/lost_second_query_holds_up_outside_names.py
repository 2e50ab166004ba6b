"""Input: The resolver is trusted with `--trust-ad`. A firewall before it drops queries that have the DO bit, and passes all others.
  Hosts miss 40 signed names at once.
Fault: Each answer waits for the second query of every type to time out. One name takes 14 s, an alias 28 s, and the 40 are not all there
  after 45 s, though the resolver answered each at once. The status says "healthy", and `resolver list` shows no trouble. 4e555b16f sends no such query.
Right: The names are answered within 20 s, or the operator is told why not.
Promises: AD1, H14.
Cause (by reading): Inquiry.askForSignatures lies on the path of the answer, with the full timeout and retries, and its failure is swallowed.
With --control nothing is dropped.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
import sys
from dane_rig import *
import socket
import threading

FIREWALL, NAMES = "127.0.5.3", [f"h{k}.example." for k in range(40)]
trusting("".join(f"{name} A 192.0.2.1\n" for name in NAMES))
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind((FIREWALL, 53))


def pass_on(query, sender):
    if "--control" in sys.argv or not dns.message.from_wire(query).ednsflags & dns.flags.DO:
        with socket.socket(type=socket.SOCK_DGRAM) as onward:
            onward.sendto(query, (RESOLVER, 53))
            port.sendto(onward.recv(65535), sender)


def listen():
    while True:
        threading.Thread(target=pass_on, args=port.recvfrom(65535), daemon=True).start()


threading.Thread(target=listen, daemon=True).start()
assert FIREWALL in order(f"resolver add . {FIREWALL} --trust-ad")
began = time.monotonic()


def held():
    return sum(flagged(EARTH, name, "A").startswith("NOERROR") for name in NAMES)


done = wait(lambda: held() == len(NAMES), 20)
figure = f"{held()} of {len(NAMES)} names after {time.monotonic() - began:.0f} s"
status = order("status").splitlines()[0]
verdict(done or "healthy" not in status, f"{figure}; {status}")
