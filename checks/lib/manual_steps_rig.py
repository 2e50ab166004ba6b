"""Runs commands as the manual gives them, on a machine of the script's own: private copies of /etc, /opt, /usr and /var.
The checkout's build stands in for the package's files, and the package's own postinst makes the user and the folders."""
import sys
import os
import subprocess  # noqa: F401

if "FAULT_FOLDER" not in os.environ and os.geteuid() != 0:
    print("no verdict: this needs root")
    sys.exit(2)
from rig import *

CONTROL = "--control" in sys.argv
ROOT = PRODUCT.parent.parent


def blocks(page, heading):
    """The shell blocks of one section of a guide, and its text."""
    text = (ROOT / "docs/guide" / page).read_text()
    start = re.search(rf"(?mi)^#+ .*{heading}.*$", text)
    assert start, f"{page} has no section about {heading}"
    section = re.split(r"(?m)^#+ ", text[start.end() :])[0]
    return [
        re.sub(r"(?m)^ +", "", each) for each in re.findall(r"(?s)```sh\n(.*?)```", section)
    ], section


def shell(commands):
    done = sp.run(
        ["bash", "-ec", commands],
        stdin=sp.DEVNULL,
        stdout=sp.PIPE,
        stderr=sp.STDOUT,
        text=True,
        timeout=120,
    )
    return done.returncode, done.stdout.strip()


def install(debian=True):
    lib = max((ROOT / "target/builds").glob("*/built"), key=os.path.getmtime).parent
    D.chmod(0o755)
    for top in ("etc", "opt", "usr", "var"):
        must(
            f"mkdir -p {D}/layers/{top}/upper {D}/layers/{top}/work\n"
            f"mount -t overlay overlay -o lowerdir=/{top},upperdir={D}/layers/{top}/upper,workdir={D}/layers/{top}/work /{top}"
        )
    must(
        "mount -t tmpfs tmpfs /run\n"
        "rm -rf /opt/interisland /etc/interisland /var/lib/interisland /usr/bin/interisland /usr/local/bin/interisland\n"
        "mkdir -p /opt/interisland/bin /opt/interisland/lib\n"
        f"cp {ROOT}/bin/interisland {ROOT}/bin/toolchain.sh /opt/interisland/bin\ncp {lib}/*.jar /opt/interisland/lib\n"
        "chmod -R go+rX /opt/interisland\nln -s /opt/interisland/bin/interisland /usr/bin/"
    )
    os.environ.pop("INTERISLAND_LIB", None)
    if debian:
        must(f"sh {ROOT}/packaging/debian/postinst configure")
    else:
        must(
            "getent passwd interisland >/dev/null || useradd --system interisland\ninstall -d -m 700 -o interisland /var/lib/interisland"
        )


def service():
    """Starts the gateway as its unit does."""
    node = bg(
        "setpriv --reuid interisland --regid interisland --clear-groups --reset-env --inh-caps +net_bind_service "
        "--ambient-caps +net_bind_service /opt/interisland/bin/interisland node /etc/interisland/node.toml",
        "service.log",
    )
    assert wait(lambda: "Island" in sh("interisland status"), 60), open("service.log").read()
    return node
