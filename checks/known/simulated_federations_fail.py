"""Input: One seed of the simulation for each kind of failure that is still open.
Fault: Each seed breaks an invariant. journal/checks-of-0.7.md or journal/bugs says what is known of it.
Right: Every seed passes.
A change of behaviour reshuffles the seeds, so one that passes may only need replacing.
--control runs a sound seed. Run from the root of a checkout. Exits 1 while every fault is there."""
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

SOUND_SEED = 1

# Each kind's seed, and a part of its failure's text.
KINDS = {
    "heavy-load-outlasts-the-limit": (42001204, "never reaches"),
    "slow-link-keeps-its-alarm": (42000454, "link-lossy"),
    "unused-date-is-too-late": (40002800, "too late"),
    "fetched-checkpoint-has-no-copies": (40003109, "without its second copies"),
}


def outcome(seed: int) -> str:
    command = ["bin/simulate", str(seed), "1", "2"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    if "failed: " not in output:
        sys.exit(f"no verdict: seed {seed} did not run to its end")
    return output


if "failed: {}" not in outcome(SOUND_SEED):  # this also builds, before the runs side by side
    sys.exit("no verdict: the sound seed fails")
if "--control" in sys.argv:
    sys.exit(0)
with ThreadPoolExecutor(2) as pool:
    outputs = pool.map(outcome, [seed for seed, _ in KINDS.values()])
    gone = [kind for kind, output in zip(KINDS, outputs) if KINDS[kind][1] not in output]
print(f"no longer shown: {', '.join(gone)}" if gone else f"all {len(KINDS)} seeds still fail")
sys.exit(0 if gone else 1)
