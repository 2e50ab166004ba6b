# A second export undid the first one's TTL

Script: `second_export_undoes_ttl_and_soa`. Part of KL2. Found by the independent check of [the exports' numbers](second_export_undoes_other_edit.md).

**How it showed.** In a zone with updates, an export with another number was taken, and undid edits of a TTL and the SOA.

**Cause.** Only the guard on records used the number. The test of the base ignored it.

**Fix.** That test uses it too.

**Test.** `KeptUpdatesIT.norInAZoneWithUpdatesDoesItUndoAChangeOfATtl`.

**Cost.** In such a zone a second export is refused even if it has the first one's edits.

## What an independent check then tried

An independent check saw the second export refused, also after a kill, in a hidden zone, and as text over HTTP. The first was taken again with CRLF line ends, with its comments at the end, and with `--base`.
A gateway at 0.5.0 took a numbered export in a move. The command of 0.5.0 sends no number, so its dry run still takes the second export.
