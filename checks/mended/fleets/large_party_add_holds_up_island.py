"""Input: An authority is given `party add` with a file of 9,000 islands, which is within the limit of 10,000. Meanwhile a host sends updates.
Fault: The order takes time by the square of its size: about 1 s of CPU for 1,000 islands, 5 s for 2,000 more, and 20 to 40 s for 9,000. It is one log entry, so
for all that time no update is saved.
Right: No update waits for over 10 s. The order may take longer, or be refused with the advice to split it.
Cause: `FederationState.amended` amends the whole federation once for each statement, and `Amendments.requireFreeSuffixes` compares each new party's suffixes
with those of every other party. All of it runs on the state loop.
With --control the file has 1,000 islands.
Run from the root of a checkout. Exits 1 while the fault is there."""
import base64
import hashlib
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
from fleet_rig import *

ISLANDS = 1000 if CONTROL else 9000


def public_key():
    def raw(kind):
        return (
            kind.generate()
            .public_key()
            .public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
        )

    both = raw(ed25519.Ed25519PrivateKey) + raw(x25519.X25519PrivateKey)
    return "ii1-public-" + base64.urlsafe_b64encode(
        both + hashlib.sha256(both).digest()[:2]
    ).decode().rstrip("=")


federation({"hq": ({"hq.": ""}, "")})
open("parties.toml", "w").write(
    open("hq/party.toml").read()
    + "authority = true\n"
    + "".join(
        f'\n[parties.s{n}]\nnumber = {100 + n}\nkind = "island"\nsuffixes = ["s{n}.fleet."]\nkeys = ["{public_key()}"]\n'
        for n in range(ISLANDS)
    )
)
update("hq", "hq.", "first.hq. 300 IN A 192.0.2.1")
command = bg(
    f"{II} party add parties.toml --server http://{IPS['hq']}:8053 --token-file hq/operator.token",
    "order.log",
)

saved, end = [time.monotonic()], time.monotonic() + 200
while time.monotonic() < end:
    ended = command.poll() is not None
    try:
        update("hq", "hq.", f"h{time.monotonic_ns()}.hq. 300 IN A 192.0.2.1")
        saved.append(time.monotonic())
        if ended:
            break
    except (OSError, AssertionError):
        pass
    time.sleep(0.3)
saved.append(time.monotonic())
longest = max(later - earlier for earlier, later in zip(saved, saved[1:]))
parties = len(get("hq", "/v1/admin/federation")["parties"])
assert parties > ISLANDS or (command.poll() and not CONTROL), open("order.log").read()[-300:]
verdict(
    longest <= 10,
    f"the order exited with {command.poll()}, and the directory has {parties} parties; no update was saved for {longest:.0f} s",
)
