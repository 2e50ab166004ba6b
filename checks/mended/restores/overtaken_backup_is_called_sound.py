"""Input: A routine backup is paused while it checks its copy. Meanwhile a `backup --supersede` to another file succeeds.
Fault: The routine command ends last, and calls its void backup sound.
Right: It fails.
Promises: R2 and R3.
Cause: BackupCommand does not ask the island whether a later backup has superseded its own.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

federation(
    {"earth": ({"earth.": "", "big.earth.": "$GENERATE 1-200000 h$ TXT $"}, "--suffix earth.")}
)
routine = sp.Popen(
    f"exec {II} backup routine.backup --server http://{IPS['earth']}:8053 --token-file earth/operator.token",
    shell=True,
    stdout=sp.PIPE,
    stderr=sp.STDOUT,
    text=True,
)
assert any("Checking the copy" in line for line in routine.stdout)
routine.send_signal(signal.SIGSTOP)
assert not os.path.exists("routine.backup"), "the pause came too late"
do("earth", "backup other.backup --supersede")
routine.send_signal(signal.SIGCONT)
said = routine.stdout.read()
verdict(routine.wait() != 0, "the routine command: " + said)
