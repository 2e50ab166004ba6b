# Format 8, and the last 0.7

Most mends of 0.8 change what a command does. An old log is never applied under new rules, so they need a format that no release has had, and the package needs a program that still runs format 7.

## The pin

4e555b16f could log a switch, but could not be pinned as it was. 8e60c3e15 adds what was lacking, and changes no replicated rule:

- `replay`, so that a salvage can have it apply its part of a log, and its refusal to salvage a later format.
- The header `Interisland-Keeps-Format`. The commands of 0.7.0 take all three older headers for the last 0.6.
- A gateway that borrows a heap starts the last 0.7 again directly. By way of the newest program the loan would be spent on that one.

That commit must stay in the history, since `bin/release` builds it.

## Choices

| choice | why |
|---|---|
| The newest program hands every format below 8 to the last 0.7, which passes it on. | Were format 6 sent straight to the last 0.6, a salvage would stop at the switch to 7, and lose the rest in silence. It costs older data one more start of Java. |
| Data of 0.4 still goes to the last 0.6. | Only that program has the converter. |
| The late mends of 0.7 (47f2fd86d) were merged after the pin. | They change rules of moves, and 4e555b16f is the release. One added a field to a stored row, and would have thrown on rows of 0.7. That was mended with the moves. |

## Checks

`UpgradeFrom07IT` takes islands of one and three from 4e555b16f to this version under load, with kills. `SeveralSwitchesIT` has a log and folders of formats 5 to 8. `formats-0.7.0.zip` is the stored sample.

The first run of `SeveralSwitchesIT` failed: 0.6.0 was making its start-up cache inside a wait of 90 s, on busy cores. The test command now makes every release's cache first.

No switch has been tried with a borrowed heap, or with a zone that 0.7 saved by its changes.
