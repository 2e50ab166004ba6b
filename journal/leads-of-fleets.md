# Leads from the check of a fleet's operation

| lead | outcome |
|---|---|
| `party add` under `awaits-joins` takes a forgotten site's number | Shown, and [mended](bugs/site_added_while_joins_are_awaited_ousts_another.md). |
| `plan replace` then ends its link | Shown, and [mended](bugs/plan-ends-forgotten-link.md). |
| A comparison deletes a copy that `adopt` kept | [Mended](bugs/comparison-drops-kept-copy.md). |
| A `site remove` that comes back from a keeper leaves the suffix closed | By reading, so it must. The opening was a second, local order that the restore lost, with any resolver that bore on it. `suffix-closed` names the order to give. |
| `bad-bundles` for a forgotten site whose names already resolve | Not run. The site's bundles do come before its join is back, and the alarm is probably from then. |
| An island behind a hub kept a restored site's old names | Not run again. It had been [dismissed under 0.5.0](bugs/site_dismissed_before_upgrade_stays_behind.md). |
