"""Input: Postfix at Mars, which retries after 50 minutes, sends its first mail to an outside domain.
Beside it runs `inbox --follow --exec 'postqueue -f'`, as docs/guide/hosts.md says.
Fault: the mail waits out that time, though its names come in one round trip. --no-inbox shows that.
Right: it leaves once they have come.
Needs postfix, named and unbound. Exits 1 while the fault is there."""
from postfix_rig import *

federation(CORP, {})
postfix(3000)
if "--no-inbox" not in sys.argv:
    follow = f"inbox --follow --server {MARS}:8053 --place inbox.place --exec 'postqueue -f'"
    bg(f"{II} {follow}", "inbox.log")
    assert wait(lambda: os.path.exists("inbox.place")), sh("tail inbox.log")

began = time.monotonic()
mail_to_corp()
sent = outcomes()
took = time.monotonic() - began
verdict(
    sent[0] == "deferred" and sent[-1] == "sent",
    f"{sent} in {took:.1f} s, with a round trip of {TRIP} s",
)
