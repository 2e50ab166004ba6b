# Checking the limits without a fix

An independent check tried to refute each claim of [the limits that may have no fix](limits-without-a-fix.md), and six rows of the known bugs of 0.5.0. It argued from the journal and the manual, and tried no remedy.

A claim *holds* if two histories look the same and no one action keeps the requirements in both. Most arguments that fail show the first half only. They overlook an action that is right in both histories, such as a miss, a stale mark, or a serial that is high enough for either.
A fix that is left to try need not be worth its cost, but the limit is then a choice.

## The first claims

| claim | holds? | why, or the fix that is left to try |
|---|---|---|
| K143, a gateway without its peers | Yes. | Answering may show an older serial. Letting one chosen gateway answer alone would stop all changes whenever that one is down. |
| K144, an update whose outcome is not known | Yes, during the cut. | Nothing that was acknowledged is lost. An id for each update would let a client learn the outcome afterwards. |
| K16, serials that a primary leaves out | Yes, with one primary. | A second address that still has the history could be asked for it before a whole zone is taken. |
| K145, an older serial behind a cache | In part. | It holds for a cache that keeps what it likes. With a TTL of 0, an obedient cache keeps nothing. That could be a setting, and every lookup would then reach a gateway. |
| K150, no serial or age through a stub or a transfer | Yes. | The gateway cannot change what those programs pass on. |
| K34, the search list | In part. | See KW21 below. |
| K33, K68 and K108 with 0.2 | Yes. | A released program cannot be made to send more. |
| K147, orders that accept an older serial | Yes. | The order asks for just that. |

## The known bugs of 0.5.0

| claim | holds? | why, or the fix that is left to try |
|---|---|---|
| KW19, wrong answers until a comparison | No. | For a bug, compare a digest of each entry's effects before its view is shown. For bad memory, check a sum for each name and row as it is read. That costs a round for each change, and time in each lookup. |
| KW19, what a wrong leader has sent | No. | Have a second member confirm a message's digest before it leaves. A round on the island is small beside a light time. |
| KW19, a lone gateway's store and partial replicas | No. | Keep running digests of them, as of whole zones, or apply the log again beside the live state and compare. |
| KW19, a majority that is wrong alike | In part. | It holds if records and digests are wrong together. If only the records are, the lone gateway's regular check would find it, but larger islands do not run that check. |
| KW21, another machine's address from a search list | In part. | No reply to the miss stops the list. But the wrong address comes from the next reply, which is the gateway's too. It could fail `mail.earth.apps.tharsis.` where only a wildcard matches and `mail.earth.` has an open ticket. With the search list in its config, it could do so for `db.tharsis.` too. That briefly fails a host that meant the local name. The claim holds if another server answers the next domain. |
| KW25, a wrong `form --new` | In part. | It holds if a new island must serve its files' own serials with no link. Serials that start from the clock would pass the lost ones, where those grew more slowly than it. An island with neighbours could also wait for one, as a setting. The old records themselves cannot be told from new ones. |
| KW29, a partial replica skips | No. | Send each change of the held names, in order. Other serials change nothing that the replica has. That costs only the changes of those names, though the manual counts the whole zone. |
| KW29, a primary replies with its whole zone | Yes. | As K16. |
| KW29, a restored origin compares a zone whole | No. | Ask for an IXFR from the backup's serial too, and apply it to a draft. If the result equals the whole transfer, commit each step. Skip only if it differs, or the primary has no such history. |
| KW31, behind a cache | In part. | As K145. |
| KW31, on another island | Yes, for plain DNS. | A client that sent its last serial, by HTTP or an EDNS option, could be given a ticket in place of an older answer. |
| KW31, after an order | Yes. | As K147. The README's sentence that serials do not go back could name the exceptions. |
| KW33, an idle outside name is old and unmarked | No. | Refresh by the TTL, as before, at the [measured cost](refresh-by-use.md). Or mark such an answer stale: the island whose hosts ask knows that the name was idle, so that costs no traffic. Twelve hours are within the staleness bound, so the requirements are kept as it is. |

## After a restore

