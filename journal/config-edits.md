# Edits of a config that count only at founding

## The problem

`hide`, `replicate` and some other keys are read by `form`, and the log holds them from then on. A running node logged an edit of them. A stopped node said nothing, so an operator who added `hide` and restarted
believed that a zone was hidden, and it crossed the link.

## Options

| option | verdict |
|---|---|
| Compare the config with the island at each start | Orders change the island and not the config. Everyone who had ever given `unsubscribe` would get an alarm, and the removal of a line cannot be told from a line that was never there. |
| Refuse to start | A lone gateway could then not be given the order that it asks for, and a typo would cost a restart of a member. |
| Carry out every edit as an order | Three gateways have three files, and one old file would undo the others' orders. Removing a `hide` line would publish a zone. |
| **Keep a record of the settings in the data folder** | Chosen. An item is an edit if it differs from the record, and is settled once the island agrees with it. |

Only a new `hide` pattern is carried out. It is the one edit whose neglect cannot be made good afterwards. The order is proposed as soon as the node has joined, ahead of any call that the node takes.

A folder with no record (a new member, an emptied disk, the first start after an upgrade) cannot tell an edit from an old line. Hiding there could withdraw a zone that was published on purpose from every island, so it only raises the alarm.

A restore at first left the record as it was. With a backup from before an edit of `hide`, the config and the record then agreed, the island did not, and another island read the zone with no alarm.
A restore now writes a record without the items that can be compared, so each that the backup lacks is an edit. That may hide a zone which an order had published, but this can be undone.
Hiding inside the restore itself was rejected, because every gateway must make the same first checkpoint and their configs may differ. A `hide` that was only an order is lost with the other later orders.

`zones`, the members, the party's keys and the federation file are named in the log but raise no alarm. To learn whether a zone file is in force, a gateway would have to parse it, and the other three differ from the island's state after every ordinary rotation or new plan.

## Hidden zones and the resolver

The second leak needed no edit. A site's resolver sends the island's own names to the gateway, so the way out for `.` could fetch any name of a hidden zone for another island.

The simplest fix was never to ask the resolver about such names. But the island's own hosts need the resolver for names that a hidden zone delegates. So the filter is where the origin tells another island of a verdict:
under a hidden zone the resolver's zone has no names. That is what the other island would see if the zone did not exist. Matching patterns in place of existing zones was wrong: `*.corp.` would have hidden every name of a way out for `corp.`.
