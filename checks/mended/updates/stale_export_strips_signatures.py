"""Input: A zone without updates publishes its DNSKEY, but is not signed yet. It is exported. A second export is signed and loaded.
Then the first export gets a new host and a higher serial, and is loaded.
Fault: It is taken, and deletes every RRSIG and NSEC. The key stays.
Right: It is refused, as an export from before the signing is when it lacks the key.
Promises: O19, O22. 2a4a5664 opened this again.
Cause: LaterLoads leaves out all derived records, and relies on the DNSKEY having come with the signing.
With --control the key does come with the signing. With --program PATH, another release runs.
Run from the root of a checkout, with BIND's tools installed. Exits 1 while the fault is there."""
import sys

from known_rig import *
import fleet_rig

if "--program" in sys.argv:
    fleet_rig.II = sys.argv[sys.argv.index("--program") + 1]
tools("dnssec-keygen", "dnssec-signzone")
ZONE = "farm.earth."
must(f"dnssec-keygen -q -a ECDSAP256SHA256 -f KSK {ZONE}")


def signed(text, number):
    open("farm.zone", "w").write(
        re.sub(r"(\sSOA\s+\S+\.\s+\S+\s+)\d+", rf"\g<1>{number}", text, count=1)
    )
    must(f"dnssec-signzone -q -S -z -o {ZONE} -f farm.signed farm.zone >/dev/null")
    return "farm.signed"


federation({"earth": ({"earth.": ""}, "")})
first = zone_file(ZONE, "www A 10.0.0.2")
if not CONTROL:
    must(f"(echo; cat K{ZONE}*.key) >> {first}")
do("earth", f"zone add {first}")
stale, export = (do("earth", f"zone export {ZONE}") for _ in range(2))
base = re.search(r"base (\S+)", export)[1]
do("earth", f"zone load {signed(export, 20)} --base {base}")


def signatures():
    return do("earth", f"zone export {ZONE}").count("IN RRSIG")


before = signatures()
assert before
open("stale.zone", "w").write(
    re.sub(r"(\sSOA\s+\S+\.\s+\S+\s+)\d+", r"\g<1>30", stale, count=1)
    + f"\nbarn.{ZONE} 60 IN A 10.0.0.1\n"
)
code, *said = attempt("earth", "zone load stale.zone")
verdict(
    signatures() == before,
    f"signatures: {before}, then {signatures()}; the load exited with {code}: {''.join(said).strip()}",
)
