"""Input: Luna has links to Earth and Mars. Earth, the authority, gives `party remove luna`, and no plan has those links any more.
A new island, with another number and new keys, is later entered under the name luna. Its party.toml has no contacts.
Expected: the plan has no contact of luna's until one is given.
Got: the removed island's contacts are in force again, at every party. They are also in the export from which
docs/guide/administration.md has the operator start the next plan.
Promises: O11; "Removing a party also removes its contacts" in docs/guide/administration.md.
Cause: Amendments.setTerms leaves the contacts in the stated plan, and Amendments.inForce only filters them by name.
With --control, the new island is named moon.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

NEW = "moon" if CONTROL else "luna"


def parties(at):
    return {each["name"] for each in get(at, "/v1/admin/federation")["parties"]}


def links(at):
    return sorted(
        {
            "-".join(sorted((each["from"], each["to"])))
            for each in get(at, "/v1/admin/federation")["contacts"]
        }
    )


federation(
    {name: ({name + ".": ""}, "") for name in ("earth", "luna", "mars")},
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
stop("luna")
shutil.rmtree("luna")
do("earth", "party remove luna")
assert wait(
    lambda: links("earth") == links("mars") == ["earth-mars"] and "luna" not in parties("mars")
), "the removal did not spread"
together([init_command(NEW, 9, {"base.": ""}, ["earth"], "--suffix base.")])
do("earth", f"party add {NEW}/party.toml")
assert wait(lambda: NEW in parties("mars")), "the entry did not spread"
verdict(
    links("earth") == links("mars") == ["earth-mars"],
    f"with no plan given, Earth has the links {links('earth')}, and Mars {links('mars')}",
)
