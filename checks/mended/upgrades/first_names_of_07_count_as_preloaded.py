"""Input: Earth runs 4e555b16f, with a resolver of --max-names 300. 300 hosts look up one outside name each. Nothing is preloaded. Earth is upgraded.
  With --neighbour, Earth is new from the start, and the hosts are at Mars, which still runs 4e555b16f.
Fault: No host gets a new outside name: every one of those names counts as preloaded, and none gives way.
Right: "A new name pushes out the longest unused", and is refused "only if all are preloaded" (CHANGELOG.md).
Promises: SH2, B6.
Cause: 0.7 gives a host's first ticket weight 0, which is now Rank.PRELOADED, both in its rows and in its requests.
With --control the new program runs everywhere from the start. Run from the root of a checkout. Exits 1 while the fault is there."""
from held_rig import *

NEIGHBOUR = "--neighbour" in sys.argv
quick_resolver()
each = {"earth": (1, {"earth.": ""}, "--suffix earth.,.")} | (
    {"mars": (1, {"mars.": ""}, "")} if NEIGHBOUR else {}
)
build(each, II if CONTROL else OLD)


def upgrade():
    if not CONTROL:
        down("earth", 0)
        up("earth", 0)
        assert wait(lambda: switched("earth"), 90) and ready("earth")


if NEIGHBOUR:
    upgrade()
say(
    sh(
        f"{II if CONTROL or NEIGHBOUR else OLD} resolver add . {RESOLVER} --types A --max-names 300 --server http://{IPS['earth']}:8053 --token-file earth/operator.token"
    )
)
AT = IPS["mars" if NEIGHBOUR else "earth"]
time.sleep(3)


def without(turn, hosts, seconds):
    left = set(hosts)

    def again():
        for h in list(left):
            if Seen(
                dns.query.udp(
                    dns.message.make_query(f"n{turn}.h{h}.com.", "A", use_edns=0),
                    AT,
                    3,
                    source=f"127.2.{h // 200}.{h % 200 + 1}",
                )
            ).values:
                left.remove(h)
        time.sleep(1)
        return not left

    wait(again, seconds)
    return len(left)


assert without(0, range(300), 40) == 0
if not NEIGHBOUR:
    upgrade()
count = without(1, range(300, 320), 20)
say(do("earth", "resolver list"))
verdict(count == 0, f"with no name preloaded, {count} of 20 new hosts get no answer for a new name")
