"""Input: An authority replaces the plan with one of 99,000 contacts; the limit is 100,000. Its neighbour is a gateway on a machine of 256 MiB.
Fault: The neighbour ends with OutOfMemoryError when the plan arrives.
Right: It takes the plan, or leaves it under an alarm, and goes on answering.
Promises: L16, L20, O5.
Cause: A guess. The statement is unpacked whole (Batches allows 64 MiB), parsed into a Contact with two strings each, and held beside the older plan,
with no regard to the heap.
--control has 10,000 contacts.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

chance = random.Random(1)


def at(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


earth, mars = pair(256)
for serial_after, count in enumerate((10_000, 10_000) if CONTROL else (99_000, 99_000), 2):
    with open("plan.toml", "w") as plan:
        plan.write(
            f'[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart={at(0)}\nend={at(time.time() + 86400)}\nbits_per_s=100000000\ndelay_s=0.05\n'
        )
        for i in range(count):
            begin, ends = (
                time.time() + 100_000 + i * 7200 + chance.randrange(1000),
                ("earth", "mars")[:: 1 if i % 2 else -1],
            )
            plan.write(
                f'[[contacts]]\nfrom="{ends[0]}"\nto="{ends[1]}"\nstart={at(begin)}\nend={at(begin + 3600)}\nbits_per_s=2000000\ndelay_s={600 + i % 100}\n'
            )
    said = order("plan replace plan.toml")
    assert "in force" in said, said
    if wait(lambda: mars.poll() is not None, 25):
        break
right = serves_own(mars)
verdict(
    right,
    f"after {serial_after - 1} plans of {count} contacts the site "
    + ("answers" if right else "is gone: " + last_words(mars)),
)
