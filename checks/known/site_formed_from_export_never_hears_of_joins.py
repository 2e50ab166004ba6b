"""Input: A small fleet. The reply to `site add shop` is lost, so the operator finishes as docs/guide/fleet.md says, with
`party export > shop/federation.toml`, and starts the site at once. Later the site depot joins, and the site old is removed.
Fault: The shop hears of neither, with its link up and no alarm. It refuses the names of depot for good, with no ticket,
and keeps the removed site.
Right: A name of a site that this one has not heard of misses, and is then answered.
Promises: E3, E8, E9, O5.
Cause: Directory.addSite opens an account, so headquarters spares the site all statements about other sites. With at most
eight sites, Excerpts.of founds the site with the whole directory, so it has no areas and never sends a wish. Gossip.receive
owes a briefing, which would turn that into an excerpt, only for a second life, and never for the first. (A site that is first
started minutes later is briefed by the reminder for a silent neighbour.)
With --control, the reply is not lost.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import socket
import threading


def lose_the_reply(listener):
    """Passes HTTP on to headquarters, and closes in place of the reply to the order that adds a site."""

    def requests(near, far, adding):
        while data := near.recv(65536):
            adding += [True] * (b"/sites/add" in data)
            far.sendall(data)

    def replies(near, far, adding):
        while (data := far.recv(65536)) and not (adding and b"parties" in data):
            near.sendall(data)
        near.shutdown(socket.SHUT_RDWR)

    for _ in range(20):
        ends = listener.accept()[0], socket.create_connection((IPS["hq"], 8053)), []
        for side in requests, replies:
            threading.Thread(target=side, args=ends, daemon=True).start()


federation({"hq": ({"hq.": ""}, "")})
add_site("old", more="--suffix old.fleet.")
if CONTROL:
    add_site("shop", more="--suffix shop.fleet.")
else:
    threading.Thread(
        target=lose_the_reply, args=[socket.create_server(("127.0.0.1", 9053))], daemon=True
    ).start()
    print(
        sh(
            f"{II} site add shop --out shop --host {address('shop')} --headquarters {IPS['hq']}:4556 --bits-per-s 2000000 --delay-s 0.05"
            " --suffix shop.fleet. --server http://127.0.0.1:9053 --token-file hq/operator.token"
        )
    )
    assert "shop" in do("hq", "site list")
    open("shop/federation.toml", "w").write(do("hq", "party export"))
    run("shop")
assert settled("shop", "hq.", "SOA").kind == "NOERROR"
add_site("depot", more="--suffix depot.fleet.")
update("depot", "depot.fleet.", "www.depot.fleet. 300 IN A 192.0.2.2")
do("hq", "site remove old")
stop("old")
assert settled("hq", "www.depot.fleet.").values == ["192.0.2.2"]
right = wait(lambda: look("shop", "www.depot.fleet.").values == ["192.0.2.2"], 45)
print(
    "the shop lists",
    re.findall(r"\[parties\.(\w+)\]", do("shop", "party export")),
    "and has the alarms",
    alarms("shop"),
)
verdict(
    right,
    f"45 s after depot joined, www.depot.fleet. at the shop gets: {look('shop', 'www.depot.fleet.')}",
)
