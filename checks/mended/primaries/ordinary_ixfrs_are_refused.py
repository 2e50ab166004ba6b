"""Input: A gateway of 256 MiB has taken three transactions of 20,000 plain addresses. No name is large. 64 secondaries, the limit, ask for the IXFR at once.
Fault: Some of the transfers fail, and must begin again. 0.5.0 serves all 64.
Right: All 64 are served.
Promises: L8.
Cause: 3919a82c. TransferRoom refuses any piece that does not fit a quarter of the heap, even in the middle of a transfer.
--control has 16 secondaries.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

COUNT = 16 if CONTROL else 64
node = lone(
    256,
    {"earth.": "".join(f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}\n" for i in range(100_000))},
)
for k in range(3):
    assert (
        update(
            node,
            "earth.",
            [f"n{k}-{i}.earth. 60 IN A 10.0.{i >> 8}.{i & 255}" for i in range(20_000)],
        )[0]
        == 200
    )
ends = at_once(
    COUNT, lambda _: sh(f"dig @{EARTH} earth. IXFR=1 -y {keytext()} +time=30 | tail -n 6")
)
served = sum("XFR size" in end and "failed" not in end for end in ends)
verdict(
    served == COUNT and serves_own(node), f"{served} of {COUNT} were served; {last_words(node)}"
)
