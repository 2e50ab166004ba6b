"""Input: A zone is kept in one exported file, which is edited and loaded again and again. Ann adds a host and loads it. Bob takes a
  copy to edit. Ann adds a second host and loads it. Bob adds his host, copies his file over hers, as scp would, and loads it without --force.
Fault: Bob's load is taken, and deletes Ann's second host with no warning.
Right: Ann's hosts stay. Bob's load may be refused, or may keep both edits. Ann's own second load must still be taken.
Promises: docs/design/promises.md (a file that has not seen the last change is refused).
Cause: The file's base never changes, so the gateway guesses from its path and its records whether it is the one that was loaded last
  (Provenance.isLastFile, LaterLoads.areContinuedBy).
With --control Bob takes his copy after Ann's second load, and his load must then be taken.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

federation({"earth": ({"earth.": ""}, "")})
update("earth", "earth.", "www.earth. 300 IN A 192.0.2.1")
open("earth.zone", "w").write(do("earth", "zone export earth."))


def edit(path, host, serial):
    text, count = re.subn(
        r"(\sSOA\s+\S+\s+\S+\s+)\d+", rf"\g<1>{serial}", open(path).read(), count=1
    )
    assert count == 1, text
    open(path, "w").write(f"{text}{host}.earth. 300 IN A 192.0.2.9\n")


edit("earth.zone", "ann1", 10)
do("earth", "zone load earth.zone")
shutil.copy("earth.zone", "bob.zone")
edit("earth.zone", "ann2", 20)
do("earth", "zone load earth.zone")
if CONTROL:
    shutil.copy("earth.zone", "bob.zone")
edit("bob.zone", "bob", 30)
shutil.copy("bob.zone", "earth.zone")
code, out, err = attempt("earth", "zone load earth.zone")
seen = {host: look("earth", host + ".earth.").kind for host in ("ann1", "ann2", "bob")}
verdict(
    seen["ann1"] == seen["ann2"] == "NOERROR"
    and (seen["bob"] == "NOERROR" or (code != 0 and not CONTROL)),
    f"Bob's load exits {code}: {(out + err).strip()}\n{seen}",
)
