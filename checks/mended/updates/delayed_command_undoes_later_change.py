"""Input: An operator runs `interisland update`, and `interisland publish`, through a tunnel that stalls as each call is sent. The operator
interrupts each, and by another path deletes that record and hides that zone. The tunnel then passes on what it held, but not the close.
Fault: The gateway carries out both, so the record is back and the zone is published.
Right: Both later changes stand. A command that still waits when the tunnel returns is carried out.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import socket
import threading

NAME = "printer.earth."
RECORD = f"'{NAME} 300 IN A 192.0.2.9'"
federation({"earth": ({"earth.": ""}, "")})
AS = "--token-file earth/operator.token --server"
DIRECT, TUNNEL = f"{AS} http://{IPS['earth']}:8053", f"{AS} http://127.0.0.1:8054"
flowing, holding = threading.Event(), threading.Event()


def carry(source, target):
    while data := source.recv(65536):
        if data.startswith(b"POST") or b"\r\nPOST" in data:
            holding.set()
            flowing.wait()
        target.sendall(data)


def tunnel():
    listener = socket.create_server(("127.0.0.1", 8054))
    ends = []
    while True:
        pair = listener.accept()[0], socket.create_connection((IPS["earth"], 8053))
        ends.append(pair)
        for way in (pair, pair[::-1]):
            threading.Thread(target=carry, args=way, daemon=True).start()


def held_up(first, later, interrupted=True):
    flowing.clear()
    holding.clear()
    command = bg(f"{II} {first} {TUNNEL}", "command.log")
    assert holding.wait(30), sh("cat command.log")
    if interrupted:
        command.kill()
    time.sleep(4)
    must(f"{II} {later} {DIRECT}")
    flowing.set()
    time.sleep(2)
    return command.wait(30)


threading.Thread(target=tunnel, daemon=True).start()
ADD, DELETE = f"update --zone earth. --add {RECORD}", f"update --zone earth. --delete {RECORD}"
held_up(ADD, DELETE)
deleted = look("earth", NAME).kind == "NXDOMAIN"
held_up("publish earth.", "hide earth.")
hidden = '"changed":true' in sh(f"{II} publish earth. --json {DIRECT}").replace(" ", "")
waited = held_up(ADD, DELETE, interrupted=False) == 0 and bool(look("earth", NAME).values)
verdict(
    deleted and hidden and waited,
    f"stayed deleted: {deleted}; stayed hidden: {hidden}; a command that waited was saved: {waited}",
)
