"""Input: Two gateways of three are gone for good. `salvage --accept-loss` runs on the survivor, and is killed near its end, as by
Ctrl-C or a lost terminal. The window is some tens of milliseconds. The operator runs it again.
Fault: The island's only copy is then of no use to any command. `salvage` and `vouch` say "the log is missing or incomplete",
and the node waits for a majority that cannot come. The saved updates are only in `set-aside/`, which the runbook says "can
always be deleted", and which its next resort, `restore --replace`, deletes.
Right: The salvage has happened or has not, so that the node starts or the command can be repeated.
Promises: O1 (an interrupted order is whole or absent) and B13 (a salvage loses only what the others had).
Cause: DataFolder.begin moves the old log and checkpoints aside, and publishes the new checkpoint, before the new log exists.
Nothing finishes or undoes that after an interruption.
Run from the root of a checkout. Exits 1 while the fault is there. With --control the kill comes earlier, as the log is read."""
import shutil
import sys
from lab import *

with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:
        survivor, config, data = (
            lab.nodes("earth")[0],
            lab.folder / "earth-1/node.toml",
            lab.folder / "earth-1/data",
        )
        names = [f"host{i}.earth." for i in range(5)]
        for name in names:
            lab.post_edits(
                "earth", b'{"zone": "earth.", "add": ["%s 300 IN A 10.0.0.1"]}\n' % name.encode()
            )
        for node in reversed(lab.nodes("earth")):
            lab.kill(node)
        for gone in ("earth-2", "earth-3"):
            shutil.rmtree(lab.folder / gone / "data")

        command = [PRODUCT, "salvage", config, "--accept-loss"]
        first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def reached():
            return (
                any(data.glob("scratch/salvage-*"))
                if "--control" in sys.argv
                else (data / "set-aside/checkpoints").exists()
            )

        while first.poll() is None:
            with suppress(OSError):
                if reached():
                    first.kill()
                    break
        print("the first salvage ended with", first.wait())
        for words in (command, [PRODUCT, "vouch", config]):
            done = subprocess.run(words, capture_output=True, text=True)
            print(words[1], "exits with", done.returncode, done.stderr.splitlines()[-1:])
            if done.returncode == 0:
                break
        lab.run("start", "earth-1")
        lab.resume("earth")
        held, end = 0, time.monotonic() + 30
        while held < len(names) and time.monotonic() < end:
            with suppress(*NO_REPLY):
                held = sum(bool(values(lab.ask(survivor, name))) for name in names)
            time.sleep(0.5)
        print(
            f"after the repeated salvage and a start, the survivor serves {held} of {len(names)} saved updates"
        )
        sys.exit(0 if held == len(names) else 1)
