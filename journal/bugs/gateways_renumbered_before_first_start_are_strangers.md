# Gateways that were renumbered before their first start were strangers

An independent check of 0.5.0 found it. Script: `gateways_renumbered_before_first_start_are_strangers`.

**How it showed.** Three gateways were formed, and then given other addresses. All raised `not-a-member`.

**Cause.** Only a start wrote down which member a folder is.

**Fix.** `Founding.assign` writes it, for `form`, `restore` and `salvage` alike.

**Test.** `ReplacementTest.aFoundingNamesItsMemberBeforeAnyStartAndKeepsNoEarlierOne`. It fails without the fix.

**Cost.** None. A folder that 0.5.0 formed, and that never ran, still has no name.

**A lead.** An empty gateway that was refilled under a mistyped address of its own keeps that name. By reading, that is needed: its peers agreed to no refill of the true member. It raises `not-a-member` and loses nothing.

## What an independent check then tried

An independent check ran the script, which passed. It also changed a lone gateway's address between a `salvage`, or a `restore --replace`, and the next start. The gateway answered after `resume`, and never raised `not-a-member`.
