"""Input: The operator installs the Debian package, as step 1 of docs/guide/deployment.md and satellite-site.md advises, runs
  `init`, and gives the commands of step 4 of each page as they are printed.
Fault: `form` fails with "/etc/interisland/node.toml: no such file". The site's files, with its secrets, are in
  /etc/interisland/SITE/, and node.toml points at nothing. "Change the members" and "Rebuild from nothing" lead to the same step.
Right: The island is formed.
Cause: packaging/debian/postinst creates /etc/interisland, so `cp -a "$SITE" /etc/interisland` copies into it.
With --control the machine is set up as for the archive, which does not make that folder.
Run from the root of a checkout, as root. Exits 1 while the fault is there."""
from manual_steps_rig import *

install(debian=not CONTROL)
assert (
    shell(
        "interisland init shore --dir shore --number 1 --host 127.0.1.1 --data /var/lib/interisland"
    )[0]
    == 0
)
results = {}
for page, heading in (
    ("deployment.md", "form each island"),
    ("satellite-site.md", "form and start"),
):
    must(
        "rm -rf /etc/interisland /var/lib/interisland/*"
        + ("" if CONTROL else f"\nsh {ROOT}/packaging/debian/postinst configure")
    )
    steps = [each for each in blocks(page, heading)[0] if "--epoch" not in each]
    code, out = shell("SITE=shore NODE=shore-1\n" + "".join(steps))
    results[page] = (
        code == 0 and os.path.isdir("/var/lib/interisland/checkpoints"),
        out.splitlines()[-1:],
    )
verdict(all(right for right, _ in results.values()), results)
