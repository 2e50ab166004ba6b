"""Input: The operator follows "Shut out a removed machine" in docs/guide/runbooks.md: `keys renew-peers`, a new token in
  secrets.toml, and then `keys rotate`.
Fault: `keys rotate` gets "the token is not known here", so the removed machine's key stays in use. So does every later command
  on the gateway, the timer's daily `backup` included. The section never names `operator.token`, which has the old token.
Right: The steps work, or the section says to renew that file too.
Cause: The text of step 1. Target.token reads `operator.token` beside the config.
With --control the new token is also written to that file.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

section = re.search(
    r"(?s)#+ Shut out a removed machine(.*?)\n#+ ",
    (PRODUCT.parent.parent / "docs/guide/runbooks.md").read_text(),
)
assert section, "the runbooks have no such section"
federation({"earth": ({"earth.": ""}, "")})
must(f"{II} keys renew-peers earth/secrets.toml >/dev/null")
old, new = open("earth/operator.token").read().strip(), os.urandom(32).hex()
secrets = open("earth/secrets.toml").read()
open("earth/secrets.toml", "w").write(secrets.replace(old, new))
if CONTROL or "operator.token" in section[1]:
    open("earth/operator.token", "w").write(new + "\n")
time.sleep(6)
done = [
    sp.run(f"{II} {words} --config earth/earth-1.toml", shell=True, capture_output=True, text=True)
    for words in ("keys rotate", "backup earth.backup")
]
verdict(
    all(each.returncode == 0 for each in done),
    [(each.returncode, each.stderr.strip().splitlines()[-1:]) for each in done],
)
