"""Input: A lone gateway on a machine of 256 MiB gets one HTTP transaction that gives one name 9 MB of TXT records. That is under the 16 MiB for a name.
Fault: It does not refuse it with 413. It logs it, ends with OutOfMemoryError as it applies it, and ends again at every start.
Right: The transaction is saved, or refused as too large for the heap, and the gateway goes on answering.
Promises: L6, L1, N13; docs/reference/updates.md says that the node "refuses one that its heap could not hold".
Cause: Updater.requireRoom allows five bytes of heap for each byte, which holds for a transaction that is cut into pieces. One name's edits cannot be cut, and
applying that one piece takes over ten times its size. Which copies those are was not traced.
--control spreads the same records over 900 names.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

chance = random.Random(1)


def text():
    return " ".join('"' + base64.b64encode(chance.randbytes(186)).decode() + '"' for _ in range(40))


node = lone(256)
code, reply = update(
    node, "earth.", [f"keys{i if CONTROL else ''}.earth. 300 IN TXT {text()}" for i in range(900)]
)
wait(lambda: node.poll() is not None, 10)
if node.poll() is None:
    verdict(code in (200, 413) and serves_own(node), f"the update got {code}, and the gateway runs")
words = last_words(node)
node, died = restarts(node)
verdict(
    False,
    f"the update got status {code}; the gateway died ({words}), and so did {died} of 2 further starts",
)
