"""Input: A shore and a ship whose link has IPv6 addresses and `max_bytes_per_day = 30000`. Hosts on the ship miss one name after another, until
the cap is used up. The kernel counts the bytes of the IP packets that each side sends.
Fault: A side sends well over its cap: 20 bytes more for each datagram, of which most are small.
Right: Neither side sends more than 30,000 bytes.
Cause (by reading): `Budget.spend` adds `Sizes.IP_AND_UDP_BYTES`, which is IPv4's 28, whatever the address. IPv6 and UDP take 48.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` gives the link IPv4 addresses."""
from link_rig import *

tools("nft")
A, B, CAP = "127.51.1.1", "127.51.9.1", 30_000
ends = {"shore": A, "ship": B} if CONTROL else {"shore": "fd00::1", "ship": "fd00::9"}
family, address = ("ip", "{}:4556".format) if CONTROL else ("ip6", "[{}]:4556".format)
must("nft add table inet t; nft add chain inet t out '{ type filter hook output priority 0; }'")
for name, ip in ends.items():
    must(
        f"nft add counter inet t {name}; nft add rule inet t out {family} saddr {ip} udp dport 4556 counter name {name}"
    )
    if not CONTROL:
        must(f"ip addr add {ip}/128 dev lo nodad")


def sent(name):
    return int(re.search(r"bytes (\d+)", sh(f"nft list counter inet t {name}"))[1])


shore = Party(
    "shore", 1, [A], {"ship": [B]}, records="".join(f"n{n} A 192.0.2.1\n" for n in range(500))
)
ship = Party("ship", 9, [B], {"shore": [A]})


def set_addresses():
    for party, other in ((shore, "ship"), (ship, "shore")):
        path = party.config(party.ips[0])
        text, links = re.subn(
            r"(?m)^link = .*$", f'link = "{address(ends[party.name])}"', open(path).read()
        )
        text, neighbours = re.subn(
            rf"(?m)^{other} = .*$", f'{other} = ["{address(ends[other])}"]', text
        )
        assert links == neighbours == 1
        open(path, "w").write(text)


federate(
    [shore, ship],
    contact("shore", "ship", 0.001, 512_000, more=f"max_bytes_per_day={CAP}"),
    set_addresses,
)
answered, end = 0, time.monotonic() + 120
while time.monotonic() < end and wait(
    lambda: ask(B, f"n{answered}.shore.").answer, 15 if answered else 40
):
    answered += 1
    time.sleep(0.3)
most = max(map(sent, ends))
assert answered > 5 and most > CAP / 2, f"only {answered} misses were answered, with {most} bytes"
verdict(
    most <= CAP,
    f"{answered} misses were answered. Under a cap of {CAP} the shore sent {sent('shore')} bytes, and the ship {sent('ship')}",
)
