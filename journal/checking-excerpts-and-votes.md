# A second look at excerpts, votes to skip, seats and the stopwatch

An independent check read [excerpts](directory-excerpts.md), [votes to skip](failed-entries.md#shown-or-skipped-never-both), [consent to a refill](member-addresses.md#two-machines-under-one-name),
[the stopwatch](ages-without-clocks.md#one-timer-at-a-time) and [paired replies](bugs/split_reply_ends_the_wait.md). It then tried its suspicions on whole gateways in the simulation.

## Votes to skip

All three are mended, and `FailedCommandTest` has each.

| what went wrong | why |
|---|---|
| A gateway whose state loop had stalled showed an update that the others had skipped. | A node reads ahead for the ruling, and skips the entry before it gets to that verdict. It lifted its limit there, so it helped to show the views in between. |
| After an ordinary skip, 150 of 3,000 lookups in five seconds were refused. | The voters refused all views from before the skip, and a skip made no view. `FenceTest` makes one for every position, and so could not see it. |
| An overruled gateway that passed the ruling showed the update too. | It withheld its views by way of the raft loop, and went on making them meanwhile. |

The state now keeps the position of the last verdict that decided on a skip. That verdict makes a view, and a voter's limit ends there.
The position could have been kept in the node's own log, but a checkpoint is written just after a skip, and a peer that took it would not have known.

## Excerpts

`ExcerptTest` gave headquarters the suffix above its sites but no zone there, and every site began with headquarters' list. `UnknownSitesTest` has real parent zones and no list at first. Each of these gave NXDOMAIN for a name that exists.

| case | for how long | mend |
|---|---|---|
| A site holds `10.in-addr.arpa.` or `home.arpa.`. The area was then a catch-all itself, under which a gateway denies private names. | for good, if nobody holds the root | Every site is told of such a site. |
| Headquarters gains the root, and a site has a private reverse zone. Areas stood in for a list that had never come, but not for an outdated one. | until the next list | They stand in for both. |
| A local zone lies above a site's suffix, and an island holds its name. Only areas brought the sites below. | for good, if that island's list was not followed; otherwise while the name moved | The site follows the list, and asks for the sites that it marks. Sending the zone's name to headquarters would have been simpler, but no other island may learn it. |
| The zone above answers for a site's apex, as it must for a DS set, and that reply overtakes its first list. | until the list | The reply names the border, and a site with no list keeps it until the list has come. Later replies wait behind it. Holding every reply would have put each first miss behind a long list. |

Also, only headquarters knew that a site may be unknown. Any other holder of the zone above refused a founding site's names, which ended their tickets. Every island now tells a site by its links.

These held: moves of a site's suffix to headquarters, of a zone from it, and of the zone above to a site or another island; a removed site's suffix given to a new one; and a restored site.
One gateway of the asking site and one of headquarters kept reloading. Their stores agreed with their peers' in every case but the two restores, which were not compared.
A site that is added again under its old name waits under `formed-again`, and was not followed further.

## Left open

| bug | why it was not mended |
|---|---|
| `forgotten-site-called-vacant`: a restored headquarters says that a later site's suffix is nobody's, until a keeper returns the join. | It ends by itself, and the name is refused, not denied. Holding back answers until `resume` is not enough, since old briefings also take areas away. By reading, a zone above would deny the name after an early `resume`, so the runbook said to wait. It did deny it, and this is [now mended](forgotten-joins.md). |
| `abandoned-refill-holds-the-seat`: peers that agreed to a refill at a new address never follow the member back, even after `member replace`. | Following any empty folder is unsafe, as a stopped node with an old folder speaks like one. The removal of a member should clear its seat. |

Refills worked while an island grew from one gateway to five, with two of five emptied at once, after a restore, and for `member replace`, on five seeds. A full disk, `vouch` and the switch were only read.

## Suspected, and not shown

- Packets that a new leader logs while it takes the stopwatch stop it again, so a steady flow might keep it stopped. At 8 Mbit/s it ran within a second of the kill. Ages would only read too high.
- A node stores one vote. If it restarts, applies that entry, and votes on another before the ruling, a second restart can make it forget the later vote. A refilled node forgets its vote and its consents too.
- A converted origin's list has no marks until its first heartbeat. A site that is formed before then could deny another's names until the next.

Reading found nothing in the paired replies, and no way for an excerpt to leak a hidden zone.
