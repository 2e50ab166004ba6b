"""Input: On Mars, `lookup NAME TXT --wait` for a name whose answer is over 512 KiB, so that its ticket is answered `refused`.
Fault: The command prints "; refused", with no cause, and exits with 0. A script takes that for an answer without records, though the
  name has 2,400. A lookup that is refused at once exits with 1.
Right: Status 1, and the cause. docs/reference/commands.md: "1: refused or failed; the cause is printed".
Promise: O9.
Cause: LookupCommand.call returns 0 for all that is not pending, and a ticket's `refused` comes with HTTP 200.
With --control the name has 24 records.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

two(
    {
        "earth.": "".join(
            f'huge TXT "{i}{"x" * 240}"\n' for i in range(24 if "--control" in sys.argv else 2400)
        )
    },
    {"mars.": ""},
    delay=0.2,
)
time.sleep(2)
run = sp.run(
    f"{II} lookup huge.earth. TXT --wait --timeout 30 --server http://{MARS}:8053",
    shell=True,
    capture_output=True,
    text=True,
)
assert run.returncode in (0, 1), run
verdict(
    (run.returncode == 0) == ("IN TXT" in run.stdout),
    f"status {run.returncode}, and its last line is {run.stdout.splitlines()[-1:]}",
)
