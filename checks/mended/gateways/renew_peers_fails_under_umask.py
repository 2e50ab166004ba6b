"""Input: The owner of secrets.toml, who is not root, runs `keys renew-peers` with umask 177.
Fault: It fails with "permission denied", and leaves a .draft folder. The file is unchanged.
Right: The keys are renewed.
Promises: O8. 9483c016 caused it.
Cause: The umask takes the search bit from PrivateFiles.rewrite's private folder.
With --control the umask is 077. With --program PATH, another release renews.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *

program = sys.argv[sys.argv.index("--program") + 1] if "--program" in sys.argv else II
init("earth", 1, EARTH, {"earth.": ""})
must("chmod 755 .; chown -R 65534:65534 earth")
before = open("earth/secrets.toml").read()
said = sh(
    f"umask {'077' if '--control' in sys.argv else '177'}; setpriv --reuid 65534 --regid 65534 --clear-groups {program} keys renew-peers earth/secrets.toml"
)
verdict(open("earth/secrets.toml").read() != before, said)
