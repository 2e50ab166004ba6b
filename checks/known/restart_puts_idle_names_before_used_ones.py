"""Input: An island holds 1,200 outside names that nobody has used for three days, and one, www.example., that hosts use all the time. Its TTL and `--min-ttl` are 5 s.
  The resolver takes 50 ms a query. The gateway restarts, and then the address of www.example. changes.
Fault: A new leader counts every name as just used, and so asks for all of them by their TTLs, for two hours. It can refresh only about 45 names a second, in the order in which they fell due.
  So the name in use waits behind all the idle ones, and hosts get its old address as fresh. With the default limit of 100,000 names, that wait would be over half an hour.
Right: A name in use is looked up again when its TTL ends, as before the restart. The script allows 15 s.
Promises: X11 and X12.
Cause: The Fetcher's constructor makes every name due, RefreshPace.pauseMs takes an unknown name for used, and Agenda has no rank for the names whose use was reported.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the gateway does not restart."""
import sys

import queue
import socket
import struct
import threading
import dns.name
from lab import *

WWW, IDLE = "www.example.", [f"idle{n}.example." for n in range(1200)]
address, asked_at, replies = "192.0.2.1", [0.0], queue.Queue()
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 0))


def serve():
    while True:
        wire, client = server.recvfrom(4096)
        end = wire.index(0, 12) + 5
        is_www, wants_address = (
            wire[12 : end - 4] == dns.name.from_text(WWW).to_wire(),
            wire[end - 4 : end - 2] == b"\0\1",
        )
        asked_at[0] = asked_at[0] if is_www else time.monotonic()
        answer = (
            struct.pack("!HHHIH", 0xC00C, 1, 1, 5, 4)
            + socket.inet_aton(address if is_www else "192.0.2.99")
            if wants_address
            else b""
        )
        replies.put(
            (
                time.monotonic() + 0.05,
                wire[:2]
                + struct.pack("!5H", 0x8180, 1, wants_address, 0, 0)
                + wire[12:end]
                + answer,
                client,
            )
        )


def send():
    while True:
        due, reply, client = replies.get()
        time.sleep(max(0, due - time.monotonic()))
        server.sendto(reply, client)


def until(check, what, seconds=90):
    began = time.monotonic()
    while not check():
        assert time.monotonic() < began + seconds, what
        time.sleep(0.1)
    return time.monotonic() - began


for work in (serve, send):
    threading.Thread(target=work, daemon=True).start()
sys.excepthook = lambda kind, error, _: (print("no verdict:", kind.__name__, error), os._exit(2))

with scratch() as f:
    with lab_up(
        f,
        {
            "earth": island("earth.", [write_zone(f, "earth.")], nodes=1)
            | {"suffixes": ["earth.", "."]}
        },
    ) as lab:

        def order(*words):
            subprocess.run(
                [PRODUCT, *map(str, words), "--dir", lab.folder], capture_output=True, timeout=60
            )

        def look(name=WWW):
            with suppress(*NO_REPLY):
                return values(lab.ask(lab.nodes("earth")[0], name))

        order("resolver", "add", ".", f"127.0.0.1:{server.getsockname()[1]}", "--min-ttl", 5)
        (f / "names").write_text("\n".join(IDLE) + "\n")
        order("preload", f / "names")
        until(look, "the name in use was not fetched")
        until(lambda: look(IDLE[-1]), "the idle names were not fetched")
        time.sleep(5)
        lab.run("skip", "--to", 3 * DAY)
        until(
            lambda: look() and time.monotonic() - asked_at[0] > 7,
            "the other names did not turn idle",
        )

        if "--control" not in sys.argv:
            lab.run("kill", "earth-1")
            lab.run("start", "earth-1")
            until(look, "the gateway did not come back")
        waits = []
        for address in ("192.0.2.2", "192.0.2.3"):
            if max(waits, default=0) < 15:
                waits.append(until(lambda: look() == [address], "the new address never came"))
        print(f"a name in use with a TTL of 5 s kept its old address for {max(waits):.0f} s")
        sys.exit(0 if max(waits) < 15 else 1)
