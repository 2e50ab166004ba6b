"""Input: Earth's resolver forwards a held alias to the gateway for a while, so the alias is marked stale. The operator mends the resolver. The
  alias's real servers answer for it, and give SERVFAIL for the unknown name `_interisland.` below it, as some load balancers do.
Fault: The alias stays stale and failing on every island until the leader changes, though each look brings it from its real servers.
Right: It is fresh again, as it is on an island whose resolver never forwarded it.
Promises: B19, X9.
Cause: 7a891dac. EchoWatch.check keeps a name in `echoed` when its probe fails, and no reply to the look itself can take an alias out.
With --control the probe is denied by the real servers.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *
from clients_rig import Resolver, RESOLVER, errors

NAME, forwards = "www.shop.example.", [False]


class Forwarding(Resolver):
    def fill(self, reply, name, rtype):
        if not (forwards[0] and name.endswith(NAME)):
            return super().fill(reply, name, rtype)
        own = ask(EARTH, name, rtype)
        reply.set_rcode(own.rcode())
        reply.answer, reply.authority = own.answer, own.authority


resolver = Forwarding(ttl=2)
resolver.records = {NAME: {"CNAME": "cdn.example."}, "cdn.example.": {"A": "192.0.2.1"}}
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 2")
order("zone set . --stale-after 20")
assert wait(lambda: ask(MARS, NAME).answer)
forwards[0] = True
wait(lambda: 3 in errors(ask(MARS, NAME)), 15)
print("while it is forwarded:", errors(ask(MARS, NAME)))
resolver.failing = lambda name, _: not CONTROL and name.startswith("_interisland.")
forwards[0] = False
fresh = wait(lambda: 3 not in errors(ask(MARS, NAME)), 45)
verdict(fresh, f"after the mend Mars marks the alias {errors(ask(MARS, NAME))}")
