"""Input: Earth follows a catalog at two BIND addresses, and Mars holds its members whole. The second address lags ("one may lag"): it has
catalog serial 1, and the first has serial 2, which added shop.earth. The first address then dies. Earth rightly refuses the older catalog.
The operator repeats `primary add ... --catalog`, here with a longer --stale-after to ride out the outage. A new key or address does the same.
Fault: Earth takes the older catalog, with no `rewind`, and clears `primary-behind`. shop.earth. is removed from every island with its
history, and its names are denied, though no version of the catalog ever dropped it and the islands had the last copies.
Right: The older catalog stays refused until `rewind`, as an older zone does after the same order. The member stays served.
Promises: X1 ("takes no ... older serial", "never expires"), X3, B1; docs/design/promises.md, P2 ("A primary has an older serial ... it is not taken").
Cause: Upstream.follow calls catalogs.forget, so the next Check has held == null, and Check.adopt enrols a catalog of any serial.
With --control, the order is not repeated. With --one, there is one address, which is restored from an older backup.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, CATALOG, FIRST, SECOND = (
    "shop.earth.",
    "www.shop.earth.",
    "zones.cat.",
    "127.0.9.1",
    "127.0.9.2",
)
ONE = "--one" in sys.argv


def primary(ip, number, members):
    files = {
        f"{name}.earth.": zone_file(
            f"{name}.earth.", "www A 192.0.2.1", name=f"{name}-{number}.zone"
        )
        for name in members
    }
    listed = 'version TXT "2"\n' + "".join(f"{name}.zones PTR {name}.earth.\n" for name in members)
    return bind(ip, files | {CATALOG: zone_file(CATALOG, listed, number, f"catalog-{number}.zone")})


first = primary(FIRST, 2, ["a", "b", "shop"])
if not ONE:
    primary(SECOND, 1, ["a", "b"])
federation(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "--replicate 'earth.,*.earth.'")},
    [("earth", "mars")],
)
ORDER = f"primary add {CATALOG} {FIRST if ONE else FIRST + ',' + SECOND} --catalog"
do("earth", ORDER)
assert wait(
    lambda: look("mars", NAME).values and look("mars", "ns.earth.").values, 60
), "the member is not served"

first.kill()
first.wait()
if ONE:
    primary(FIRST, 1, ["a", "b"])
notify("earth", CATALOG, FIRST if ONE else SECOND)
assert wait(lambda: "primary-behind" in alarms("earth"), 30), alarms("earth")
assert look("earth", NAME).values, "the member went before the order"
if not CONTROL:
    code, out, _ = attempt("earth", ORDER + " --stale-after 604800")
    print(code, out)
    assert code == 0 or "was not copied" in out, out
seen = watch("mars", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 15)
verdict(
    seen.values and "primary-behind" in alarms("earth"),
    f"{NAME} at Mars: {seen}; at Earth: {look('earth', NAME)}; Earth's alarms: {alarms('earth')}; "
    f"islands that can still export it: {[name for name in IPS if attempt(name, f'zone export {ZONE}')[0] == 0]}",
)
