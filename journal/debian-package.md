# A Debian package

## The problem

An operator had to unpack an archive, make a user and copy a unit. Nothing took backups, so the recovery point was the last time that somebody remembered.

## The options

| option | verdict |
|---|---|
| debhelper, with each library as a Debian package | Debian has neither these versions nor the earlier programs that an upgrade runs. |
| jpackage, with its own Java | One package for each architecture, and Java's security updates would become ours. |
| **`dpkg-deb` over the archive's files, in `/opt/interisland`** | Chosen. The manual's paths hold for both, and the package installs over an unpacked archive. |

The package does not start the service, which has no config yet. A purge keeps keys, data and backups.

The timer keeps one file for each day of the week, so the disk's use is bounded. `backup` tells the island only once it has read its file back, and `interisland_backup_age_seconds` counts from then.

## The trial

`packaging/debian/trial FILE.deb` works in private copies of the machine's folders. It runs the units' commands as their user, but without systemd, so the timer and the units' sandboxes are not tried. It takes eight minutes, so CI does not run it.

| step | result |
|---|---|
| install over a running island of 0.6, of one gateway, and restart | it switched by itself, and kept the update that 0.6 had saved |
| the timer's command | a sound backup |
| the worst day at its full size, from `/opt/interisland`, with the leader killed | current 48 s after first light, at 2 Mbit/s. None of 329,870 lookups was wrong or unanswered, and none of 4,128 tickets was bad. Nothing was built |
| purge | the program went, and the keys, data and backups stayed |

That day ran once, with all of its processes on four shared cores, and at 5,000 lookups a second and not 20,000. Its generator fell behind, so it says nothing of latency. It later [passed at the full rate](scripts-of-0.7.md#the-package).

## Its size

The package was 233 MB, of which 193 MB were two versions of RocksDB, with their libraries for every platform. It is now 103 MB.

| change | saves |
|---|---|
| The last 0.4 is pinned again with the libraries of the later programs, so all four share them | 100 MB |
| RocksDB's libraries for Windows, macOS and 32 bits are deleted from its jar | 30 MB |
| Not done: a package for each processor | about 60 MB more, but there would be five packages, or ten with musl |

The risk of the first is that a gateway goes back to an early release after the newer RocksDB has written its folder. `UpgradeFrom01IT` to `UpgradeFrom04IT` do just that.

Jetty stays at 12.1.16. The parent POM of 12.1.17 was missing from the registry, and no later version was to be had.
