"""Input: secrets.toml is root's, with mode 0440, the gateway's group and no ACL. Its folder has a default ACL for another user.
Root runs `keys renew-peers`.
Fault: The file takes the default ACL. The other user can read the keys, and the gateway cannot.
Right: the same users can read it as before.
Promises: G15, O8. 9483c016 missed it.
Cause: The draft inherits the folder's ACL, and a copy of a file without one does not remove it. The mode then opens its mask.
With --control the folder has no default ACL.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *
import struct

program = sys.argv[sys.argv.index("--program") + 1] if "--program" in sys.argv else II
init("earth", 1, EARTH, {"earth.": ""})
must("chmod 755 . earth; chown 0:65534 earth/secrets.toml; chmod 440 earth/secrets.toml")
ACL = [(1, 7, -1), (2, 4, 1234), (4, 0, -1), (16, 5, -1), (32, 0, -1)]
if "--control" not in sys.argv:
    os.setxattr(
        "earth",
        "system.posix_acl_default",
        struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in ACL),
    )


def readers():
    return {
        who: not sh(
            f"setpriv --reuid {user} --regid {user} --clear-groups cat earth/secrets.toml >/dev/null"
        )
        for who, user in [("gateway", 65534), ("other", 1234)]
    }


before = readers()
must(f"{program} keys renew-peers earth/secrets.toml")
verdict(readers() == before, f"could read before: {before}; after: {readers()}")
