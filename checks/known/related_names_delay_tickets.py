"""Input: A ship on a link of 32 kbit/s, with the default `related_names`. Its mail server misses the MX of 150 domains at once, as after an outage.
Each domain has ten mail hosts, with an address and two TLSA records.
Fault: The tickets take 90 s, where they take 10 with `related_names = 0`, and `expected_at` promises under 10. Each one waits on the link behind the
related names of all the requests before it.
Right: The tickets are answered within 40 s. The related names may follow.
Cause (by reading): `ReplyWriter.serve` calls `bringRelated` after each request, and `sendAlong` puts up to 256 KiB of related names into the same
reply, on the same channel, ahead of the requests that still wait. Only a rationed link leaves them out.
With --control the ship has `related_names = 0`.
Run from the root of a checkout. Exits 1 while the fault is there."""
import random
from fleet_rig import *

DOMAINS, HOSTS, PATIENCE = 150, 10, 40
chance = random.Random(1)


def domain(d):
    for h in range(HOSTS):
        yield f"d{d} MX 10 mx{h}.d{d}"
        yield f"mx{h}.d{d} A 10.{d}.{h}.1"
        yield f"_25._tcp.mx{h}.d{d} TLSA 3 1 2 {chance.randbytes(64).hex()}"
        yield f"_25._tcp.mx{h}.d{d} TLSA 3 1 2 {chance.randbytes(64).hex()}"


for name in ("shore", "ship"):
    address(name)
together(
    [
        init_command(
            "shore",
            1,
            {"shore.": "\n".join(line for d in range(DOMAINS) for line in domain(d))},
            ["ship"],
        ),
        init_command("ship", 2, {"ship.": ""}, ["shore"]),
    ]
)
for name in IPS:
    open(f"{name}/federation.toml", "w").write(
        open("shore/party.toml").read()
        + "\n"
        + open("ship/party.toml").read()
        + link("shore", "ship", 32_000, 0.3)
    )
if CONTROL:
    config = pathlib.Path("ship/ship-1.toml")
    config.write_text("related_names = 0\n" + config.read_text())
run("shore", "ship")
assert settled("ship", "ns.shore.", seconds=60).values, "no miss is answered"
time.sleep(5)


def sent():
    return get("shore", "/v1/status")["post"]["neighbours"][0]["sent_bytes"]


before, began = sent(), time.monotonic()
tickets = [get("ship", f"/v1/lookup?name=d{d}.shore&type=MX") for d in range(DOMAINS)]
assert all(each["status"] == "pending" for each in tickets), tickets[0]
wait(lambda: time.sleep(0.5) or get("ship", "/v1/status")["tickets_open"] == 0, 200)
took = time.monotonic() - began
verdict(
    took < PATIENCE,
    f"the {DOMAINS} tickets took {took:.0f} s, and {sent() - before} bytes were sent meanwhile",
)
