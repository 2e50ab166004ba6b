"""Input: Five edits are made to a running gateway's files, one at a time, each undone before the next: a zone is added to `zones`,
`stale_after_s` is changed, a member is added under `[members]`, a key is added to `party_keys`, and a contact of the federation file gets another delay.
Fault: None has any effect, and none raises an alarm. It is only logged, and `status` says that all is well.
Right: Within 10 s each edit has taken effect, or the gateway has an alarm that it did not have before.
K109. Promise: H5.
With --control the one edit is of `replicate`. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import re

control = "--control" in sys.argv


def run(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def step(done):
    need(done.returncode == 0, f"no verdict: {done.args[1:3]} failed: {done.stderr.strip()}")
    return done.stdout


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [write_zone(f, "tharsis.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.25)]) as lab:
        node, config = lab.nodes("earth")[0], lab.folder / "earth-1/node.toml"

        def named(key):
            return config.parent / re.search(rf'^{key} = "(.*)"', config.read_text(), re.M)[1]

        def get(path):
            return http(node["http"] + path, Authorization="Bearer " + lab.endpoints["token"])[1]

        def alarms():
            return {each["kind"] for each in get("/v1/status")["alarms"]}

        def setting(key, value):
            return lambda text: f"{key} = {json.dumps(value)}\n" + re.sub(
                rf"^{key} = .*\n", "", text, flags=re.M
            )

        zones = [str(f / "earth.zone"), write_zone(f, "new.earth.")]
        keys = get("/v1/admin/federation")["parties"]

        def with_key(text):
            run("init", "spare", "--dir", f / "spare", "--number", 9, "--host", "127.0.0.1")
            key = re.search(r'party_keys = \[\s*(".*?")', (f / "spare/secrets.toml").read_text())[1]
            return re.sub(r'(party_keys = \[\s*".*?")', lambda old: f"{old[1]}, {key}", text)

        edits = (
            {"replicate": (config, setting("replicate", ["tharsis."]), lambda: False)}
            if control
            else {
                "zones": (config, setting("zones", zones), lambda: lab.serial(node, "new.earth.")),
                "stale_after_s": (
                    config,
                    setting("stale_after_s", 4321),
                    lambda: "4321"
                    in json.dumps(
                        [each.get("stale_after_s") for each in get("/v1/status")["zones"]]
                    ),
                ),
                "[members]": (
                    config,
                    lambda text: text.replace(
                        "[members]\n", '[members]\nearth-2 = "127.0.0.2:7053"\n'
                    ),
                    lambda: len(get("/v1/status")["cluster"]["voters"]) > 1,
                ),
                "party_keys": (
                    named("secrets"),
                    with_key,
                    lambda: get("/v1/admin/federation")["parties"] != keys,
                ),
                "the federation file": (
                    named("federation"),
                    lambda text: re.sub(r"delay_s = 0\.25", "delay_s = 0.375", text),
                    lambda: "0.375" in order("earth", "party", "export").stdout,
                ),
            }
        )

        def within(seconds, check):
            end = time.monotonic() + seconds
            while not check() and time.monotonic() < end:
                time.sleep(0.5)
            return check()

        time.sleep(3)
        silent = []
        for what, (path, edit, applied) in edits.items():
            within(10, lambda: not alarms())
            text, before = path.read_text(), alarms()
            need(edit(text) != text, f"no verdict: {what} cannot be edited")
            path.write_text(edit(text))
            if not within(10, lambda: alarms() - before or applied()):
                silent.append(what)
            print(
                f"{what}: alarms {sorted(alarms())}; the log ends: {(config.parent / 'node.log').read_text().splitlines()[-1][:200]}"
            )
            path.write_text(text)
            time.sleep(2)
        print(f"{len(silent)} of {len(edits)} edits had no effect and raised no alarm: {silent}")
        sys.exit(1 if silent else 0)
