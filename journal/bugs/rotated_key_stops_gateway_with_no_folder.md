# A rotated key stopped a gateway with no folder

Script: `rotated_key_stops_gateway_with_no_folder`. Found by the independent check of the operator's tools.

**How it showed.** After a rotation and a new export, `restore` and `node` refused wherever the data folder did not exist.

**Cause.** Reading a config took a missing folder for an island yet to be formed.

**Fix.** Only a founding needs a listed key. `check` fails while the mark of `init` is there, and otherwise warns if there is no data folder.

**Test.** `CommandsTest.onlyAFoundingNeedsAListedKey`.

**Cost.** None.

## What an independent check then tried

An independent check restored with a rotated key and no folder, and a later update reached the neighbour. With no folder, `node` started, `check` warned, and `form` and `form --rebuilt` refused.
