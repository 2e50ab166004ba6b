"""Input: `plan replace` with 36,000 contacts, at an authority of 256 MiB. The limit is 100,000. With --512 it is 99,000 contacts and 512 MiB.
Fault: HTTP 413, "too large for this node's heap". 0.5.0 puts both plans in force and goes on answering.
Right: The plan is in force.
Promises: L16; docs/guide/administration.md gives 100,000 contacts with no word of the heap (only http.md has the new twentieth, in bytes).
Cause: 3919a82c. RequestBody.JSON_ROOM is a twentieth of the heap, and the command sends some 140 bytes for each contact.
--control has 20,000 contacts.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

MIB, COUNT = (512, 99_000) if "--512" in sys.argv else (256, 36_000)


def at(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


earth, mars = pair(2048, earth_mib=MIB)
with open("plan.toml", "w") as plan:
    plan.write(
        f'[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart={at(0)}\nend={at(time.time() + 86400)}\nbits_per_s=100000000\ndelay_s=0.05\n'
    )
    for i in range(20_000 if CONTROL else COUNT):
        begin, ends = time.time() + 100_000 + i * 7200, ("earth", "mars")[:: 1 if i % 2 else -1]
        plan.write(
            f'[[contacts]]\nfrom="{ends[0]}"\nto="{ends[1]}"\nstart={at(begin)}\nend={at(begin + 3600)}\nbits_per_s=2000000\ndelay_s={600 + i % 100}\n'
        )
said = order("plan replace plan.toml")
time.sleep(6)
verdict("in force" in said and serves_own(earth), said)
