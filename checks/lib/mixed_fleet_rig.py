"""fleet_rig, in which each island runs 0.5.0, 0.6.0 or this checkout. With --old, all run 0.5.0 for good."""
import os
import sys

from releases_rig import release

if "RELEASED" not in os.environ:
    os.environ["RELEASED"] = release("185f5fcb")
    os.environ["BETWEEN"] = release("8884921d") + "/bin/interisland"
import fleet_rig
from fleet_rig import *

NEW, OLD = II, os.environ["RELEASED"] + "/bin/interisland"
BETWEEN = os.environ["BETWEEN"]
AT_OLD, AT_BETWEEN, BEGAN = set(), set(), time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def program(name):
    if name in AT_OLD or "--old" in sys.argv:
        return OLD
    return BETWEEN if name in AT_BETWEEN else NEW


def run(*names):
    for name in names:
        NODES[name] = bg(f"{program(name)} node {name}/{name}-1.toml --form", f"{name}.log")
    for name in names:
        version = {OLD: "0.5", BETWEEN: "0.6", NEW: "0.8"}[program(name)]
        assert wait(
            lambda: get(name, "/v1/status")["version"] >= version
            and "14" not in look(name, "up.invalid.").codes,
            90,
        ), sh(f"tail {name}.log")


def attempt(name, words):
    done = sp.run(
        f"{program(name)} {words} --server http://{IPS[name]}:8053 --token-file {name}/operator.token",
        shell=True,
        stdin=sp.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    return done.returncode, done.stdout, done.stderr


fleet_rig.run, fleet_rig.attempt = run, attempt


def upgrade(name):
    stop(name)
    AT_OLD.discard(name)
    AT_BETWEEN.discard(name)
    run(name)


def offline(name, words):
    """Gives a command on the stopped gateway's folder, and starts it again. CONFIG stands for its config."""
    stop(name)
    done = sp.run(
        f"{program(name)} " + words.replace("CONFIG", f"{name}/{name}-1.toml"),
        shell=True,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    run(name)
    return done.stdout


def alarm_texts(name):
    return [
        " ".join(str(each.get(key, "")) for key in each if key != "since")
        for each in get(name, "/v1/status")["alarms"]
    ]
