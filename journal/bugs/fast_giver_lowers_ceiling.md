# A giver's fast clock lowered the next origin's ceiling

Found by seeds 850042 and 860422, in which a zone moved while its holder's clock was years ahead. `zone add` at the next origin was then refused as above its ceiling.

A deed gives the ceiling and the time at which it was so. The height came from the ceilings' own time, which no clock moves, and the date from the clock. The taker counted back at ten serials a second, to far below the zone's serial.
An operator could have raised it, but the simulated one does not.

The date now comes from the ceilings' time too. Clamping it at the taker would not do: a restored taker must work out the same line from the same deed.
A giver that supersedes its backups while its clock is ahead can still pass on a late date.
