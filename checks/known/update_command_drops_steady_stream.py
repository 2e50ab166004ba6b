"""Input: A program writes one transaction a second, for 40 s, into `interisland update -`.
Fault: None is saved. The command keeps them in its buffer of 64 KiB, so the gateway hears nothing for 30 s and ends the
call: "line 1: not valid JSON: ... Idle timeout expired". The lines have been taken from the pipe, and are gone.
Right: All 40 are saved, as they are when the same program writes into curl.
Promises: U4 and L4 (30 s of silence); docs/reference/commands.md says that `update` streams its input.
Cause: ApiClient.post sends chunks of 64 KiB, and SendUpdatesCommand.call copies its input with no flush.
With --control, the lines go through `curl -T -`.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]
        curl = [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "-H",
            "Authorization: Bearer " + lab.endpoints["token"],
            "-X",
            "POST",
            "-T",
            "-",
            node["http"] + "/v1/updates",
        ]
        client = subprocess.Popen(
            curl if "--control" in sys.argv else [PRODUCT, "update", "-", "--dir", lab.folder],
            stdin=subprocess.PIPE,
            bufsize=0,
        )
        with suppress(BrokenPipeError):
            for i in range(40):
                client.stdin.write(
                    json.dumps(
                        {"zone": "earth.", "add": [f"host-{i}.earth. 300 IN A 10.0.0.1"]}
                    ).encode()
                    + b"\n"
                )
                time.sleep(1)
        client.stdin.close()
        code, saved = client.wait(60), lab.serial(node, "earth.") - 1
        print(f"the client exited with {code}, and {saved} of 40 transactions were saved")
        sys.exit(0 if saved == 40 else 1)
