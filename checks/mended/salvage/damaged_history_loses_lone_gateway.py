"""Input: An island of one gateway, with no subscriber, replaces one large TXT record 300 times, and is backed up. It saves five more
updates and is stopped. One bit then goes bad in its checkpoint, inside the text of a record that was replaced long ago, and that
only the zone's history still has.
Fault: The gateway does not answer again, and `salvage` refuses the folder. Only a restore is left, which loses the five updates.
Right: It starts, or can be salvaged, and serves every acknowledged update.
K5. Promises: N5, B13.
With --control the bit is left alone. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import random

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


noise = random.Random(5)
texts = [[noise.randbytes(250) for _ in range(8)] for _ in range(301)]


def record(text):
    return "big.earth. 300 IN TXT \\# 2008 " + "".join("fa" + part.hex() for part in text)


def line(**edit):
    return json.dumps({"zone": "earth."} | edit).encode() + b"\n"


with scratch() as f:
    with lab_up(
        f, {"earth": island("earth.", [write_zone(f, "earth.", record(texts[0]))], nodes=1)}
    ) as lab:
        node, names = lab.nodes("earth")[0], [f"saved{i}.earth." for i in range(5)]

        def start(seconds):
            run("lab", "start", "earth-1", "--dir", lab.folder)
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                with suppress(*NO_REPLY):
                    if (
                        lab.serial(node, "earth.")
                        and http(node["http"] + "/v1/status")[1]["answering"]
                    ):
                        return True
                time.sleep(0.2)
            return False

        lab.post_edits(
            "earth",
            b"".join(
                line(delete=[record(old)], add=[record(new)]) for old, new in zip(texts, texts[1:])
            ),
        )
        step(order("earth", "backup", f / "backup"))
        lab.run("kill", "earth-1")  # after a restart the history lies in a table
        need(start(30), "no verdict: the gateway does not restart")
        lab.post_edits("earth", line(add=["early.earth. 300 IN A 10.0.0.1"]))
        step(order("earth", "backup", f / "backup"))
        lab.post_edits("earth", b"".join(line(add=[name + " 300 IN A 10.0.0.1"]) for name in names))
        lab.run("kill", "earth-1")
        mark, found = texts[150][4][100:132], {}
        for path in Path(node["data"], "checkpoints").rglob("*"):
            if path.is_file() and mark in path.read_bytes():
                found[path.stat().st_ino] = path
        need(found, "no verdict: no file of a checkpoint has the old record")
        for path in () if control else found.values():
            with open(path, "r+b") as file:
                file.seek(file.read().index(mark))
                file.write(bytes([mark[0] ^ 1]))
            print("damaged", path.relative_to(node["data"]))
        way = "starts"
        if start(20):
            time.sleep(15)  # a checkpoint is read through some time after a start
        if not start(5):
            print((lab.folder / "earth-1/node.log").read_text().splitlines()[-1])
            run("lab", "kill", "earth-1", "--dir", lab.folder)
            done = run("salvage", lab.folder / "earth-1/node.toml", "--accept-loss")
            print((done.stdout + done.stderr).strip())
            if done.returncode == 0:
                run("lab", "start", "earth-1", "--dir", lab.folder)
                lab.resume("earth")
            way = "is salvaged" if done.returncode == 0 and start(20) else None
        kept = sum(bool(values(lab.ask(node, name))) for name in names) if way else 0
        need(
            not way or list(lab.ask(node, "big.earth.", "TXT").answer[0][0].strings) == texts[-1],
            "the large record is not the last that was saved",
        )
        print(
            f"the gateway {way or 'neither answers nor can be salvaged'}; {kept} of 5 updates since the backup are served"
        )
        sys.exit(0 if kept == 5 else 1)
