"""Input: A gateway's clock is wrong for a few seconds, by a year ahead. It takes an update meanwhile, and its regular backup runs, which replaces
the last one and passes `backup --check`. The gateway stops, the clock is set right, and the operator needs `restore`.
Fault: It refuses with "the new epoch would begin ... before the state's own time; check the clock", though the clock is right. No option helps:
`--after-epoch`, which the runbook gives for a time that a wrong clock put in the future, is not looked at, and `--epoch` is refused as in the future.
Right: One of those ways brings the island back with its update.
Promises: R2 (a backup holds all that was saved), S3 (docs/guide/clocks.md: a wrong clock "destroys nothing").
Cause: StoppedNode.renew refuses an epoch before `asOf`, which is the mission time of the backup (RecoveryRoutes.backUp) or of the log's last command,
before it applies `afterEpoch`, and refuses an `--epoch` over an hour ahead.
It needs the package faketime. Run from the root of a checkout. Exits 1 while the fault is there. --control leaves the clock right."""
import glob
import sys
from rig import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
assert library, "the package faketime is not installed"
init("earth", 1, EARTH, {"earth.": ""})
form("earth")
(D / "clock").write_text("+0\n")
node = bg(
    f"env LD_PRELOAD={library[0]} FAKETIME_TIMESTAMP_FILE={D}/clock FAKETIME_CACHE_DURATION=1 NO_FAKE_STAT=1 FAKETIME_DONT_FAKE_MONOTONIC=1 "
    f"FAKETIME_FORCE_MONOTONIC_FIX=0 {II} node earth/earth-1.toml",
    "earth.log",
)
assert wait(lambda: serial(EARTH, "earth.") == 1), sh("tail earth.log")
if "--control" not in sys.argv:
    (D / "clock").write_text("+365d\n")
time.sleep(4)
print(order("update --zone earth. --add 'www.earth. 300 IN A 192.0.2.80'"))
print(order("backup earth.backup"), sh(f"{II} backup --check earth.backup"), sep="\n")
node.kill()
node.wait()

ahead = int((time.time() + 366 * 86_400) * 1000)
restore = "restore earth.backup earth/earth-1.toml --replace"
for way in (
    restore,
    f"{restore} --after-epoch {ahead} --leap 100000000",
    f"{restore} --epoch {ahead}",
):
    done = sp.run(f"{II} {way}", shell=True, capture_output=True, text=True)
    print(f"{way}: exit {done.returncode}:", done.stderr.strip().splitlines()[-1])
    if done.returncode == 0:
        verdict(
            start("earth", EARTH).up and ask(EARTH, "www.earth.").answer,
            f"the island was started after `{way}`",
        )
verdict(
    False,
    "with a right clock, a backup that passed its check cannot be restored",
)
