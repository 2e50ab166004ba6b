"""Input: A signed zone is exported, so the file has its old signatures. A host is deleted, the file is signed, and the result is loaded.
The operator raises the source's serial for the next signing, and by mistake loads the source.
Fault: It is taken without --force. The old NSEC chain and the old SOA's signature come back, so the zone's denials no longer validate.
Right: It is refused, as it is if the edit added a host, or if the source has no signatures.
Promises: O19, O22; journal/bugs/unsigned-source-strips-signatures.md.
Cause: LaterLoads takes any file that adds an RRSIG for a signer's, even if that is one which the zone has dropped since the export.
With --control, the source is signed again first.
Run from the root of a checkout, with BIND's tools installed. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE = "farm.earth."
must(f"dnssec-keygen -q -a ECDSAP256SHA256 -f KSK {ZONE}")


def signed(file):
    must(f"dnssec-signzone -q -S -z -o {ZONE} -f farm.signed {file} >/dev/null")
    return "farm.signed"


def source(serial):
    text = "".join(line for line in export.splitlines(True) if not line.startswith("old."))
    pathlib.Path("farm.zone").write_text(
        re.sub(r"(\sSOA\s+\S+\.\s+\S+\s+)\d+", rf"\g<1>{serial}", text, count=1)
    )
    return "farm.zone"


def verify():
    pathlib.Path("held").write_text(do("earth", f"zone export {ZONE}"))
    return sp.run(["dnssec-verify", "-z", "-o", ZONE, "held"], capture_output=True, text=True)


federation({"earth": ({"earth.": ""}, "")})
do("earth", "zone add " + signed(zone_file(ZONE, "www A 10.0.0.2\nold A 10.0.0.3")))
export = do("earth", f"zone export {ZONE}")
base = re.search(r"base (\S+)", export)[1]
do("earth", f"zone load {signed(source(2))} --base {base}")
assert verify().returncode == 0
code, *_ = attempt(
    "earth", f"zone load {signed(source(3))} --base {base}" if CONTROL else f"zone load {source(3)}"
)
checked = verify()
verdict(
    checked.returncode == 0,
    f"the load exited with {code}; dnssec-verify: {' '.join(checked.stderr.split())}",
)
