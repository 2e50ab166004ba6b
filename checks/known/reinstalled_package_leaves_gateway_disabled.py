"""Input: The operator has enabled the service and the backup timer. The Debian package is removed, without a purge, and installed again.
dpkg's calls of the maintainer scripts are made by hand, and `systemctl` is the real one for enabling and disabling, and does nothing else.
Fault: Both units are now disabled, though the config and the data were kept. The gateway does not start at the next boot, and no backup is taken.
Right: Both are still enabled. By Debian Policy, 6.8 and 10.7.3, only a purge drops the operator's settings, and debhelper's scripts keep these.
Cause: packaging/debian/prerm runs `systemctl disable --now`, which also goes round policy-rc.d, and postinst never undoes that, not even for `abort-remove`.
--control upgrades the package instead.
Needs root. The folders that it changes are private copies. Run from the root of a checkout. Exits 1 while the fault is there."""
import pathlib

PACKAGING = pathlib.Path("packaging").resolve()
from rig import *  # noqa: E402

tools("systemctl", "deb-systemd-invoke")
UNITS, OFFLINE = (
    "interisland.service interisland-backup.timer",
    shutil.which("systemctl") + " --root=/",
)
must(
    "cp -a /etc etc; mount --bind etc /etc\n"
    "for folder in /var/lib /var/backups /var/log /run /usr/lib/systemd/system /opt/interisland; do\n"
    "  [ ! -d $folder ] || mount -t tmpfs none $folder\ndone\nmkdir -p /run/systemd/system bin"
)
for unit in [*PACKAGING.glob("*.service"), *PACKAGING.glob("*.timer")]:
    shutil.copy(unit, "/usr/lib/systemd/system")
open("bin/systemctl", "w").write(
    '#!/bin/sh\ncase " $* " in *" enable "* | *" disable "* | *" is-enabled "* | *mask\\ * | *" preset "*)\n'
    f'  exec {OFFLINE} $(echo "$@" | sed "s/--now//") ;;\nesac\n'
)
os.chmod("bin/systemctl", 0o755)


def dpkg_calls(*calls):
    for call in calls:
        script, words = call.split(" ", 1)
        must(
            f"PATH={D}/bin:$PATH DPKG_MAINTSCRIPT_PACKAGE=interisland sh {shlex.quote(str(PACKAGING))}/debian/{script} {words} >>dpkg.log 2>&1"
        )


dpkg_calls("postinst configure")
must(f"{OFFLINE} --quiet enable {UNITS}")
if "--control" in sys.argv:
    dpkg_calls("prerm upgrade 0.7.0", "postrm upgrade 0.7.0", "postinst configure 0.7.0")
else:
    dpkg_calls("prerm remove", "postrm remove", "postinst configure 0.7.0")
states = sh(f"{OFFLINE} is-enabled {UNITS}").split()
verdict(states == ["enabled", "enabled"], f"the service and the timer are {states}")
