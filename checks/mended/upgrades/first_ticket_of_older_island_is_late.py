"""Input: Mars is formed and subscribes to a zone of Earth's. Earth is formed a little later. Both run, and a host on Mars misses an Earth name, all before their
first contact. The delay is 4 s each way, and nothing is lost.
Fault: The ticket expects its answer one round trip into the contact. It comes after two. 0.5.0 keeps the time.
Right: The answer comes at about the time on the ticket.
Promises: T1. docs/design/links.md states the further round trip; the ticket does not allow for it.
Cause: The subscription sets PeerStreams.wroteBeforeOurEpoch at Earth, which then also refuses the request that was written after it was formed.
--control forms Earth before Mars starts.
Run from the root of a checkout. Exits 1 while the fault is there."""
from link_rig import *
from datetime import datetime

link, opens = Link(EARTH, MARS, 4), int(time.time()) + 30
earth = Party("earth", 1, [EARTH], {"mars": [link.address(MARS)]}, records="www A 192.0.2.9\n")
mars = Party("mars", 4, [MARS], {"earth": [link.address(EARTH)]}, "--replicate sub.earth.")
form_now, Party.form = Party.form, lambda party: None
federate([earth, mars], contact("earth", "mars", 4, start=opens, lasts_s=40000), start=False)
each(form_now, [earth, mars] if CONTROL else [mars])
mars.start(MARS)
assert wait(mars.is_up)
time.sleep(3)
if not CONTROL:
    form_now(earth)
earth.start(EARTH)
assert wait(earth.is_up) and time.time() < opens
expected = datetime.fromisoformat(
    re.search(r"expected=(\S+)", ask(MARS, "www.earth.").options[0].to_text())[1]
).timestamp()
assert wait(lambda: ask(MARS, "www.earth.").answer, 90)
late = time.time() - expected
verdict(late < 4, f"the answer came {late:.1f} s after the ticket's time; a round trip is 8 s")
