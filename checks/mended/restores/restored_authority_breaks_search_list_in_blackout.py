"""Input: Earth is the authority of two plain islands, and has never had a site. It is restored in a blackout, with `--replace` over a readable folder,
and given `resume --all`. Its hosts search lab.earth and then earth, and look up `www`, which exists as www.earth.
Fault: Every absent own name gets SERVFAIL and a ticket, for as long as the link is down. So `host www`, `nslookup www` and `dig +search www` stop at
www.lab.earth. and fail for a local name that exists. (glibc goes on.) `awaits-joins` is raised, and names the cure, `resume --all --no-wait`.
Right: `resume` is enough, as in 0.5.0, at least where the replaced folder shows that no site had joined. Failing that, P5 and the reply of `resume` say so.
Promises: A6, I3, B15; P5 in docs/design/promises.md. Caused by 174bcc64, whose journal names the tickets as a cost.
Cause: ForgottenJoins.await doubts at every authority, and no Recollection ends that doubt.
With --control, `--no-wait` is given next.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

tools("host")
federation(
    {"earth": ({"earth.": "www A 192.0.2.1", "lab.earth.": ""}, ""), "mars": ({"mars.": ""}, "")},
    [("earth", "mars")],
)
open("resolv.conf", "w").write(f"nameserver {IPS['earth']}\nsearch lab.earth earth\n")
must("mount --bind resolv.conf /etc/resolv.conf")  # in the rig's own mount namespace
assert wait(lambda: "192.0.2.1" in sh("host www"))
do("earth", "backup earth.backup")
cut("earth")
assert restore("earth", "earth.backup", keep_folder=True)
print(do("earth", "resume --all"))
if CONTROL:
    print(sh("host www"), do("earth", "resume --all --no-wait"))
verdict(
    wait(lambda: "192.0.2.1" in sh("host www"), 10),
    f"host www: {sh('host www')}; alarms: {alarms('earth')}",
)
