"""Input: Earth follows a zone from BIND, through a TCP proxy. For 15 s the proxy replies SERVFAIL to IXFR, as a busy primary may. BIND takes an update
  each second meanwhile, and sends a NOTIFY for each.
Fault: Each NOTIFY starts a check, and each failure doubles the wait. So the zone stays behind until the next NOTIFY, or the SOA's retry interval.
Right: The history has every serial within 90 s of the primary's recovery.
Promises: B14, X1.
Cause: Agenda backs off by the count of failures, and not by how long they have lasted.
With --control the updates are the same, but only the first has a NOTIFY.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import socket
import threading

BIND, PROXY, ZONE, LAST = "127.0.9.2", "127.0.9.9", "corp.earth.", 16
busy = False


def relay(client):
    try:
        with client:
            query = dns.query.receive_tcp(client)[0]
            if busy and query.question[0].rdtype == 251:
                reply = dns.message.make_response(query)
                reply.set_rcode(dns.rcode.SERVFAIL)
                return dns.query.send_tcp(client, reply)
            with socket.create_connection((BIND, 53), 3) as server:
                dns.query.send_tcp(server, query)
                while data := server.recv(65536):
                    client.sendall(data)
    except (OSError, EOFError):
        pass


def tcp():
    listener = socket.create_server((PROXY, 53))
    while True:
        threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()


def udp():
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((PROXY, 53))
    while True:
        data, peer = listener.recvfrom(4096)
        listener.sendto(dns.query.udp(dns.message.from_wire(data), BIND, 5).to_wire(), peer)


open("corp.zone", "w").write(HEAD.format(ZONE, 1) + "$GENERATE 1-500 h$ A 10.0.0.1\n")
named(
    BIND,
    f'zone "{ZONE}" {{ type primary; file "corp.zone"; notify no; allow-update {{ any; }}; allow-transfer {{ any; }}; }};',
)
for job in tcp, udp:
    threading.Thread(target=job, daemon=True).start()
one()
said = order(f"primary add {ZONE} {PROXY}")
assert wait(lambda: serial(EARTH, ZONE) == 1), said
for number in range(2, LAST + 1):
    busy = number > 2
    update = dns.update.Update(ZONE)
    update.add(f"host{number}", 300, "A", "192.0.2.1")
    assert dns.query.tcp(update, BIND, 5).rcode() == 0
    if number == 3:
        continue  # so that the first check is two serials behind
    if number <= 4 or "--control" not in sys.argv:
        notify = dns.message.make_query(ZONE, "SOA", flags=dns.flags.AA)
        notify.set_opcode(4)
        dns.query.udp(notify, EARTH, 5, source=PROXY)
    time.sleep(1)
    if number == LAST:
        busy = False
wait(lambda: serial(EARTH, ZONE) == LAST, 90)
taken = [
    each["serial"] for each in json.loads(order(f"history {ZONE} --limit 100 --json"))["changes"]
]
verdict(
    taken == list(range(2, LAST + 1)),
    f"BIND has the serials 2 to {LAST}, and the gateway's history has {taken}",
)
