# `refill` says that a withheld zone is served

Found by the independent check of the fixes for feeds. It has no script.

`refill` of a zone that awaited its tail printed "The zone is served meanwhile", though such a zone is withheld. The sentence was the same for every zone.
It now says that a zone which is served goes on being served. Only the wording changed, and it has no test.
