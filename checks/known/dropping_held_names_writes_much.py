"""Input: An island holds 100,000 names on demand, and drops them all with one order (`bench/bulk --jobs held`).
Gap: Both ends write far more for each name than its size. That is 400 to 500 bytes at each.
Right: Neither end writes over 100 bytes a name, which is three times a name's length.
Run from the root of a checkout. Exits 1 while the gap is there."""

from costs import *

NAMES = 100_000

jobs = {line["job"]: line for line in bench("bulk", "--jobs", "held", "--scale", NAMES / 1e6)}
drop = jobs["drop all names"]
each = max(drop["written_mb"].values()) * 1e6 / NAMES
verdict(each <= 100, f"dropping took {drop['s']} s, and wrote {each:.0f} bytes a name at one end")
