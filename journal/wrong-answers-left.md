# Wrong answers and losses that version 0.8 leaves

| bug | why it stays |
|---|---|
| W2, W3: a primary goes back unseen | Only an AXFR tells. [Two attempts to take more of them were undone](bugs/primary-back-between-checks.md), the second for skipping serials. |
| W4: a large set stops BIND | No transfer can make BIND take it, and one without the set would be a wrong zone. It could only be refused when it is added, before any secondary is known, which ends the promised 16 MiB for a name. A replica cannot refuse it at all. [Nothing more was built](bugs/large_set_stops_secondary.md). |
| W5: a ticket's alias has moved | [No fix is possible](bugs/answered_ticket_has_aliases_alone.md): each reply with an address breaks P1 or P2. |
| W11: a ticket is answered again after a restore | No fix is possible. The backup is the same whether or not the ticket was answered after it, and no other island hears of a reader's calls. Not answering would lose the tickets that were still pending. The second answer has the same ID. |
| W13: an unsigned zone's cut is not held | [A fix was tried and works](bugs/unsigned_child_lacks_its_cut.md), but makes idle links dearer, and was not tested enough to keep. |
| W14: a name was overridden before it came | The resolver's reply is the same whether it has the address from the name's servers or from a gateway, since a cache hides which. Believing it would send an override to other islands. [No mend was built](bugs/name_overridden_before_it_came_is_refused.md). |
| W15: only the taker knows a deed | [Two tests failed to show it](moves-left-open.md), so there was nothing to mend. No third was tried. |
| W16: most clocks step forward | [An attempt failed](bugs/most-clocks-step-forward.md), and no rule can tell the cases apart. |
| M7: read and unread answers go alike | [They now go only for room](bugs/answers-go-on-a-roomy-disk.md). |
| M10: a replay after a plain `form` | [A fix was tried and works](bugs/replay-at-an-island-formed-again.md#treating-every-founding-as---new-m10), at a round trip for every new island. |
| M17: a snapshot of memory | [An attempt was undone](inbox-epochs.md#epochs-that-end-with-age-m17). |
