"""Input: Two islands with nothing to say, on a clean link of 2 Mbit/s and 5 s each way. Later one host misses one name.
Fault: Each heartbeat and request is followed by a long tail of repair, though nothing was ever lost.
Right: The idle link carries at most 5 MB a day, both directions together. The miss adds at most 32 bundles each way.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

SPAN_S = 120

with scratch() as f:
    zones = [write_zone(f, "earth."), write_zone(f, "far.earth.", "rare A 192.0.2.7")]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "tharsis": island("tharsis.", [write_zone(f, "tharsis.")], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 5)]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def sent_over_span(act):
            before = lab.link("earth", "tharsis"), lab.link("tharsis", "earth")
            act()
            time.sleep(SPAN_S)
            after = lab.link("earth", "tharsis"), lab.link("tharsis", "earth")
            return [
                [a[key] - b[key] for a, b in zip(after, before)] for key in ("bytes", "bundles")
            ]

        time.sleep(SPAN_S)  # the islands meet
        idle_bytes, idle_bundles = sent_over_span(lambda: None)
        _, bundles = sent_over_span(lambda: lab.ask(tharsis, "rare.far.earth."))
        need(
            values(lab.ask(tharsis, "rare.far.earth.")) == ["192.0.2.7"],
            "the miss was not answered",
        )
        daily_mb = sum(idle_bytes) * DAY / SPAN_S / 1e6
        reply, request = (busy - idle for busy, idle in zip(bundles, idle_bundles))
        print(
            f"idle: {daily_mb:.0f} MB a day; one miss: {request} more bundles out and {reply} back"
        )
        sys.exit(1 if daily_mb > 5 or max(request, reply) > 32 else 0)
