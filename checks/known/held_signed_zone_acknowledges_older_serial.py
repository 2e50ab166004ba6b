"""Input: A signed zone is backed up at serial 1, shown at 5, and restored, so it is held back. A client then adds a record that the zone
has already, as one does that registers itself again.
Fault: The reply is 200 with serial 1, and the next lookup of that name misses.
Right: A refusal, or a reply that states no serial below 5.
Promises: A3 (by acknowledgement), U1. Cause: UpdateSubject lets every update through to a zone that awaits its signer, also one that
leaves it held back.
With --control there is no restore. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import lab as harness
from lab import *

control = "--control" in sys.argv


def attempt(*words):
    return subprocess.run(
        [harness.PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def run(*words):
    done = attempt(*words)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def status(node):
    return http(node["http"] + "/v1/status")[1]


def alarms(node):
    return sorted({each["kind"] for each in status(node)["alarms"]})


def shown(reply):
    return (
        dns.rcode.to_text(reply.rcode()),
        values(reply),
        stamps(reply),
        errors(reply),
    )


def start(name):
    lab.run("start", name + "-1")
    wait_for(lambda: status(lab.nodes(name)[0])["answering"], 40, f"no verdict: {name} answers")


def version(serial):
    signature = f"13 1 300 20370101000000 20200101000000 12345 earth. {serial:A>84}AA=="
    signed = [
        "@ DNSKEY 257 3 13 " + "B" * 85 + "A==",
        "@ NSEC ns NS SOA RRSIG NSEC DNSKEY",
        "ns NSEC @ A RRSIG NSEC",
        *(f"@ RRSIG {rtype} {signature}" for rtype in ("SOA", "NS", "DNSKEY", "NSEC")),
        *(f"ns RRSIG {rtype} {signature.replace('13 1', '13 2')}" for rtype in ("A", "NSEC")),
    ]
    return write_zone(f, "earth.", *signed, serial=serial)


with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [version(1)], nodes=1)}) as lab:
        earth = lab.nodes("earth")[0]
        order("earth", "backup", f / "backup")
        order("earth", "zone", "load", version(5))
        need(lab.serial(earth, "earth.") == 5, "no verdict: serial 5 is not shown")
        if not control:
            lab.run("kill", "earth-1")
            run(
                "restore",
                f / "backup",
                lab.folder / "earth-1/node.toml",
                "--replace",
                "--serial",
                "earth.=1",
            )
            start("earth")
        code, reply = http(
            earth["http"] + "/v1/updates",
            b'{"zone": "earth.", "add": ["ns.earth. 300 IN A 192.0.2.53"]}\n',
            **{
                "Authorization": "Bearer " + lab.endpoints["token"],
                "Content-Type": "application/x-ndjson",
            },
        )
        print(code, reply, *shown(lab.ask(earth, "ns.earth.")))
        serial = reply["serials"].get("earth.", 5) if code == 200 else 5
        need(serial >= 5, f"after serial 5, an acknowledgement states serial {serial}")
        print("no older serial is stated")
