"""Input: A site with 256 MiB subscribes to a zone in which one name already has 15 MB of records.
Fault: The site's gateway ends with OutOfMemoryError when the first copy arrives.
Right: It goes on answering for its own zone, whether it takes the copy or leaves it under an alarm.
Promises: N13, L20.
Cause: Only transactions are compared with AgreedRoom. A part of a copy holds whole names, and CopyCodec reads any size.
--control spreads the same records over 1,500 names.
Run from the root of a checkout. Exits 1 while the fault is there."""

from stress_rig import *

chance = random.Random(1)


def text():
    return " ".join('"' + base64.b64encode(chance.randbytes(186)).decode() + '"' for _ in range(40))


earth, mars = pair(
    256, {"earth.": "".join(f"keys{i if CONTROL else ''} TXT {text()}\n" for i in range(1500))}
)
wait(lambda: mars.poll() is not None or serial(MARS, "earth.") == 1, 40)
wait(lambda: mars.poll() is not None, 10)
right = serves_own(mars)
verdict(right, "the site " + ("answers" if right else "is gone: " + last_words(mars)))