| claim | holds? | why, or the fix that is left to try |
|---|---|---|
| KW4, `primary add` after a leap | Only for signed zones. | An unsigned zone can take an offset, and the requirements do not ask for a primary's own serials. While any such zone waits, the names that it lacks could miss, and not be denied. |
| KW15 and KW16 (a), a void backup or a second restore | In part. | The file is the same in both histories, but one serial can be high enough for both. Make the ceiling a function of the clock that no order raises, and let every restore start there. That gives up jumps past it, and needs a right clock. It does not cover signed or followed zones. |
| A zone that was added again | In part. | The same function can bound apexes that the backup lacks. Such a zone then loses its file's serial. |
| A member removed before a jump; a backup from before a neighbour's report | In part. | Neither copy needs telling if no ceiling is ever raised. The claim holds while jumps are allowed. |
| KW16 (b), a source that went back too | Only if nothing survives. | Beside a replaced folder, a hub or a secondary may have the later serial. It could be asked when in reach. |
| KW17, a slow clock | Only if every clock is slow. | A restore needs no link to ask the other members' clocks before `resume`, or to have the operator confirm the date. |
| KW18, a move that a restore forgets | Only if all folders are lost and no neighbour is in reach. | A replaced folder has the deed. `resume` could also ask the neighbours that are in contact, and wait for no others. |
| KW1, a local zone that a restore forgets | In part. | The older serial before `resume` can be avoided, by letting replicas wait for that order too. A replaced folder knows of the zone. After `resume`, with the folders lost, the claim holds. |
| KW7, a primary that a restore forgets | Only for signed zones, with the folders lost. | An offset would keep an unsigned zone under its ceiling, whatever its primary does. |
| A `hide` that no neighbour saw | No. | Keeping the zone back leaks in neither history. A rebuilt island could publish only the zones that its operator names. Or neighbours could keep the patterns padded and sealed with the island's key, which tells them no name. Only publishing would wait for them, and that needs a link anyway. The claim holds for the second way if the order never got out. |
| `restore_denies_first_site` | Yes, as sites are added now. | The argument assumes that a site may go under any suffix. If sites could go only under suffixes that were set apart for them at the founding, every backup would show where to wait. That gives up `shop.hq.`, and keeps all other denials. |
| KW30, serials half the circle apart | Yes, for hosts. | A known secondary can be led round in steps of under half the circle, each after it has taken the last. Islands could compare epochs and sequences. |
| KW32, a secondary at the very serial | In part. | It holds for `restore --serial`. In an adoption or a `rewind` nobody chose the coincidence, and an origin could be asked for one empty change. In every case the gateway could compare a known secondary's records, or raise an alarm that names it. |

## A first start, and two refusals

| claim | holds? | why, or the fix that is left to try |
|---|---|---|
| A member that is formed again beside one that never ran | Yes, for a start that takes updates. | But the cost is overstated. Any majority could serve the zone files at once, while updates wait until every member has been seen once, or an operator waives that. No saved update is then lost, and a late machine leaves no island without names. |
| KC25, `chown -R` | In part. | It holds for a lone gateway that has only its folder. A counter kept outside the folder would tell the two apart, unless it is copied back too. |
| KC34, a fast clock beside one peer | No, for the refusal. | The gateway cannot tell which clock is right, but need not. Own zones' records do not depend on the time. Replicas can be answered by the later clock, which at worst marks them stale too soon. Only proposals need wait. |

## Rows that already have a fix left to try

This judges only the part of each that is said to hold.

| claim | holds? | why, or the fix that is left to try |
|---|---|---|
| K8, K15, K44, K45, K59, K141, K142, K148, K151, K152 | Yes. | Nothing was found beyond what the page says. |
| K25, K82 | In part. | A restored island cannot know which serials it showed, but can know a bound on them. See KW15. |
| K54, two hosts behind one address | Yes, for bare queries. | DNS cookies or a token would tell apart the hosts that send them. |
| K68, K81 | Yes. | An adoption that loses nothing needs no person, as the manual admits. |
| K146 | In part. | Only a signed zone must keep its primary's serials. See KW4. |
| K149 | In part. | See the last row for KW19. |

The arguments that the page only links to, under "Elsewhere", were not checked.
