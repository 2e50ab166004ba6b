# A restored old origin shows an older serial of a zone that moved

`restored_old_origin_shows_older_serial`. The independent check of the operator's tools found it.

**State.** Open. The script is in `checks/known/`.

**How it showed.** Earth showed Luna's zone at 160000001, and was restored from before the move. It served its dead copy at 100001301, also after it had heard Luna, until `zone remove`.

**Cause.** A neighbour tells only the serials of zones whose origin is the restored island, and a ceded zone is served whatever its heir's serial.

**Why it is open.** No fix was tried. The copy should be withheld if it was ceded before the epoch began, since a leap would only show dead records under a newer serial. But a withheld own zone now means `formed-again`, whose remedies are wrong here. It needs a state of its own, which a move that is called off ends. Until then, `zone-moved` tells the operator to remove the zone.

**An independent check reports:** "I only read it, as it is open and has no fix to test."
