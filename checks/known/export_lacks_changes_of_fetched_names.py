"""Input: A ship holds 30,000 fetched names of a zone. The link fails, and the shore changes those names in 30 updates of 1,000 each. Its operator
then gives `link export ship`, and the ship's `link import`.
Fault: The file has the changes of the first few updates only, and the command exits with 0 and no warning. The ship goes on answering the other
names with their old addresses. A second export adds nothing. The rest leaves only after a file has been carried back, which costs two more trips.
Right: After the import the ship answers every name with its new address, or the export says that the file is incomplete.
Cause: `LinkShare.room` stays 0 once eight replies have had no receipt (`isReceiptOverdue`), also while a file is filled. `LinkRoutes.gather`
counts only whole zones as lacking, so it takes the silence for the end.
With --control the ship has subscribed to the zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

NAMES, STEP = 30_000, 1000


def value(n, first):
    return f"{first}.{n >> 16}.{n >> 8 & 255}.{n & 255}"


federation(
    {
        "shore": ({"shore.": "\n".join(f"h{n} A {value(n, 10)}" for n in range(NAMES))}, ""),
        "ship": ({"ship.": ""}, "--replicate shore." * CONTROL),
    },
    [("shore", "ship", 2_000_000, 0.05)],
)
open("names", "w").write("".join(f"h{n}.shore.\n" for n in range(NAMES)))
attempt("ship", "preload names")
SAMPLE = range(STEP // 2, NAMES, max(1, NAMES // 300))


def holding(first):
    return sum(look("ship", f"h{n}.shore.").values == [value(n, first)] for n in SAMPLE)


assert wait(
    lambda: attempt("ship", "preload names")[0] == 0 and holding(10) == len(SAMPLE), 90
), "the names were not fetched"

cut("ship")
for start in range(0, NAMES, STEP):

    def records(first):
        return [f"h{n}.shore. 300 IN A {value(n, first)}" for n in range(start, start + STEP)]

    last = update("shore", "shore.", *records(11), delete=records(10))
    time.sleep(0.5)
time.sleep(10)


def carry(source, target):
    code, out, err = attempt(source, f"link export {target} to-{target}")
    print(f"export at the {source}: exit {code}: {out.strip()}")
    if os.path.exists(f"to-{target}"):
        do(target, f"link import to-{target}")
        os.remove(f"to-{target}")
    return code == 0 and not re.search("lack|incomplete|warning", out + err, re.I)


for attempts in (1, 2):
    called_whole = carry("shore", "ship")
    wait(lambda: holding(11) == len(SAMPLE), 12)
    new = holding(11)
    print(
        f"the ship has {new} of {len(SAMPLE)} sampled names new, and says {look('ship', f'h{NAMES - 1}.shore.')} for the last; the shore is at {last}"
    )
    if new == len(SAMPLE) or not called_whole:
        verdict(True, "the file had all, or the export said that it had not")
verdict(False, f"two exports without a warning brought {new} of {len(SAMPLE)} changed names")
