"""Input: luna. passes from a removed Luna to Mars, and then from a removed Mars to Earth. Each adds the same export, and Mars takes updates.
Fault: Earth begins at a serial that Mars has given, so a secondary can hold other records under it.
Right: Earth begins past Mars's serials.
Cause: The leap under a removed island's suffix was the same each time.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

federation(
    {
        "earth": ({"earth.": ""}, ""),
        "mars": ({"mars.": ""}, ""),
        "luna": ({"luna.": "www A 192.0.2.1"}, ""),
    },
    [("earth", "mars"), ("earth", "luna")],
)
text = do("luna", "zone export luna.")
stop("luna")


def take(gone, heir):
    do("earth", f"party remove {gone} --accept-loss")
    give("earth", {heir: [heir + ".", "luna."]})
    open("l", "w").write(text)
    assert wait(lambda: attempt(heir, "zone add l")[0] == 0), attempt(heir, "zone add l")
    return look(heir, "www.luna.").serials["luna."]


first = take("luna", "mars")
for i in range(5):
    last = update("mars", "luna.", f"h{i}.luna. 60 IN A 192.0.2.2")
stop("mars")
second = take("mars", "earth")
verdict(is_older(last, second), f"Mars served {first} to {last}; Earth begins at {second}")
