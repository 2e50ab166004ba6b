"""Input: Earth has 1,000,000 zones, which is the limit. While the link is down its operator adds one more. Mars subscribes to earth. alone.
Fault: The `zone add` succeeds, with no warning. Mars then rejects Earth's zone list as malformed (`feed-rejected`: "a count of 1000001 is over its limit"), and holds no zone of Earth's whole.
Right: The order is refused with the reason, or else Mars takes the list. Mars holds earth. whole.
Cause: `Catalog.MAX_ZONES` is checked only by the receiver, as `FeedMessage` decodes a list and in `BulletinReceiver.checkedSize`. No order that adds a zone at the origin looks at it.
With --control no zone is added. A refusal ends the script, unless --to-the-end has it wait for Mars too.
Run from the root of a checkout. Exits 1 while the fault is there. It takes four minutes, or twelve to the end, and up to 10 GB of memory."""
import sys
from size_rig import *

edit = many_zones(999_999)
cut()
(earth,), (mars,) = islands(
    [("earth", "mars")],
    edit=edit,
    earth=(1, 14000, {"earth.": ""}, ""),
    mars=(1, 8000, {"mars.": ""}, "--replicate earth."),
)
assert wait(
    lambda: earth.update("earth.", ["www.earth. 300 IN A 192.0.2.1"])[0] == 200, 200
), earth.log()
if not CONTROL:
    said = earth.call("POST", "/v1/admin/zones/add?zone=more.earth.", HEAD.format("more.earth.", 1))
    say("zone add:", said)
    if said[0] == 413 and "--to-the-end" not in sys.argv:
        verdict("at most 1000000 zones" in said[1], "the order is refused")
mend()
signer = key("mars")


def whole():
    try:
        return bool(
            list(
                dns.query.xfr(
                    mars.ip, "earth.", keyring={signer.name: signer}, keyname=signer.name, timeout=3
                )
            )
        )
    except Exception:
        return False


def rejected():
    return "feed-rejected" in mars.log(1000)


wait(lambda: time.sleep(3) or whole() or rejected(), 900)
say("rejected" if rejected() else "not rejected")
right = wait(lambda: time.sleep(3) or whole(), 120)
print(mars.log(8))
verdict(right, f"Mars holds earth. whole: {right}; its alarms: {mars.alarms()}")
