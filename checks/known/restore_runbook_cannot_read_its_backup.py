"""Input: As root, the operator takes a backup with the commands of "Back up" in docs/guide/runbooks.md. The data folder is lost.
  The operator follows "Restore": copies the file to /var/tmp, and gives the command that is printed there.
Fault: It fails with "/var/tmp/tharsis.backup: permission denied". Without `runuser` it is refused too, and told to add that.
Right: The island is restored.
Cause: The backup is root's, with mode 600 (BackupDraft.replace), and `cp` and `scp` keep that mode. The manual of 0.6 had
  `install -m 600 -o interisland tharsis.backup /var/tmp/` for this step, and the shorter one dropped it.
With --control the file is copied with that command. If the section gives a command for the copy, the script uses that.
Run from the root of a checkout, as root. Exits 1 while the fault is there."""
from manual_steps_rig import *

install()
code, out = shell(
    "interisland init tharsis --dir tharsis --number 4 --host 127.0.4.1 --data /var/lib/interisland\n"
    "cp -a tharsis/. /etc/interisland\nln -s tharsis-1.toml /etc/interisland/node.toml\nchown -R interisland /etc/interisland\n"
    "runuser -u interisland -- interisland form /etc/interisland/node.toml"
)
assert code == 0, out
node = service()
code, out = shell("".join(blocks("runbooks.md", "Back up")[0]))
assert code == 0 and os.path.exists("tharsis.backup"), out
node.kill()
node.wait()
must("rm -rf /var/lib/interisland/* /var/tmp/tharsis.backup")

steps, text = blocks("runbooks.md", "Restore")
inline = re.findall(r"`((?:install|cp|chown) [^`]*\.backup[^`]*)`", text)
copy = (
    ["install -m 600 -o interisland tharsis.backup /var/tmp/"]
    if CONTROL
    else ["cp tharsis.backup /var/tmp/", *inline]
)
code, out = shell("\n".join(copy + steps))
verdict(
    code == 0 and os.path.isdir("/var/lib/interisland/checkpoints"),
    f"{copy + steps} exits {code}: {out.splitlines()[-1:]}",
)
