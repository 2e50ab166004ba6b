"""Input: A new headquarters holds `hq.` and `fleet.`. Before its first `site add`, the operator follows docs/guide/fleet.md:
"To hold every site's zone whole at headquarters, run `subscribe '*.fleet.'` there once."
Fault: The order is refused with "*.fleet. lies under no other island's suffix". Neither the page nor the message says to add a site first.
Right: The order is taken, since "a pattern also chooses zones that are added later", or the refusal says to give it after `site add`.
Promises: docs/guide/fleet.md, "Add a site"; docs/design/feeds.md, "Subscribing".
Cause (a guess): the route's check against typos wants a present suffix of another island.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` adds a site first."""
import sys

from operator_rig import *

headquarters({"hq.": "", "fleet.": ""}, "hq.,fleet.")
if "--control" in sys.argv:
    add_site("ship1")
said = cli("hq", "subscribe '*.fleet.'")
verdict("Subscriptions: *.fleet." in said or "site add" in said, said.splitlines()[-1])
