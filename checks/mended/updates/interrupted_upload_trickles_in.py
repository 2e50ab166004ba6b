"""Input: An operator sends 12,000 updates over TLS and a thin link, and interrupts the command once it has written them all.
By another path the operator then deletes the first record.
Fault: The kernel goes on sending the upload, with no stall. The gateway applies its first batch, and the record is back.
Right: The record stays deleted.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import contextlib
import socket
import threading

federation({"earth": ({"earth.": ""}, "")})
stop("earth")
must(
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout k.pem -out c.pem"
    f" -subj /CN=earth -addext subjectAltName=IP:{IPS['earth']}"
)
with open("earth/earth-1.toml", "a") as config:
    config.write(f'\n[http_tls]\ncertificate = "{D}/c.pem"\nkey = "{D}/k.pem"\n')
NODES["earth"] = bg(f"{II} node earth/earth-1.toml", "earth.log")
assert wait(lambda: look("earth", "earth.", "SOA").kind == "NOERROR", 60), sh("tail earth.log")
AT = f"--ca c.pem --token-file earth/operator.token --server https://{IPS['earth']}"
under_way, ended = threading.Event(), threading.Event()


def carry(source, target, pause_s):
    """Like a link, it holds next to nothing itself."""
    carried = 0
    with contextlib.suppress(OSError):
        while data := source.recv(2048):
            target.sendall(data)
            carried += len(data)
            if carried > 20_000:
                under_way.set()
                time.sleep(pause_s)
    if carried > 20_000:
        ended.set()
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def thin_link():
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    listener.bind((IPS["earth"], 8054))
    listener.listen()
    while True:
        near, far = listener.accept()[0], socket.create_connection((IPS["earth"], 8053))
        for way in ((near, far, 0.1), (far, near, 0)):
            threading.Thread(target=carry, args=way, daemon=True).start()


threading.Thread(target=thin_link, daemon=True).start()
with open("edits.jsonl", "w") as edits:
    for i in range(12_000):
        edits.write(f'{{"zone":"earth.","add":["h{i}.earth. 300 IN A 192.0.2.9"]}}\n')
command = bg(f"{II} update edits.jsonl {AT}:8054", "command.log")
assert under_way.wait(30), sh("cat command.log")
time.sleep(1)
command.kill()
must(f"{II} update --zone earth. --delete 'h0.earth. 300 IN A 192.0.2.9' {AT}:8053")
assert ended.wait(90), "the upload never ended"
time.sleep(2)
seen = look("earth", "h0.earth.")
verdict(seen.kind == "NXDOMAIN", f"after its deletion, h0.earth. is {seen}")
