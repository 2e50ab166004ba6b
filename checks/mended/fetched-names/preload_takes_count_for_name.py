"""Input: Before a voyage, an operator makes the preload list from a query log with `sort | uniq -c`, so each line has a count and then a name.
Fault: `preload` fetches the counts as names, and drops the rest of each line. No wanted name is held, which shows only in the blackout.
Right: The names are held, and nothing else is.
Cause: PreloadCommand took each line's first word.
--control gives the names alone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

NAMES = ["mail.earth.", "www.earth."]
federation(
    {"earth": ({"earth.": "www A 192.0.2.1\nmail A 192.0.2.2"}, ""), "mars": ({"mars.": ""}, "")},
    [("earth", "mars")],
)
count = "" if CONTROL else "    412 "
open("names.txt", "w").write("".join(f"{count}{name[:-1]}\n" for name in NAMES))
code, out, err = attempt("mars", "preload names.txt --wait 30")
held = sorted(re.findall(r"(?m)^(\S+\.) ", do("mars", "names list")))
verdict(
    code == 0 and held == NAMES, f"preload exits {code}: {(out + err).strip()} Mars holds {held}"
)
