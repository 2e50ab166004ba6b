"""Input: An island of three runs the package of 276fc31 (0.1). One gateway is upgraded to this checkout's package, and then goes back,
both by the deployment guide's steps: `tar -xzf` over /opt/interisland, `interisland --version`, and a restart. As under systemd, the
gateway itself cannot write there.
Fault: The newer version's start-up cache remains, under the names that 0.1 uses, and the gateway ends at every start with
NoSuchMethodError. With --0.2 the earlier package is that of 9793e0a, whose launcher renews the cache, and which starts.
Right: It starts and answers.
K63. Promise: R10.
With --control the earlier package goes into an emptied folder. Both packages are built first, which needs git and Maven.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import os
import shutil
import subprocess
import tempfile

COMMIT = "9793e0a" if "--0.2" in sys.argv else "276fc31"
if (
    "FAULT_FOLDER" not in os.environ
):  # Maven may need the network, so this comes before the namespaces
    packages = tempfile.TemporaryDirectory()
    os.environ["PACKAGES"] = packages.name
    subprocess.run(
        [
            "bash",
            "-ec",
            """mkdir "$PACKAGES"/{old,new}; git archive "$0" | tar -xC "$PACKAGES/old"
        git ls-files -zco --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -xC "$PACKAGES/new"
        "$PACKAGES/old/packaging/build" & "$PACKAGES/new/packaging/build"; wait $!""",
            COMMIT,
        ],
        stdout=subprocess.DEVNULL,
        check=True,
    )
from rig import *  # noqa: E402

IPS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]


def install(version, folder):
    must(
        f'mkdir -p {folder}; tar -xzf "$PACKAGES"/{version}/target/interisland-*.tar.gz -C {folder} --strip-components=1'
    )
    print(folder, "has", sh(f"{folder}/bin/interisland --version").splitlines()[-1])


def run_node(i, folder):
    return bg(
        f"unshare -m sh -ec 'mount --bind -o ro {folder} {folder}; exec {folder}/bin/interisland node earth/earth-{i}.toml'",
        f"earth-{i}.log",
    )


def answers(node, ip):
    return (
        wait(lambda: node.poll() is not None or serial(ip, "earth.") == 1, 40)
        and node.poll() is None
    )


install("old", "opt")
must("cp -a opt others")
must(
    f"others/bin/interisland init earth --dir earth --number 1 --host {','.join(IPS)} >/dev/null 2>&1"
)
epoch = ""
for i in 1, 2, 3:
    said = sh(f"others/bin/interisland form earth/earth-{i}.toml {epoch}")
    epoch = epoch or re.search(r"--epoch \d+", said)[0]
node, *others = run_node(1, "opt"), run_node(2, "others"), run_node(3, "others")
assert all(answers(each, ip) for each, ip in zip([node, *others], IPS)), sh("tail earth-?.log")
for version in "new", "old":
    if version == "old" and "--control" in sys.argv:
        shutil.rmtree("opt")
    install(version, "opt")
    node.terminate()
    node.wait()
    node = run_node(1, "opt")
    up = answers(node, IPS[0])
    assert up or version == "old", sh("tail earth-1.log")
time.sleep(5)
up = up and node.poll() is None and serial(IPS[0], "earth.") == 1
verdict(
    up,
    f"back at {COMMIT}, the gateway "
    + (
        "starts and answers"
        if up
        else "does not answer: "
        + (sh("grep -m1 Error earth-1.log") or sh("tail -1 earth-1.log"))[:200]
    ),
)
