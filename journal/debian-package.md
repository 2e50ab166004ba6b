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

`packaging/debian/trial FILE.deb` installs the package over a gateway of 0.6, in private copies of the machine's folders. It runs the units' commands as their user, but without systemd, so the timer and the units' sandboxes are not tried.

The package is 233 MB. Of that, 193 MB are two versions of RocksDB, with their libraries for every platform.
