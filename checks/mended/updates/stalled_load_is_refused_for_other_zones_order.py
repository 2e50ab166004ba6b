"""Input: 'signer | curl -T -' loads b.earth., and the signer takes 3 s to begin. Meanwhile another job loads a.earth.
Fault: 409, though nothing of b.earth. changed. 4e555b16f takes it. http.md says that a call without a stamp is refused only if 'one of its names is changed'.
Cause: An order without a stamp is judged by LastChanges.isOvertaken, which counts every order. With --control the other job does not run.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from changes_rig import *

CONTROL = "--control" in sys.argv
one({"earth.": "", "a.earth.": "", "b.earth.": ""})


def text(zone):
    return HEAD.format(zone, 2) + "www A 192.0.2.9\n"


open("b.zone", "w").write(text("b.earth."))
job = sp.Popen(
    f"(sleep 3; cat b.zone) | curl -s --noproxy '*' -w ' %{{http_code}}' -H 'Authorization: Bearer {tok()}' -X POST -T - "
    f"'http://{EARTH}:8053/v1/admin/zones/load?zone=b.earth.'",
    shell=True,
    stdout=sp.PIPE,
    text=True,
)
time.sleep(1.5)
assert CONTROL or call("/v1/admin/zones/load?zone=a.earth.", text("a.earth.").encode())[0] == 200
said = job.communicate()[0].replace("\n", "")
verdict(said.endswith("200"), said[-200:])
