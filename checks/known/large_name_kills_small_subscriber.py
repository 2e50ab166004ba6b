"""Input: A site with 256 MiB subscribes to its headquarters' zone. There, one update gives one name 6 MB of TXT records. The limits are 16 MiB
for a name and 32 MiB for its edits, and headquarters acknowledges it.
Fault: The site's gateway ends with OutOfMemoryError, and again at every start, since the segment is in its log. Its own names no longer resolve.
Right: The site goes on answering for its own zone, whether it takes the change or stops that one zone under an alarm.
Promises: N13, F3, L20, B15; docs/reference/updates.md says that a replica "needs heap for one piece" of 192 KiB.
Cause: Pieces are cut only between names, so one name's edits are one piece of up to 32 MiB. The receiver holds that many times over on the heap
(the fragments, the message, PackedColumns.unpack, Edits, the history step, the entry and its effects), and checks only the fixed 40 MiB
of Edits.MAX_BYTES, never its own heap. Which copy is the last straw was not traced.
--control spreads the same records over 600 names.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

MIB, RECORDS, ROUNDS = 256, 600, 1
chance = random.Random(1)


def text():
    return " ".join('"' + base64.b64encode(chance.randbytes(186)).decode() + '"' for _ in range(40))


earth, mars = pair(MIB)
assert wait(lambda: serial(MARS, "earth.") == 1)
before = []
for _ in range(ROUNDS):
    records = [f"keys{i if CONTROL else ''}.earth. 300 IN TXT {text()}" for i in range(RECORDS)]
    code, reply = update(earth, "earth.", records, before)
    assert code in (200, 413), reply
    before = records
    wait(lambda: mars.poll() is not None or serial(MARS, "earth.") == serial(EARTH, "earth."), 40)
    time.sleep(5)
if mars.poll() is None:
    verdict(
        serves_own(mars),
        f"the site runs, with earth. at serial {serial(MARS, 'earth.')} of {serial(EARTH, 'earth.')}",
    )
words = last_words(mars)
mars, died = restarts(mars)
verdict(False, f"the site died ({words}), and so did {died} of 2 further starts")
