"""Input: A signed zone is backed up at serial 1, and its signer then loads serial 5, which a client sees. The island is restored as
the runbook says: with `--serial` and the serial that the zone has, if `restore` asks for that. The newly signed file comes 8 s later.
(The signatures are of the right form only, since a gateway does not validate them.)
Fault: Until that file is loaded, clients get serial 1.
Right: No client sees a serial older than 5 without an order such as `rewind`. The zone may be held back, and the new file is served.
K24. Promises: A3, B12.
With --control the zone is not signed. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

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


def version(serial):
    signature = f"13 1 300 20370101000000 20200101000000 12345 earth. {serial:A>84}AA=="
    signed = [
        "@ DNSKEY 257 3 13 " + "B" * 85 + "A==",
        "@ NSEC ns NS SOA RRSIG NSEC DNSKEY",
        "ns NSEC @ A RRSIG NSEC",
        *(f"@ RRSIG {rtype} {signature}" for rtype in ("SOA", "NS", "DNSKEY", "NSEC")),
        *(f"ns RRSIG {rtype} {signature.replace('13 1', '13 2')}" for rtype in ("A", "NSEC")),
    ]
    return write_zone(f, "earth.", *([] if control else signed), serial=serial)


with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [version(1)], nodes=1)}) as lab:
        earth = lab.nodes("earth")[0]
        step(order("earth", "backup", f / "backup"))
        step(order("earth", "zone", "load", version(5), "--force"))
        need(lab.serial(earth, "earth.") == 5, "no verdict: serial 5 is not shown")
        lab.kill(earth)
        restore = "restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace"
        done = run(*restore)
        if done.returncode and "--serial" in done.stderr:
            print(done.stderr.strip())
            done = run(*restore, "--serial", "earth.=1")
        step(done)
        lab.run("start", "earth-1")
        wait_for(
            lambda: http(earth["http"] + "/v1/status")[1]["answering"],
            30,
            "no verdict: Earth answers",
        )
        lab.resume("earth")
        seen = []
        for _ in range(16):
            seen.append(stamps(lab.ask(earth, "ns.earth.")).get("earth."))
            time.sleep(0.5)
        room = "--supersede", "--serial", "earth.=1000000000"
        step(order("earth", "backup", f / "backup", *room))
        step(order("earth", "zone", "load", version(1_000_000_000), "--force"))
        wait_for(
            lambda: lab.serial(earth, "earth.") == 1_000_000_000,
            15,
            "the newly signed file is served",
        )
        older = sum(each is not None and (each - 5) % 2**32 >= 2**31 for each in seen)
        print(f"after serial 5, {older} of {len(seen)} lookups showed an older one: {set(seen)}")
        sys.exit(1 if older else 0)
