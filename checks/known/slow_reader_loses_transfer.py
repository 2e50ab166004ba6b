"""Input: A client takes an AXFR of 9 MB at a steady 50 kB/s, a message every third of a second, and after 25 s as fast as it can.
Fault: The gateway closes the connection as idle after 10 s, with nothing in its log. It counts only its own writes as progress, and Linux
lets it write again only once a third of the socket's buffer has drained. `dig` over a link of 64 kbit/s is cut off too, in a zone of 660 kB.
Right: The whole zone arrives, as it does from BIND and NSD. The client never delays a reply by the 10 s of docs/reference/dns-port.md.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` reads at full speed."""
import sys
import socket
from lab import *

CONTROL = "--control" in sys.argv
RECORDS, RATE, SLOW_S = 40_000, 50_000, 0 if CONTROL else 25

with scratch() as f:
    zone = write_zone(f, "earth.", *(f'h{i} TXT "{i:0200}"' for i in range(RECORDS)))
    with lab_up(f, {"earth": island("earth.", [zone], nodes=1)}) as lab, socket.socket() as client:
        query = dns.message.make_query("earth.", "AXFR")
        query.use_tsig(lab.key)
        wire = query.to_wire()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        client.settimeout(30)
        client.connect(("127.0.0.1", port(lab.nodes("earth")[0])))
        client.sendall(len(wire).to_bytes(2, "big") + wire)
        stream, got, whole, began = client.makefile("rb"), 0, RECORDS + 4, time.monotonic()
        with suppress(OSError):
            while (
                got < whole
                and (size := int.from_bytes(stream.read(2), "big"))
                and len(message := stream.read(size)) == size
            ):
                got += int.from_bytes(message[6:8], "big")
                time.sleep(size / RATE if time.monotonic() - began < SLOW_S else 0)
        print(f"{got} of {whole} records arrived")
        sys.exit(0 if got == whole else 1)
