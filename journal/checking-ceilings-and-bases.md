# An independent check of ceilings, bases and four smaller rules

Someone who wrote none of it read the code of [ceilings](serial-ceilings.md), [bases](load-bases.md), [inboxes](inboxes-after-a-restore.md), [the lone audit](lone-audit.md), twins and the override filter.
The likeliest breaks were then tried on real processes, with the manual's own commands. The check was bounded, and ran no seed campaign.

## What it found

| find | kind | state |
|---|---|---|
| A restore served a record that the audit had found wrong | wrong answer | fixed |
| A zone that began to follow a primary after the backup showed an older serial | wrong answer | fixed, if the order is repeated |
| An overriding PTR left the island through a resolver that lowers letters | leak | fixed |
| The copy of an unsound zone holds up its origin's other zones | stall | open, as `unsound-copy-stalls-feed` |

### A restore vouched for a wrong record

A gateway had withheld a zone, and its backup had the wrong record. A restore begins a new history, and so computed a new digest. The zone passed its next check, the alarm went, and the address was served.
The replica had been right until it adopted the new epoch. A restore is just what an operator tries when a restart has not helped.

| option | outcome |
|---|---|
| refuse the restore | One bad record would block the recovery of every zone. Not built. |
| carry the flag over | That was already so. The audit clears it, as the new digest fits. |
| **check the old digest, and keep it if it does not fit** | Chosen. It also catches a record that nobody had noticed, on an island of any size. A restore hashes each own zone once more. |

The test is `LoneAuditTest.aRestoreDoesNotPassWrongRecordsForRightOnes`.

### A primary that the backup does not know

A zone at serial 7 was backed up, and then followed a primary to 2027010500. After the restore and `resume` it showed 100000072. The runbook listed `primary remove` among the orders to repeat, but not `primary add`.
An operator who thought of it fared no better: the command waited for a transfer that only `resume` allows, and `resume` would show the zone before the primary's copy had come.

Before `resume`, `primary add` is now taken for a repeat, as `primary remove` is. The zone is withheld until it has been compared whole, and the command returns at once. If the primary's serial is below the ceiling, `rewind` is needed.

An operator who forgets the order still shows an older serial, since the backup holds the same bytes either way. To close that, a primary would have to keep under the ceiling of any zone that the island once numbered.
The island would then stop following at a jump that only the primary's operator controls, so this was not built.

The tests are `CeilingsTest.aZoneThatIsFollowedAgainBeforeResumeWaitsForItsPrimary` and `checks/mended/restore_before_primary_add_lowers_serial.py`.

### An override in other letters

The filter compared bytes, and a PTR keeps the case of a DNS-SD instance. The first guess was that our own parser lowers it, which was wrong: Unbound and the gateway both keep the case.
A scripted resolver that lowers names, and gives a real A beside the PTR, did leak it. The filter now compares folded records. The test is `OutsideTest.anOverrideIsKnownThoughTheResolverLowersItsLetters`.

### The stall

An origin still sends a full copy of an unsound zone. The replica rightly rejects it, but ends the session to do so. After an adoption, which copies every zone, a second zone did not arrive within 26 s.
It came 2 s after the unsound zone was replaced. A plain subscription to the unsound zone did not keep another zone's change back in the simulation. No wrong record is shown, and both islands raise an alarm.

## What held

| promise | tried on processes |
|---|---|
| No serial passes its ceiling | A load of a date serial was refused, and the order that it printed made room. After a restore, a call of 2,000 updates stopped at the ceiling and said how many were saved. |
| A restore passes every serial | Two backups restored in the reverse order, one backup restored twice on three members, a zone that the backup lacked, a salvage after the switch, and a backup of 0.4 restored twice. |
| An alarm comes first | It stood after a restore and after a jump of 60 million, and went with `--supersede`. |
| `--supersede` needs every member | With one of three killed it named that member and left no file. The earlier backup was then restored. |
| A load cannot undo an unseen update | 15 forms of an export, each fresh and stale, and 23 more stale ones. No stale file was taken. Nor was one after a forced load, a restore or the switch. |
| Files as people save them | A byte order mark, CRLF, CR, sorted lines, capitals, tabs, indents, a Latin-1 comment and a note after the base all load. UTF-16 is refused by name. No-break spaces in the comment read as no base. |
| A confirmed DS is not denied | A signed child, an undelegated one, the same just after its delegation, and a parent that was 19 s behind. |
| Overrides stay on the island | 11 overrides of 9 types through Unbound, most with capitals. None reached the other island. |
| Twins | They were there after `form`, a restore, the switch, and shrinking from three members to two and to one. With all 16 files of both checkpoints damaged, the gateway started and had its last update. |
| An inbox refuses once | Readers with and without `epoch`, on three gateways and over two restores, with a long poll and a malformed `epoch`. |
| The audit's remedies | A restart, `refill`, and `zone remove` with `zone add` each brought the right record back. |

The reading found no command whose result depends on a reload or on the machine's clock. Ceilings use the command's own time, and an upload that is built again is checked against its numbering.

The wrong record came from a scratch build with one more trigger. At first the restart seemed to mend nothing. That was the trigger's fault: it wrote through the zone editor, so the change was saved with the entry's effects, as a flipped bit would not be.

## Where the manual misled

- "Edit and load the same file again and again" failed at the second load, as the file's serial had become older than the zone's.
- `--no-updates` said that any file may be loaded. One with an older serial may not, and after a restore that is every file.
- The remedy for `zone-unsound` was refused for a followed zone. For another, it did not say that `zone remove` also deletes the replicas, which have the right record.
- `restore` said that a later `hide` comes back by itself. It no longer does.

## Not tried

A disk too full for twins, a signed zone's restore, secondaries after a restore, wrong clocks, and ceilings that move with a suffix.
