"""Input: Three gateways that have just started, each on a core of its own, take an uneven load of up to 20,000 lookups a second while a
backlog drains. Nothing fails. These are the known bugs KC12 and KC13.
Fault: Some lookups are refused, or over 1% of the local ones are late in the first 10 s.
Right: None is refused, and at most 1% are late.
Promises: B6, B15, A6.
Cause: The code is not yet compiled. A gateway that falls behind has more to pass on than comes back (Passing.isFull).
It runs checks/record/run.py, so it needs root and seven cores. Run from the root of a checkout.
Exits 1 while the fault is there, and 2 if the generator did not keep up."""
import json
import re
import subprocess
import sys

options = "timed --faults drain --rest 3,5 --seconds 70 --seed 81 --backlog 8000 --large 0 --settle 40".split()
out = subprocess.run(
    [sys.executable, "checks/record/run.py", *options],
    capture_output=True,
    text=True,
).stdout
print(out)
if "(judged): " not in out:
    print("no verdict: the run failed, or the generator did not keep up")
    sys.exit(2)
late = json.loads(out.split("(judged): ")[1].splitlines()[0])[0]
refused = sum(int(n.replace(",", "")) for n in re.findall(r"with no fault\) ([0-9,]+)", out))
print(f"{refused} lookups were refused with no fault, and {late}% were late in the first 10 s")
sys.exit(1 if refused or late > 1 else 0)
