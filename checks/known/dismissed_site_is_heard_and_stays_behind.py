"""Input: Headquarters gives `dismiss ship1` while the site is off, and then changes a zone that the site holds whole. The site starts again,
and is heard: its miss for another zone of headquarters is answered.
Fault: The command said "If it is heard from again, it subscribes afresh", but the site goes on denying the new name for over ten minutes.
Both ends are "healthy" meanwhile, `site list` says "0 behind", and `trace` says "waiting: none".
Right: Soon after the site is heard, it has the change, or `site list` counts it as behind.
Promises: docs/design/feeds.md, "If it is heard again, it subscribes afresh"; docs/guide/fleet.md, "`--behind` leaves out those that have every change".
Cause: `FeedOrders.dismiss` drops the subscriber and tells it nothing. Only `Reporter.isSilent` finds out, after SILENCE_MS, which is ten minutes.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the dismissal."""
import sys

from operator_rig import *

PATIENCE = 90
headquarters({"hq.": "", "shop.hq.": ""})
add_site("ship1", "--replicate hq.")
node = start_site("ship1")
assert wait(lambda: serial(at("ship1"), "hq.") == 1)
assert wait(lambda: re.search(r"confirmed:.*ship1", cli("hq", "trace hq. 1")), 60)
time.sleep(8)
node.kill()
node.wait()
if "--control" not in sys.argv:
    assert "subscribes afresh" in cli("hq", "dismiss ship1")
assert "Saved 1" in cli("hq", "update --zone hq. --add 'mail.hq. 300 IN A 192.0.2.25'")
start_site("ship1")
assert seconds_for("ship1", "ns.shop.hq.", 60), "the site is not heard"
took = seconds_for("ship1", "mail.hq.", PATIENCE)
summary = cli("hq", "site list").splitlines()[0]
verdict(
    took or "1 behind" in summary,
    (f"the change came in {took} s" if took else f"the change had not come after {PATIENCE} s")
    + f"; site list says: {summary}",
)
