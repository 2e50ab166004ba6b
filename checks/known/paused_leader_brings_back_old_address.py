"""Input: Earth has three gateways and a resolver. Its leader is paused (SIGSTOP) while it awaits the resolver's reply about
a new name. The next leader fetches the name, and later its new address, whose TTL is a day. Then the paused gateway resumes.
Fault: It reads the reply that has waited in its socket, and proposes it through the new leader. The old address replaces the
new one under a higher serial, on every island, and is served as fresh until the new leader's next look, a day later.
Right: The address stays the resolver's present one. Pausing a node never costs a right answer.
Promises: N1 and X9. Cause: OutsideCommand.Resolved names neither the lead nor the verdict that it replaces, so Outside.apply
takes it from a deposed leader's Fetcher.succeed. (Check.enrol guards against the same with a revision.)
With --control the gateway is paused when it awaits nothing. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket
import threading
import dns.flags
import dns.rrset

OLD, NEW = "192.0.2.1", "192.0.2.2"
truth, armed = {}, {}


def serve(resolver):
    """A resolver that takes 20 ms over a name that it has not seen."""
    while True:
        wire, client = resolver.recvfrom(4096)
        query = dns.message.from_wire(wire)
        name = query.question[0].name.to_text()
        reply = dns.message.make_response(query, recursion_available=True)
        reply.answer.append(dns.rrset.from_text(name, truth[name][1], "IN", "A", truth[name][0]))
        if name in armed:
            os.kill(armed.pop(name), signal.SIGSTOP)
            time.sleep(0.02)
        resolver.sendto(reply.to_wire(), client)


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")]) | {"suffixes": ["earth.", "."]},
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        tharsis = lab.nodes("tharsis")[0]
        resolver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        resolver.bind(("127.0.0.1", 0))
        threading.Thread(target=serve, args=(resolver,), daemon=True).start()
        order = f"/v1/admin/resolvers/add?zone=.&address=127.0.0.1:{resolver.getsockname()[1]}&min_ttl_s=1&types=A"
        code, reply = http(
            lab.nodes("earth")[0]["http"] + order,
            b"",
            Authorization="Bearer " + lab.endpoints["token"],
        )
        need(code == 200, f"no verdict: {reply}")
        time.sleep(3)
        wrong, rounds = 0, 4
        for turn in range(rounds):
            name = f"www{turn}.example.com."

            def leaders():
                return [
                    node
                    for node in lab.nodes("earth")
                    if http(node["http"] + "/v1/status")[1]["role"] == "leader"
                ]

            wait_for(lambda: len(leaders()) == 1, 20, "one leader")
            leader = leaders()[0]
            truth[name] = OLD, 1
            try:
                if "--control" in sys.argv:
                    os.kill(leader["pid"], signal.SIGSTOP)
                else:
                    armed[name] = leader["pid"]
                wait_for(lambda: values(lab.ask(tharsis, name)) == [OLD], 20, "the name")
                truth[name] = NEW, DAY
                wait_for(lambda: values(lab.ask(tharsis, name)) == [NEW], 20, "the new address")
                before = stamps(lab.ask(tharsis, name))
            finally:
                os.kill(leader["pid"], signal.SIGCONT)
            time.sleep(8)
            reply = lab.ask(tharsis, name)
            print(
                f"{name} was {NEW} at {before}, and is {values(reply)} at {stamps(reply)} {errors(reply) or ''}"
            )
            wrong += values(reply) != [NEW]
        print(f"in {wrong} of {rounds} pauses, Tharsis went back to the old address and kept it")
        sys.exit(1 if wrong else 0)
