"""Input: Earth is backed up, saves three updates that reach Tharsis, and is restored. Tharsis now has their only copy. A script
there runs `adopt earth`, with no terminal and without `--accept-loss`.
Fault: It does not ask, exits 0, and discards the three updates.
Right: It discards nothing. With `--accept-loss` the adoption still goes through.
K7. Promises: F4, R7, B13.
With --control the backup is taken after the updates. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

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
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        earth, tharsis = (lab.nodes(name)[0] for name in islands)
        names = [f"saved{i}.earth." for i in range(3)]
        step(order("earth", "backup", f / "backup"))
        for name in names:
            lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [name + " 300 IN A 10.0.0.1"]}).encode()
                + b"\n",
            )
        wait_for(
            lambda: lab.all_at("tharsis", "earth.", 4), 30, "no verdict: the updates reach Tharsis"
        )
        if control:
            step(order("earth", "backup", f / "backup"))
        lab.kill(earth)
        step(run("restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace"))
        lab.run("start", "earth-1")
        lab.resume("earth")
        wait_for(
            lambda: "new-epoch" in str(http(tharsis["http"] + "/v1/status")[1]["alarms"]),
            60,
            "no verdict: new-epoch",
        )
        time.sleep(2)
        done = subprocess.run(
            [PRODUCT, "adopt", "earth", "--dir", lab.folder, "--island", "tharsis"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            preexec_fn=os.setsid,
            timeout=60,
        )
        print((done.stdout + done.stderr).strip())
        time.sleep(10)
        lost = sum(not values(lab.ask(tharsis, name)) for name in names)
        order("tharsis", "adopt", "earth", "--accept-loss")
        wait_for(
            lambda: (lab.serial(tharsis, "earth.") or 0) > 1000,
            30,
            "an adoption with --accept-loss goes through",
        )
        print(f"adopt exited {done.returncode}, and discarded {lost} of 3 acknowledged updates")
        sys.exit(1 if lost else 0)
