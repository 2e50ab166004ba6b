"""Input: docs/guide/deployment.md on Debian: the package's postinst, and then the commands that put a site's files in place, as the page has them.
Fault: The site's folder lands in /etc/interisland/earth/, so node.toml is a dangling link, and `form`, the service and the backup find no config.
Right: /etc/interisland/node.toml is the gateway's config, with operator.token beside it.
Cause: packaging/debian/postinst makes /etc/interisland, and the page's `cp -a "$SITE" /etc/interisland` counts on there being no such folder.
packaging/debian/trial runs `init` inside that folder, and so never meets it.
--control makes only the user, as the page does for the archive.
Needs root. The folders that it changes are private copies. Run from the root of a checkout. Exits 1 while the fault is there."""
import pathlib

PAGE, POSTINST = (
    pathlib.Path("docs/guide/deployment.md").read_text(),
    pathlib.Path("packaging/debian/postinst").resolve(),
)
from rig import *  # noqa: E402

init("earth", 1, EARTH, {"earth.": ""}, "--data /var/lib/interisland")
must(
    "cp -a /etc etc; rm -rf etc/interisland; mount --bind etc /etc\n"
    "for folder in /var/lib /var/backups /var/log /run; do [ ! -d $folder ] || mount -t tmpfs none $folder; done\n"
    "[ ! -d /opt/interisland ] || mount -t tmpfs none /opt/interisland"
)
if "--control" in sys.argv:
    must("id interisland >/dev/null 2>&1 || useradd --system interisland")
else:
    must(f"sh {shlex.quote(str(POSTINST))} configure 2>/dev/null")
(steps,) = [block for block in re.findall(r"(?s)```sh\n(.*?)```", PAGE) if "$SITE" in block]
print(steps + sh("SITE=earth NODE=earth-1\n" + steps))
said = sh(f"{II} check /etc/interisland/node.toml")
verdict(
    ": ok:" in said and os.path.exists("/etc/interisland/operator.token"),
    f"/etc/interisland has {sorted(os.listdir('/etc/interisland'))}; check: {said}",
)
