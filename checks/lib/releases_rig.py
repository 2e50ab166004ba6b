"""Builds earlier releases. The other rigs have no network, so call these before importing one."""
import subprocess


def prepare_hand_overs(program="bin/interisland"):
    """Gets the programs ready that this checkout hands earlier data to."""
    for last in ("last-0.4", "last-0.5", "last-0.6", "last-0.7"):
        subprocess.run([program, last, "--version"], stdout=subprocess.DEVNULL, check=True)


def release(commit):
    """The folder of a release's package, which is then ready to run and to be upgraded."""
    prepare_hand_overs()
    folder = subprocess.check_output(["bin/release", commit], text=True).strip()
    subprocess.run(
        [f"{folder}/bin/interisland", "--version"], stdout=subprocess.DEVNULL, check=True
    )
    return folder
