"""Input: A program pipes 1,000 lines, over two seconds, into curl, which streams them to /v1/updates over HTTP/2. It does so ten times.
Line 4 is bad.
Fault: The client sees its stream reset, and not the error that says which line was bad and how many were saved.
Right: Each call gets 400, with `line` 4 and `applied` 3, as it does over HTTP/1.1.
K114. Promises: U4, D9.
With --control the calls use HTTP/1.1. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

control = "--control" in sys.argv
with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        lost = 0
        for turn in range(10):
            curl = subprocess.Popen(
                [
                    "curl",
                    "-sS",
                    "-m",
                    "20",
                    "--noproxy",
                    "*",
                    "--http1.1" if control else "--http2-prior-knowledge",
                    "-X",
                    "POST",
                    "-T",
                    "-",
                    "-H",
                    "Authorization: Bearer " + lab.endpoints["token"],
                    "-w",
                    "\n%{http_code}",
                    lab.nodes("earth")[0]["http"] + "/v1/updates",
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                bufsize=0,
            )
            with suppress(BrokenPipeError):
                for i in range(1000):
                    record = f"h{i}-{turn}.earth. 300 IN A " + (
                        "no address" if i == 3 else "10.0.0.1"
                    )
                    curl.stdin.write(
                        json.dumps({"zone": "earth.", "add": [record]}).encode() + b"\n"
                    )
                    time.sleep(0.002)
            output, said = (each.decode() for each in curl.communicate())
            body, _, code = output.rpartition("\n")
            told = {}
            with suppress(ValueError):
                told = json.loads(body)
            if (code, told.get("line"), told.get("applied")) != ("400", 4, 3):
                lost += 1
                print(
                    f"curl exits {curl.returncode} with status {code}: {body[:100]!r} {said.strip()}"
                )
        print(f"{lost} of 10 uploads did not get the error that says how many lines were saved")
        sys.exit(1 if lost else 0)
