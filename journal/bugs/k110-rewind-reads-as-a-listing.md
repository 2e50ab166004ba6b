# The manual made `rewind` sound like a listing, and left out spare repair

K110 and K112, from the project's own records.

The runbook said that `rewind` "shows" the zones that are held back. The manual uses that word for serving a zone to clients, but an operator reads it as a listing, and the command starts serving older data. The runbook now says "starts serving".

The README gave the backlog's link bytes without spare repair. It now gives that share beside them, from the figure in `docs/design/links.md`. Both are changes of wording, so they have no test and no cost.
