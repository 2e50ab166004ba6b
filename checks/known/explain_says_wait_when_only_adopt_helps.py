"""Input: Headquarters is restored from a backup and resumed. A site has raised `new-epoch`, and has not adopted yet. A host there misses
a name of headquarters, and the operator asks `lookup --explain`.
Fault: It says "Wait: the reply is expected at" a time about a second away, and says so again with a new time whenever it is asked.
No reply can take effect until `adopt` is given (docs/reference/limits.md). The alarm that follows says only that held zones grow stale.
Right: The explanation does not tell the operator to wait for a time, or its advice names `adopt`.
Promises: docs/guide/troubleshooting.md, "Ask why".
Cause: `Explanation.miss` asks `feeds().isForked`, but not whether a new epoch awaits adoption.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` adopts first."""
import sys

from operator_rig import *

node = headquarters({"hq.": "www A 192.0.2.8\n"})
add_site("ship1")
start_site("ship1")
assert seconds_for("ship1", "ns.hq.", 30)
assert "sound backup" in cli("hq", "backup hq.backup")
node.kill()
node.wait()
assert "begins the epoch" in sh(f"{II} restore hq.backup hq/hq-1.toml --replace")
start_site("hq")
assert "Resumed" in cli("hq", "resume --all")
assert wait(lambda: "new-epoch" in cli("ship1", "status"), 90)
if "--control" in sys.argv:
    assert "is adopted" in cli("ship1", "adopt hq --accept-loss")
took = seconds_for("ship1", "www.hq.", 20)
said = cli("ship1", "lookup www.hq. --explain")
print(said)
advice = said.split("\nALARM")[0]
wrong = not took and "Wait: the reply is expected" in advice and "adopt" not in advice
verdict(
    not wrong,
    "the explanation "
    + (
        "still says to wait, after 20 s and many round trips"
        if wrong
        else "does not say to wait in vain"
    ),
)
