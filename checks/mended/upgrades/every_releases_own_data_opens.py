"""Input: Each release, as it was published, runs a gateway. That saves an update, takes a backup, saves another update and is killed.
Right: This version carries on from the folder, with both updates. It also restores the backup on an empty disk, with the first.
The stored samples in src/test/resources show more, but not all were written by a release's own commit.
Run from the root of a checkout. Exits 1 unless all of it holds."""
import shutil

from lab import *
from releases_rig import release

RELEASES = ["276fc31", "9793e0a", "60910a2", "c1116320", "185f5fcb", "8884921d", "4e555b16f"]
SCENARIO = "[islands.earth]\nnodes=1\nsuffixes=['earth.']\nzones=['{}']\n"
VERSION = subprocess.check_output([PRODUCT, "--version"], text=True).split()[-1]


def run(program, *words):
    with tempfile.TemporaryFile("w+") as output:  # not a pipe: the nodes may inherit it
        done = subprocess.run([program, *words], stdout=output, stderr=output)
        output.seek(0)
        need(done.returncode == 0, f"{words[:2]} failed: {' '.join(output.read().split())[-300:]}")


def check(commit, folder):
    earlier, lab = release(commit) + "/bin/interisland", Lab(folder / "lab", ())
    at_earth = ["--dir", lab.folder, "--island", "earth"]
    (folder / "scenario.toml").write_text(SCENARIO.format(write_zone(folder, "earth.")))

    def add(program, label):
        run(
            program,
            "update",
            "--zone",
            "earth.",
            "--add",
            f"{label}.earth. 60 A 10.0.0.1",
            *at_earth,
        )

    def held():
        labels = ["backed", "later", "new"]
        return [label for label in labels if values(lab.ask(node, label + ".earth."))]

    def await_this_version(what):
        wait_for(
            lambda: http(node["http"] + "/v1/status")[1]["version"] == VERSION
            and lab.serial(node, "earth."),
            90,
            f"{commit}: {what}",
        )

    try:
        run(earlier, "lab", "up", folder / "scenario.toml", "--dir", lab.folder)
        add(earlier, "backed")
        run(earlier, "backup", folder / "backup", *at_earth)
        add(earlier, "later")
        lab.run("kill", "earth-1")

        lab.run("start", "earth-1")
        [node] = lab.nodes("earth")
        wait_for(lambda: lab.serial(node, "earth."), 90, f"{commit}: its folder opens")
        if commit in RELEASES[:4]:  # later ones switch by themselves
            run(PRODUCT, "upgrade", *at_earth)
        await_this_version("its folder is switched")
        add(PRODUCT, "new")
        need(held() == ["backed", "later", "new"], f"{commit}: its folder gave {held()}")
        shown = lab.serial(node, "earth.")

        lab.run("kill", "earth-1")
        shutil.rmtree(node["data"])
        run(PRODUCT, "restore", folder / "backup", lab.folder / "earth-1/node.toml")
        lab.run("start", "earth-1")
        lab.resume("earth")
        await_this_version("its backup is restored")
        need(held() == ["backed"], f"{commit}: its backup gave {held()}")
        need(lab.serial(node, "earth.") > shown, f"{commit}: the restore lowered the serial")
    finally:
        subprocess.run([PRODUCT, "lab", "down", "--dir", lab.folder], capture_output=True)


for commit in RELEASES:
    with scratch() as folder:
        check(commit, folder)
    print(commit, "opens")
print(f"the folders and backups of {len(RELEASES)} releases open whole")
