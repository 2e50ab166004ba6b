# A simulated replica held names of both sides of a fork

**Open.** Seed 7200349 of `checks/known/simulated_federations_fail.py`. It has no id. Found by a run of fresh seeds.

**How it shows.** `BRANCHES_ARE_NOT_MIXED` fails: after its origin's disks went back, a replica has a name of the lost history and one of the new. It fails on 662449c4 and on 29a9965d.

It has not been traced, or shown on real programs. It is not known whether a lookup could get both.
