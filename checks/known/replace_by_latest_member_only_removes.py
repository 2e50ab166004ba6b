"""Input: An island grows from one gateway to three by two `member add`. Each new gateway's config lists the members so far and itself.
At earth-2 the operator then gives, by mistake, `member replace earth-1 earth-3`. No replacement was ever begun.
Fault: The order succeeds, removes the sound earth-1, and leaves two members.
Right: It is refused, as earth-3 is already a member (replace_on_grown_island_only_removes, with the names the other way round).
Promise: O1. Cause: MemberChanges.mayBeHalfDone still takes a config that lacks the latest member for a half-done replacement.
With --control the order goes to earth-3. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *


def ip(number):
    return f"127.0.1.{number}"


one()
first = open("earth/earth-1.toml").read()
for number in (2, 3):
    members = "".join(f'earth-{each} = "{ip(each)}:7053"\n' for each in range(1, number + 1))
    text = (
        re.sub(r'(?m)^"?earth-1"? *=.*\n', "", first)
        .replace("earth-1", f"earth-{number}")
        .replace(EARTH, ip(number))
    )
    open(f"earth/earth-{number}.toml", "w").write(
        text.replace("[members]\n", "[members]\n" + members)
    )
    bg(f"{II} node earth/earth-{number}.toml", f"earth-{number}.log")
    said = order(f"member add earth-{number} {ip(number)}:7053")
    assert "members are now" in said, said
assert wait(lambda: serial(ip(2), "earth.") == serial(ip(3), "earth.") == 1)
said = order(
    f"member replace earth-1 earth-3 {ip(3)}:7053", ip=ip(3 if "--control" in sys.argv else 2)
)
verdict("already a member" in said, said)
