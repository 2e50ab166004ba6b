# An independent check of fleets and sites

The check followed the guides for a satellite site and for adding a site, before reading any code. It then read the new code against the promises, and tried each suspicion on processes or in the simulation.
Five of its six finds are in local zones. The simulation's `Covering` story only covers and uncovers a replica, and each of the five needs another order too: an export, a resolver, a move, a restore or a later subscription.

## The guides

Both worked at the first try, on loopback addresses, with dnsmasq as the resolver. The package, `/etc/interisland` and systemd were left out, and the link had no real delay. These were missing, and are now there:

- `check` warns about `wait_for_reply_s` ashore, where the guide does not set it.
- `site remove` is not the only step if headquarters holds `.`: the site's suffix arrives closed.
- A removed site that goes on running raises `bad-bundles`. Its number is given to the next site, which the alarm then names, though that site works.
- A site that is added again under its old name is held, under `formed-again`. That is right, since hosts may have seen its serials.

## Mended

| bug | steps | what happened | cause and mend |
|---|---|---|---|
| `local-export-is-published` | `zone add --local`, `zone export`, `zone remove`, and `zone add` of the export | Another island answered from it, though the file was marked hidden. | `Feeds.isHidden` answered two questions: whether a zone at an apex stays home, and whether the resolver may tell that apex's names. At a vacant apex it said yes for the second, so `zone add` set no pattern. They are now two methods. |
| `removed-local-is-denied-for-good` | at the way out, add a local `example.com.` and remove it | Other islands got NXDOMAIN for `www.example.com.`, and no order ended that. | The denial is right at first, as the resolver may have the local records in its cache. `publish` now ends it, as it does for a hidden zone that was removed. |
| `move-goes-below-local-serial` | add a local zone at serial 2026010100, remove it, and move the zone of that name here | The island showed serial 3. | A serial above the deed's ceiling was taken for one so old that it had gone round the circle. But the giver never knew a local zone's serials. At such an apex the ceiling now moves up to the last serial here. |
| `orders-quote-a-body` | post a token's file as a zone | `orders` showed the token, in the refusal's cause. | The body was left out of the order, but a parser quotes it. An invalid order that has a body is now kept without its cause. The caller still gets that. |

A hidden pattern for each local zone would have mended the first two at once. It lost because a pattern must lie under an own suffix, travels with a deed, and counts towards a limit.

The move's test has a second case, in which the local zone is still there when the deed comes. That passed before the mend, against the guess. The island had no backup, so the ceiling had been reset around the local zone's serial.

## Open

- `restore-forgets-local-serial`. A backup from before a local zone was added knows nothing of its serials, and no other island does either. After the restore the covered replica is shown as soon as its origin confirms it, below the local serial. The backup is the same whether or not the zone was added, so this is among [the limits](../docs/reference/limits.md).
  Withholding every replica until `resume` would give the operator time to add the local zone again, but would change every restore for this one case.
  The reverse showed on processes: a local zone at 5 was backed up and removed, its replica was shown at 2026010100, and after the restore and `resume` the local zone was shown at 100000209. Repeating `zone remove` before `resume`, as the runbook says, should avoid that one.
- `local-zone-starves-subscriber`. A hub refuses to cover what it passes on, but a subscription can come afterwards. The subscriber then fetches that zone name by name, with right answers, and the feed's other zones go on. `feed-stalled` came after about 70 minutes.

## Tried, and sound

| subject | tried on processes |
|---|---|
| covering | A name that changed while it was covered was current afterwards. Pending tickets were answered from the local zone, once. Covering twice passed the first local serial. An IXFR from a local serial got the whole replica. |
| leaks | An alias into the origin's local zone ended in NXDOMAIN. `confirm` and `preload` in a local zone left no request. `resolver add` at its apex was refused. A failed `primary add` and its removal left it local. |
| a site that was away | Of 19 sites, one was stopped until it was silent, and one had not yet been started. Meanwhile a site was removed, one joined, a zone moved and a key was announced. Both then had headquarters' export and the new holder's answer. The removed site got no later change. |
| `--no-key` | Another address, another zone and an update were refused. IXFR over UDP gave only the SOA. Both ways of ending the permission worked. |
| no token | `orders` and `names list --pending` were refused. `lookup --explain` tells a host that a zone is hidden, and gives alarms that the status also gives. |

## Only read

No fault was seen in these, and none was put to a test:

- Changes stored once. A cached encoding is keyed by its moves, and the log checks each against its session. `SendKept` is refused if the body has gone. A restarted stream lets go of its shares.
- A lone gateway's rest. A jump of the clock, or a gap of one tolerance between two looks, still begins a run.
- The ages of outside names. A look counts from its beginning, also when it reuses replies. The zone has the age of its oldest name, so an idle name makes the others read too old, and never too young.

Not tried at all: islands of three gateways and changes of leader, a memory snapshot, signed local zones, catalogs at a local apex, two authorities, and custody's references under loss. `Custody` itself was not read.
