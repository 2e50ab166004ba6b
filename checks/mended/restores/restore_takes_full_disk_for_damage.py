"""Input: A lone gateway is stopped, and its folder is sound. Its disk has 8 MiB free. The operator gives `restore --replace`.
Fault: The command takes the full disk for a damaged folder. It says that part of the folder "is lost", that the ceilings "cannot be trusted",
  and that the operator must give `--leap 1000000000`, which voids the ceilings and the folder's record of serials and hidden zones.
Right: It says that the disk is full, and asks for no leap.
Promises: R4, N6, and the runbook's "A folder that cannot be read".
Cause (by reading): `ReplacedFolders.read` sets `damaged` for every IOException and RuntimeException, also an `UnwritableException`.
With --control the disk has room. It needs root and a free loop device.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from core_rig import *

island = Island(1, {"earth.": ""}, disk_mib=600)
island.start(1)
assert island.well(1)
assert "sound backup" in island.order(1, "backup earth.backup")
for k in range(20):
    assert (
        island.update(
            1, "earth.", [f"u{k}-{j}.earth. 60 IN TXT {os.urandom(100).hex()}" for j in range(3000)]
        )[0]
        == 200
    )
island.kill(1)
for left in [None] if "--control" in sys.argv else [8 << 20, 0]:
    if left is not None:
        island.fill(1, left)
    said = sh(f"{II} restore earth.backup earth/earth-1.toml --replace")
    if "Give --leap" in said:
        verdict(False, f"with {left >> 20} MiB free: {said.splitlines()[-1][:200]}")
verdict(True, said.splitlines()[-1][:200])
