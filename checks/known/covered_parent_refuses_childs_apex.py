"""Input: Earth has the zones earth. and shop.earth. Mars covers earth. with a local zone, and holds 3,000 names of shop.earth. under
a wildcard. Earth changes that wildcard once. While those changes cross the link, a host at Mars misses the apex, shop.earth.
Expected: The ticket waits for the child zone's verdict, and is answered with the apex's address.
Got: The ticket is answered `refused`, for a name that exists, and that a later lookup gets.
Promises: T8 (`refused` only if the origin has no zone for the name), B17 and B1.
Cause: An apex is answered by two zones. ReplyReader.disown settles the name with NO_ZONE when it throws the covered parent's
section away, though the child's section is staged and only awaits its seal.
With --control, the wildcard does not change, so both sections are sealed in one reply.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

ZONE = "shop.earth."
zones = [write_zone(D, "earth."), write_zone(D, ZONE, "@ A 10.0.0.1", "*.cdn A 10.0.0.2")]
both = Lab(
    {
        "earth": island("earth.", zones, nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    [contact("earth", "mars", 0.1, bits_per_s=200_000)],
)
assert wait(lambda: both.query("mars", "ns." + ZONE).answer), "Mars does not reach Earth"
both.order("mars", "zone", "add", write_zone(D, "earth.", "www A 10.9.9.9"), "--local")
(D / "names.txt").write_text("".join(f"{os.urandom(30).hex()}.cdn.{ZONE}\n" for _ in range(3000)))
assert wait(lambda: both.order("mars", "preload", "names.txt"), 90), "the preload never ended"

if not CONTROL:
    both.add("earth", ZONE, f"*.cdn.{ZONE} 300 IN A 10.0.0.3")
code, miss = both.get("mars", f"/v1/lookup?name={ZONE}")
assert code == 202, miss
answers = []
assert wait(
    lambda: answers.extend(both.get("mars", "/v1/inbox?wait_s=20&after=1")[1]["answers"])
    or answers,
    60,
), both.get("mars", "/v1/inbox?wait_s=20&after=1")
print("the inbox has:", answers)
assert wait(lambda: both.query("mars", ZONE).answer, 60), "Mars never answers the apex"
verdict(
    answers[0]["status"] == "ok",
    f"the ticket was answered `{answers[0]['status']}`, and a later lookup gives {values(both.query('mars', ZONE))}; alarms: {both.alarms('mars')}",
)
