"""Input: A site of 256 MiB holds a zone in which one name has 4.5 MB of records, within the manual's 4.4 MiB. The origin replaces those records by `zone load`, up to three times.
A number gives another count of records of 10 kB. With --short they have 40 characters each.
Fault: The site logs the transaction, ends with OutOfMemoryError, and ends again at every start, so its own zones go unanswered too.
Right: The site applies the transaction or stops that zone, and goes on answering.
Promises: L6, N13, L20.
Cause: 144d0499. ScriptReader.additions gives full credit for deletions, though a replacement holds both versions.
--control has 2 MB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

COUNT = next((int(word) for word in sys.argv if word.isdigit()), 200 if CONTROL else 450)
WORDS, BYTES = (1, 30) if "--short" in sys.argv else (40, 186)
chance = random.Random(1)


def records():
    return "".join(
        "keys TXT "
        + " ".join(base64.b64encode(chance.randbytes(BYTES)).decode() for _ in range(WORDS))
        + "\n"
        for _ in range(COUNT)
    )


earth, small = pair(256, {"earth.": records()})
assert wait(lambda: re.findall(r"earth\. +1 ", order("status", "mars", MARS)), 60), last_words(
    small
)
for number in (2, 3, 4):
    pathlib.Path("earth.zone").write_text(HEAD.format("earth.", number) + records())
    said = order("zone load earth.zone")
    assert serial(EARTH, "earth.") == number, said
    assert wait(
        lambda: small.poll() is not None
        or serial(MARS, "earth.") == number
        or "too large" in log(small),
        90,
    ), "nothing arrived"
    if wait(lambda: small.poll() is not None, 1):
        words = last_words(small)
        verdict(
            False,
            f"the site died at serial {number} ({words}), and so did {restarts(small, 2, 8)[1]} of 2 further starts",
        )
    if "too large" in log(small):
        break
verdict(
    serves_own(small),
    f"the site runs, at serial {serial(MARS, 'earth.')} of {number}; refused for the heap: {'too large' in log(small)}",
)
