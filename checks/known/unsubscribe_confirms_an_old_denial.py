"""Input: Mars holds earth. whole over a link of 128 kbit/s, and has preloaded rover.earth., which does not exist yet. Earth
saves a large backlog, and then rover.earth. A host at Mars looks that name up with confirm=true, and waits at its inbox.
Earth's reply overtakes the backlog, and the ticket rightly waits for the replica. Mars's operator then runs `unsubscribe earth.`
Fault: The ticket is answered nxdomain at once, at an old serial, though Earth's reply to it said that the name exists.
Right: The ticket waits until the replica has reached the serial of Earth's reply, and then has the address.
Promises: T7, and docs/reference/misses.md on confirm=true.
Cause: EarlyReplies.isAhead is false for any zone that is not whole, so EarlyReplies.settle takes the waiting reply as
having taken effect. The zone has kept the name's old denial, and Resolution.decide takes that for the confirmed one.
With --control, the order is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig
import threading

NAME = "rover.earth."

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", 0.5, bits_per_s=128_000)]) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]

        def order(words):
            return rig.sh(f"{rig.II} {words} --dir {lab.folder} --island mars")

        def line(record):
            return json.dumps({"zone": "earth.", "add": [record]}).encode() + b"\n"

        assert rig.wait(lambda: lab.serial(mars, "earth.") == 1), "Mars does not hold earth."
        (f / "names.txt").write_text(NAME + "\n")
        assert "1 held" in order(f"preload {f}/names.txt")
        time.sleep(3)
        lab.post_edits(
            "earth",
            b"".join(
                line(f'n{i}.earth. 300 IN TXT "{os.urandom(100).hex()}"') for i in range(5000)
            ),
        )
        lab.post_edits("earth", line(f"{NAME} 300 IN A 192.0.2.7"))
        saved = lab.serial(earth, "earth.")
        code, reply = http(f"{mars['http']}/v1/lookup?name={NAME}&confirm=true")
        assert code == 202, (code, reply)
        answers = []
        reader = threading.Thread(
            target=lambda: answers.extend(
                http(f"{mars['http']}/v1/inbox?after=0&wait_s=120")[1]["answers"]
            )
        )
        reader.start()
        time.sleep(10)
        assert not answers, "the backlog has drained too soon"
        if "--control" not in sys.argv:
            order("unsubscribe earth.")
        reader.join()
        assert answers, "the ticket was not answered in two minutes"
        rig.verdict(
            answers[0]["status"] == "ok",
            f"a name that was saved at serial {saved}, before its confirmed lookup,"
            f" is {answers[0]['status']} at serial {answers[0].get('serial')}",
        )
