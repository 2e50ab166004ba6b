"""Input: Tharsis overrides time.site.tharsis., in its own zone, and time.site.earth., in a replica. Neither zone has anything at
or below `site`. A host asks for `site`, as a resolver that minimises its queries does on its way down.
Fault: It gets NXDOMAIN, which says that nothing exists below (RFC 8020), while the name below is answered.
Right: NODATA, by DNS and by HTTP. A name beside it is still denied.
K18. Promises: D2, A9.
With --control the names are ordinary records. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import dns.rcode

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


with scratch() as f:
    records = ["time.site A 10.4.0.123"] if control else []
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", *records)], nodes=1),
        "tharsis": island("tharsis.", [write_zone(f, "tharsis.", *records)], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        node, got = lab.nodes("tharsis")[0], []
        for zone in ("tharsis.", "earth."):
            if not control:
                step(order("tharsis", "override", "set", "time.site." + zone, "A 10.4.0.123"))
            need(
                values(lab.ask(node, "time.site." + zone)) == ["10.4.0.123"],
                "no verdict: the name below is not answered",
            )
            need(
                lab.ask(node, "other." + zone).rcode() == 3,
                "a name that does not exist is not denied",
            )
            reply = lab.ask(node, "site." + zone)
            got.append(
                "nodata"
                if reply.rcode() == 0 and not reply.answer
                else dns.rcode.to_text(reply.rcode()).lower()
            )
            got.append(http(f"{node['http']}/v1/lookup?name=site.{zone}")[1]["status"])
        print(f"{got.count('nodata')} of 4 lookups of the parent got NODATA: {got}")
        sys.exit(0 if got == ["nodata"] * 4 else 1)
