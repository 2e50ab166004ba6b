"""Input: A client calls /v1/inbox with wait_s=300, and hangs up after 0.1 s, 64 times, as one that keeps being restarted does.
It has no call open when it polls again, 5 s later.
Fault: The abandoned calls keep their places for their 300 s, so the poll is refused.
Right: The poll gets 200.
K88. Promises: L4, L2.
With --control the client hangs up 32 times. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket

times = 32 if "--control" in sys.argv else 64
with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]
        for _ in range(times):
            with socket.create_connection(
                ("127.0.0.1", int(node["http"].rpartition(":")[2])), 5
            ) as connection:
                connection.sendall(
                    b"GET /v1/inbox?after=0&wait_s=300 HTTP/1.1\r\nHost: gateway\r\n\r\n"
                )
                time.sleep(0.1)
        time.sleep(5)
        code, reply = http(node["http"] + "/v1/inbox?after=0&wait_s=1")
        print(f"after {times} abandoned polls the next gets {code}: {str(reply).strip()}")
        sys.exit(0 if code == 200 else 1)
