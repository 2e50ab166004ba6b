# A restored authority broke its hosts' search lists in a blackout

Script: `restored_authority_breaks_search_list_in_blackout`. Found by the independent check of [the fix for a first site](restore_denies_first_site.md), which caused it.

**How it showed.** After `resume --all`, absent names got SERVFAIL, so `host www` stopped at the first entry of its search list. `resume` said "Still waiting: none".

**Cause.** Every restored authority doubted, even if its folder showed that no site had joined.

**Fix.** `Roster`. `restore --replace` and `salvage` note the folders' parties and foreign suffixes, and the gateway ends the doubt if the island knows them all. The folders must be undamaged, agree, go on from the backup, and be in no doubt themselves. One folder of three is not enough, since its gateway may have been down at the join. Where the wait stays, `resume` prints it and its way out.

**Tests.** `UnknownSitesTest.foldersEndTheDoubtOnlyIfTheySurelyShowNoSite` and `ResumeCommandTest`.

**A changed check.** The simulated operator had come to give `--no-wait` after every restore, so P5 went unchecked after a plain `resume`. It now gives it late, and after only some restores. Meanwhile only an absent name may miss.

**What is left.** The wait stays if the folders are lost or of 0.5, after a restore of three gateways machine by machine or a salvage of one of them, and after two restores with no start between. An old copy of a folder that is newer than the backup is taken for the last one.
