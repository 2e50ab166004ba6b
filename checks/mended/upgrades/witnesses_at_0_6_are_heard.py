"""Input: Four islands run 0.6. Luna and Mars subscribe to *.earth., and Venus to nothing. After Earth's backup, only Luna hears of a `hide`.
  Earth is restored with this version while Luna is out of reach, and is given `resume --all`. Then Luna comes back.
Right: `resume` names Luna alone, and Mars is offered nothing. Once Luna is back, Mars gets the other zone with no further order, and never the hidden one.
Run from the root of a checkout. Exits 1 while the fault is there."""
from releases_rig import release

OLD = release("8884921d") + "/bin/interisland"
import fleet_rig  # noqa: E402
from known_rig import *  # noqa: E402

tools("nft")
ZONE, OTHER = "medical.earth.", "library.earth."
fleet_rig.II = OLD
islands = {"earth": ({"earth.": "", ZONE: "db A 10.0.0.1", OTHER: "db A 10.0.0.2"}, "")}
islands |= {name: ({name + ".": ""}, "--replicate 'earth.,*.earth.'") for name in ("luna", "mars")}
islands["venus"] = ({"venus.": ""}, "")
federation(islands, [("earth", name) for name in ("luna", "mars", "venus")])
assert wait(
    lambda: all("db." in attempt(n, f"zone export {ZONE}")[1] for n in ("luna", "mars")), 60
)
do("earth", "backup earth.backup")
cut("mars")
do("earth", f"hide {ZONE}")
assert wait(lambda: look("luna", f"db.{ZONE}").kind == "NXDOMAIN"), "Luna did not hear of the order"

stop("earth")
cut("luna")
fleet_rig.II = II
restore("earth", "earth.backup")
mend("mars")
assert wait(
    lambda: get("earth", "/v1/admin/resume")["unheard"] == ["luna"], 90
), "Mars or Venus is not heard"
said = do("earth", "resume --all")
update("earth", ZONE, f"patient.{ZONE} 300 IN A 10.6.6.6")
update("earth", OTHER, f"book.{OTHER} 300 IN A 10.0.0.3")
early = wait(lambda: "new-epoch" in alarms("mars"), 10)
mend("luna")
offered = wait(lambda: "new-epoch" in alarms("mars"), 120)
fleet_rig.II = OLD
attempt("mars", "adopt earth --accept-loss")
follows = wait(lambda: look("mars", f"book.{OTHER}").values, 60)
leaked = wait(lambda: look("mars", f"patient.{ZONE}").values, 5)
verdict(
    "from: luna." in said and not early and offered and follows and not leaked,
    f"offered before Luna was back: {early}; after: {offered}; Mars follows: {follows}; leaked: {leaked}",
)
