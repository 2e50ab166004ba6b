"""Input: Earth's resolver has --share, and Luna subscribes to `.`. A backup is taken. The operator then ends the sharing with
  `resolver add --no-share`, since Luna is not to see what other islands ask for. Earth's disk is lost, and it is restored.
  The operator reads `resume` and `resolver list`, to find the orders that the backup lacks, and gives `resume --all`.
Fault: Both print the same as for a resolver that shares nothing, so no order seems to be missing. Luna is then sent every
  outside name that Earth's hosts use. A forgotten `--no-trust-ad` is just as invisible.
Right: `resume` says that the names would be shared, or they are not sent.
Promises: I2 (plain `resume` lists what the island would serve, publish and follow), SH1.
Cause: ResumeRoutes.Resolver has only the zone and the address, and ResolverCommand.Listing leaves both options out.
With --control the backup is taken after `--no-share`.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import dns.rrset
import socket
import threading

RESOLVER = "127.0.9.1"
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((RESOLVER, 53))


def serve():
    while True:
        wire, client = server.recvfrom(4096)
        query = dns.message.from_wire(wire)
        reply = dns.message.make_response(query, recursion_available=True)
        if query.question[0].rdtype == dns.rdatatype.A:
            reply.answer.append(
                dns.rrset.from_text(query.question[0].name, 300, "IN", "A", "192.0.2.1")
            )
        else:
            reply.authority.append(
                dns.rrset.from_text(
                    "example.", 300, "IN", "SOA", "ns.example. admin.example. 1 3600 600 86400 300"
                )
            )
        server.sendto(reply.to_wire(), client)


def reaches_luna(name, seconds):
    assert settled("earth", name).values, f"Earth did not fetch {name}"
    return wait(
        lambda: name in [row["name"] for row in get("luna", "/v1/admin/names?under=.")["names"]],
        seconds,
    )


threading.Thread(target=serve, daemon=True).start()
federation(
    {"earth": ({"earth.": ""}, "--suffix earth.,."), "luna": ({"luna.": ""}, "")},
    [("earth", "luna")],
)
do("earth", f"resolver add . {RESOLVER} --share")
do("luna", "subscribe .")
assert reaches_luna("first.example.", 30), "nothing was shared"
do("earth", "backup earth.backup")
do("earth", f"resolver add . {RESOLVER} --no-share")
if CONTROL:
    do("earth", "backup earth.backup")
assert not reaches_luna("second.example.", 5), "the sharing did not end"

stop("earth")
shutil.rmtree("earth/data")
must(f"{II} restore earth.backup earth/earth-1.toml >/dev/null 2>&1")
run("earth")
listed = do("earth", "resume")
do("earth", "resume --all")
assert wait(
    lambda: attempt("luna", "adopt earth --accept-loss")[0] == 0, 40
), "Luna could not adopt"
leaked = reaches_luna("clinic.example.", 15)
verdict(
    not leaked or re.search("(?i)shar", listed),
    f"{listed}\nLuna was sent the name that only Earth's hosts used: {leaked}",
)
