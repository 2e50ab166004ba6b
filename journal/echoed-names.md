# An echoed name keeps its mark under a new leader

## The problem

A resolver may forward a name back to a gateway, and so only repeat what is held. [A probe](bugs/resolver_confirms_gateways_own_answer.md) finds that, and the name is marked stale. Three faults were left.

- The finding was in the leader's memory, and no look waited for its probe. So [a new leader](bugs/restart_makes_echoed_alias_fresh.md) showed the name as fresh until its next look.
- An alias of over 242 bytes had no room for the probe's label, and confirmed itself for good.
- If the name's real servers fail the probe, [the mark stayed](bugs/failing_probe_keeps_alias_stale.md) until the leader changed.

## Options

| option | result |
|---|---|
| Every look waits for its probe, and nothing is stored. | A failed probe then says nothing. Taking it for an echo keeps sound names stale, and taking it for none lets an echo through. Servers that drop queries would also hold a look's place for each timeout, which [starved other names](bugs/short_outage_lets_silent_types_starve_names.md) before. |
| Store the mark in the verdict. | It would cross the links, to islands of 0.6 too. |
| Store the mark, and clear it only when another server answers the probe. | This was the plan. The third fault would then outlast leaders as well. |
| Store the mark, and wait for the probe unless the last one failed. | Built first, in f717c7f7. An independent check held 300 aliases whose servers drop the probe. Each took a look's place for one timeout under each leader, and a sound name beside them missed its change for over 60 s. With 0.6 it took 5 s. |
| **Store the mark in the name's row, and never wait.** | Chosen. |

The probe goes on the side, as before. When it finds a gateway, the mark is stored and the name is looked at again at once. The first echo [no longer confirms the name](bugs/first_echo_confirms_a_name.md) meanwhile.

A gateway always answers the probe. So if looks succeed while three probes in a row fail, over longer than a cache may keep the gateway's answer, the replies are not a gateway's. The mark is then cleared. A new leader counts anew.

The probe of a long alias replaces as many of its first labels as it must. That misses an echo only if the forwarded domain begins within those 13 bytes.

## What it costs

A marked name's row grows by 8 bytes. Four probes are under way at once, so servers that drop them delay the finding of other echoes.

A gateway of 0.5 does not answer the probe, so an alias that it echoes still confirms itself.

## Tests

In `OutsideTest`: `aNewLeaderNeverTakesAnEchoForFresh`, `anAliasWithNoRoomBelowItDoesNotConfirmItself`, `probesThatNeverReplyHoldUpNoOtherName` and `anEchoEndsThoughTheRealServersFailTheProbe`.
