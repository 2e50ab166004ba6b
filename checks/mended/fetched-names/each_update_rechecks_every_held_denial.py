"""Input: A zone of 1,000 names is signed with NSEC. A ship holds the denials of 60,000 names that it lacks, all directly under the apex. The signer then
changes one address ten times, with new signatures for that set and the SOA. No denial and no NSEC record changes.
Fault: At each update the origin looks at all 60,000 denials again. One changed address costs it about 3 s of CPU and 20 MB of writes, and the change
reaches the ship only after that. The cost grows with every absent name that any host of any island looks up.
Right: Such an update costs the origin under 2 MB of writes, as it does when the same number of denials lie deeper in the zone.
Cause (by reading): each denial watches the owners of its NSEC records (`Watches.dependencies`), and the apex has the one that denies the wildcard. The
SOA's signature changes at every update, so `Subscriptions.committed` finds the apex changed and marks all that watch it.
With --control the absent names lie one label deeper, below names that do not change.
Run from the root of a checkout. Exits 1 while the fault is there."""
import base64
import random
from fleet_rig import *

NAMES, DENIALS, UPDATES = 1000, 60_000, 10


def signature(owner, covered, version=0):
    noise = base64.b64encode(random.Random(f"{owner} {covered} {version}").randbytes(64)).decode()
    return f"{owner} 300 IN RRSIG {covered} 13 {owner.count('.')} 300 20370101000000 20260101000000 1234 shore. {noise}"


def soa(serial):
    return f"shore. 300 IN SOA ns.invalid. admin.invalid. {serial} 3600 600 2419200 300"


owners = ["shore.", *(f"h{n:04}.shore." for n in range(NAMES)), "ns.shore."]
lines = [
    f"@ DNSKEY 257 3 13 {'A' * 86}==",
    *(signature("shore.", each) for each in ("NS", "DNSKEY")),
    signature("shore.", "SOA", 1),
    signature("ns.shore.", "A"),
]
for owner, following in zip(owners, owners[1:] + owners[:1]):
    lines += [
        f"{owner} NSEC {following} {'NS SOA DNSKEY' if owner == 'shore.' else 'A'} RRSIG NSEC",
        signature(owner, "NSEC"),
    ]
    lines += [f"{owner} A 192.0.2.1", signature(owner, "A", 1)] * owner.startswith("h")
federation(
    {"shore": ({"shore.": "\n".join(lines)}, ""), "ship": ({"ship.": ""}, "")},
    [("shore", "ship", 100_000_000)],
)
assert settled("ship", "h0001.shore.", seconds=60).values, "no miss is answered"
open("names", "w").write(
    "".join(
        f"x{n}.h{n % 900 + 100:04}.shore.\n" if CONTROL else f"h{n % 900 + 100:04}x{n}.shore.\n"
        for n in range(DENIALS)
    )
)
attempt("ship", "preload names")


def held():
    return sum(
        zone["names"] for zone in get("ship", "/v1/status")["zones"] if zone["zone"] == "shore."
    )


assert wait(lambda: time.sleep(1) or held() >= DENIALS, 150), held()
time.sleep(10)


def cost():
    pid = NODES["shore"].pid
    stat = open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()
    return (
        (int(stat[11]) + int(stat[12])) / 100,
        int(re.search(r"wchar: (\d+)", open(f"/proc/{pid}/io").read())[1]) / 1e6,
        time.monotonic(),
    )


before = cost()
for serial in range(2, 2 + UPDATES):
    name = "h0001.shore."
    update(
        "shore",
        "shore.",
        soa(serial),
        signature("shore.", "SOA", serial),
        f"{name} 300 IN A 192.0.2.{serial}",
        signature(name, "A", serial),
        delete=[
            signature("shore.", "SOA", serial - 1),
            f"{name} 300 IN A 192.0.2.{serial - 1}",
            signature(name, "A", serial - 1),
        ],
    )
    assert wait(
        lambda: look("ship", name).values == [f"192.0.2.{serial}"], 100
    ), "the change did not come"
cpu, written, seconds = ((now - then) / UPDATES for now, then in zip(cost(), before))
verdict(
    written < 2,
    f"with {DENIALS} held denials, each update took {cpu:.2f} s of CPU and {written:.2f} MB of writes at the origin, and {seconds:.1f} s to reach the ship",
)
