"""Input: Earth gives Luna a suffix with 4,000 small zones, as moving.md says, which allows 50,000. Mars subscribes to them. The operators export the first
60 zones at Earth and add them at Luna, one after another.
Fault: Each zone that is added costs work for all the zones that are still moving, at all three islands. They write 4.4 MB for each, against 50 kB
in a move of 60 zones and 0.7 MB in one of 1,000. By extrapolation this move writes about 10 GB, and one of 50,000 zones over a terabyte.
Right: Adding one moved zone makes the three gateways write under 600 kB in all.
Cause (by reading and stack samples): `Feed.flush` and `Registry.flush` store a feed's whole row again at each change, and the `FeedRow` lists every moving
zone. `Partings.noteWithdrawals` and `Claims.reviewOnce` also walk all of them each time.
With --control Earth has as many zones, but only those 60 lie under the suffix.
Run from the root of a checkout. Exits 1 while the fault is there."""
from hubs_rig import *

ZONES, CARRIED = 4000, 60
zones = [f"z{n}.{'other' if CONTROL and n >= CARRIED else 'depot'}.earth." for n in range(ZONES)]
federation(
    {
        "earth": ({"earth.": "", "depot.earth.": ""} | dict.fromkeys(zones, "www A 192.0.2.1"), ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, "--replicate '*.earth.'"),
    },
    [("earth", "mars", 100_000_000), ("earth", "luna", 100_000_000), ("luna", "mars", 100_000_000)],
)
assert wait(
    lambda: time.sleep(2)
    or sum(zone["whole"] and zone["serial"] == 1 for zone in status("mars")["zones"]) > ZONES,
    90,
), "no first copies"
give("earth", {"luna": ["luna.", "depot.earth."]})
assert wait(
    lambda: time.sleep(1) or "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"),
    60,
), "the move did not begin"


def carry_over(zone):
    request = urllib.request.Request(
        f"http://{IPS['earth']}:8053/v1/admin/zones/export?zone={zone}",
        headers={"Authorization": "Bearer " + open("earth/operator.token").read().strip()},
    )
    admin(
        "luna",
        "zones/add",
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(request, timeout=60)
        .read(),
        "text/dns",
        zone=zone,
    )


def cost():
    """Seconds of CPU and bytes written, of all three gateways, and the bytes on the links."""
    stats = [
        open(f"/proc/{node.pid}/stat").read().rpartition(")")[2].split() for node in NODES.values()
    ]
    return (
        sum(int(stat[11]) + int(stat[12]) for stat in stats) / 100,
        sum(
            int(re.search(r"wchar: (\d+)", open(f"/proc/{node.pid}/io").read())[1])
            for node in NODES.values()
        ),
        int(re.search(r"bytes (\d+)", sh("nft list table ip count"))[1]),
    )


must(
    "nft add table ip count; nft add chain ip count c '{ type filter hook input priority 0; }'; nft add rule ip count c udp dport 4556 counter"
)
carry_over("depot.earth.")
time.sleep(10)
before = cost()
for zone in zones[:CARRIED]:
    carry_over(zone)
    time.sleep(0.5)
assert wait(
    lambda: replicas("mars")[zones[CARRIED - 1]]["origin"] == "luna", 60
), "Mars did not follow"
time.sleep(3)
cpu, written, sent = ((now - then) / CARRIED for now, then in zip(cost(), before))
verdict(
    written < 600_000,
    f"each zone that was added cost {cpu:.2f} s of CPU, {written / 1000:.0f} kB of writes and {sent / 1000:.1f} kB on the links",
)
