"""Input: Tharsis holds two outside names through Earth's resolver, with a staleness bound of 16 s (by default two days). The servers
of one name go down, so the resolver gives SERVFAIL for it, and goes on answering the other. Hosts ask for both throughout.
Fault: After half the bound the failing name is dropped from every island, so it is never served stale. It misses or is refused.
Right: Its held answer stays, and is marked stale once it is past the bound. The other name is still answered.
K17. Promises: B19, X7, S1.
With --control no name fails, and no stale mark is expected. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket
import threading
from collections import Counter
import dns.rcode
import dns.rrset

control = "--control" in sys.argv


def run(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def step(done):
    need(done.returncode == 0, f"no verdict: {done.args[1:3]} failed: {done.stderr.strip()}")
    return done.stdout


def serve(resolver):
    while True:
        wire, client = resolver.recvfrom(4096)
        query = dns.message.from_wire(wire)
        name, reply = query.question[0].name, dns.message.make_response(
            query, recursion_available=True
        )
        if name.to_text() in failing:
            reply.set_rcode(dns.rcode.SERVFAIL)
        else:
            reply.answer.append(dns.rrset.from_text(name, 1, "IN", "A", "192.0.2.1"))
        resolver.sendto(reply.to_wire(), client)


NAME, OTHER, failing = "clinic.example.net.", "shop.example.net.", set()
resolver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
resolver.bind(("127.0.0.1", 0))
threading.Thread(target=serve, args=(resolver,), daemon=True).start()
with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1)
        | {"suffixes": ["earth.", "net."]},
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        tharsis = lab.nodes("tharsis")[0]
        step(
            order(
                "earth",
                "resolver",
                "add",
                "net.",
                "127.0.0.1:%d" % resolver.getsockname()[1],
                "--min-ttl",
                2,
                "--stale-after",
                16,
                "--types",
                "A",
            )
        )
        wait_for(
            lambda: all([values(lab.ask(tharsis, name)) for name in (NAME, OTHER)]),
            30,
            "no verdict: both names are held",
        )
        if not control:
            failing.add(NAME)
        seen = []
        for _ in range(36):
            time.sleep(1)
            need(values(lab.ask(tharsis, OTHER)), "the name that works is not answered")
            reply = lab.ask(tharsis, NAME)
            held = values(reply) == ["192.0.2.1"]
            seen.append(
                ("stale" if 3 in errors(reply) else "fresh")
                if held
                else dns.rcode.to_text(reply.rcode())
            )
        lost = sum(each not in ("fresh", "stale") for each in seen)
        print(
            f"{lost} of {len(seen)} lookups, one a second, lacked the held answer: {dict(Counter(seen))}; the last was {seen[-1]}"
        )
        sys.exit(0 if not lost and (control or seen[-1] == "stale") else 1)
