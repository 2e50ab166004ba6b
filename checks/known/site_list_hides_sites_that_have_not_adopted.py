"""Input: A headquarters is restored from a backup and resumed. Of its two sites, which hold `hq.` whole, only one has been given `adopt hq`.
Headquarters then adds a name.
Fault: The other site denies that name, and will get no change and no answer to a miss until somebody adopts there. But headquarters says
"2 sites: 0 behind, 0 silent", and `site list --behind` lists nobody. `trace` on the same gateway knows that the site is waiting.
Right: `site list --behind` lists the site that lacks the change.
Promises: docs/guide/fleet.md, "See which sites are behind": "`--behind` leaves out those that have every change".
Cause (a guess): `SiteStatus.of` reads `FeedStatus.Downstream.behindSince`, which `Inspector` leaves null for a subscriber with no session in this epoch.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the restore, and stops that site instead."""
import sys

from operator_rig import *

node = headquarters({"hq.": ""})
sites = {}
for name in ("ship1", "ship2"):
    add_site(name, "--replicate hq.")
    sites[name] = start_site(name)
    assert wait(lambda: serial(at(name), "hq.") == 1)
if "--control" in sys.argv:
    sites["ship2"].kill()
else:
    assert "sound backup" in cli("hq", "backup hq.backup")
    node.kill()
    node.wait()
    assert "begins the epoch" in sh(f"{II} restore hq.backup hq/hq-1.toml --replace")
    start_site("hq")
    assert "Resumed" in cli("hq", "resume --all")
    assert wait(lambda: all("new-epoch" in cli(name, "status") for name in sites), 90)
    assert "is adopted" in cli("ship1", "adopt hq --accept-loss")
assert "Saved 1" in cli("hq", "update --zone hq. --add 'mail.hq. 300 IN A 192.0.2.25'")
assert seconds_for("ship1", "mail.hq.", 60)
listed = wait(lambda: time.sleep(2) or "ship2" in cli("hq", "site list --behind"), 50)
has_it = wait(lambda: ask(at("ship2"), "mail.hq.", timeout=1).answer, 1)
verdict(
    listed or has_it,
    f"ship2 {'has' if has_it else 'lacks'} the change; site list says: "
    + cli("hq", "site list").splitlines()[0],
)
