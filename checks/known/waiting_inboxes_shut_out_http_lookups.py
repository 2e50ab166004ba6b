"""Input: A gateway has the heap that the deployment guide's 2 GiB machine gives it. 4,096 hosts, each from its own
address, wait for their inboxes with wait_s=300, which is the stated limit for a node. Another host then looks up a
local name by /v1/lookup and by /dns-query.
Fault: Both get 429, "calls without a token hold all the memory that they may", as does every ticket's fetch, for as
long as the hosts wait. That is the whole of a blackout, in a settlement of 30,000 hosts.
Right: Waiting clients shut out no lookup: the polls past some share are the ones refused.
Promises: L2, B1 and D9.
Cause: Call.admit charges each call 32 KiB for as long as it waits, so InboxWatchers.MAX_WATCHERS of them take 128 MiB,
which is all of Budget's half for calls without a token. Nothing is kept for calls that end at once.
With --control, 3,000 hosts wait.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import base64
import resource
import socket
from lab import *

os.environ["INTERISLAND_JAVA_OPTIONS"] = "-Xmx1g"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
hosts = 3000 if "--control" in sys.argv else 4096
with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]
        address = ("127.0.0.1", int(node["http"].rpartition(":")[2]))

        def begin(path: str, source: str) -> socket.socket:
            call = socket.create_connection(address, 10, (source, 0))
            call.sendall(f"GET {path} HTTP/1.1\r\nHost: gateway\r\n\r\n".encode())
            return call

        polls = []
        for i in range(hosts):
            polls.append(begin("/v1/inbox?after=0&wait_s=300", f"127.1.{i // 250}.{i % 250 + 1}"))
            time.sleep(0.002)
        time.sleep(2)
        query = (
            base64.urlsafe_b64encode(dns.message.make_query("ns.earth.", "A").to_wire())
            .decode()
            .rstrip("=")
        )
        refused = 0
        for path in ["/v1/lookup?name=ns.earth", "/dns-query?dns=" + query] * 20:
            with begin(path, "127.2.0.1") as call:
                reply = call.recv(4096)
            refused += not reply.startswith(b"HTTP/1.1 200")
            time.sleep(0.5)
        print(reply.partition(b"\r\n\r\n")[2])
        print(
            f"with {hosts} hosts waiting for their inboxes, {refused} of 40 lookups of a local name over 20 s were refused"
        )
        sys.exit(1 if refused else 0)
