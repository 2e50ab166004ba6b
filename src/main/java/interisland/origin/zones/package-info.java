/// An operator's changes to the zones that an island is the origin of.
///
/// # Loading a file
///
/// A zone that is removed and added again goes on from its last serial, unless the file's is newer
/// or `--keep-serial` is given. A large jump of a serial may need room. A load deletes whatever the
/// file lacks, and `--dry-run` shows the difference. It takes the file's serial if that is newer,
/// and otherwise raises the zone's by one if anything differs.
///
/// A zone that has only ever been added and loaded takes any file whose serial is not older, unless
/// it is an export that would undo a later load. Once it has had an update, a file must show that
/// it has seen the last one. A restore, a rebuilding, the upgrade to 0.5 and a time of following a
/// primary count as updates too. An export's first comment is its *base*, and names the last change
/// that the file has seen. Keep it, anywhere in the file. Keep the line `; interisland: copy
/// 5d1e07ab` too, which tells two exports of one version apart.
///
/// `zone load` and `zone add` write the new base into the comment. So you can edit and load the
/// same file again and again, until an update comes or another file is loaded. A copy keeps the old
/// base, and cannot undo what it has missed. If the file uses `$INCLUDE`, each writable part gets a
/// comment `; interisland: loaded ...`. Keep it. A part without it counts as a copy from before the
/// first load, so start from a fresh export's base when you include a new one.
///
/// - An update or another file's load came after the export: The load is refused. A zone without
///   updates still takes it, if its serial is newer, it undoes no later addition, deletion or
///   change of a TTL, and it leaves the SOA's other fields alone. Export again, and repeat your
///   edit. `history ZONE --after 41` shows what you would have lost.
/// - A signer or another tool dropped the comment: Give it yourself: `zone load farm.signed --base
///   41-9f3a1c22d4e5b6a7`. Append the copy's number, as in `41-9f3a1c22d4e5b6a7-5d1e07ab`, if
///   others load the zone too.
/// - You mean to undo updates, or to load an older serial: Give `--force`. It holds for that load
///   alone.
/// - The zone is kept in files, and needs no updates: Run `zone set farm.earth. --no-updates` once.
///   It then refuses updates. The first file without a base must keep the earlier updates, or be
///   forced; if the history cannot tell which those were, it must delete nothing. After that no
///   file needs a base, even after a restore.
///
/// A load is also refused if updates overtake its comparison three times.
///
/// # Files that keep their base
///
/// The commands leave the comment alone if the file or its folder is read-only, if the file is
/// mounted by itself into a container, or if you give `--base`. They print the new base instead.
/// With its old one, such a file counts as a copy: it may not add or delete a record that has
/// changed since, and is refused if the history does not reach that far. Signatures, NSEC and NSEC3
/// chains, CDS and CDNSKEY are exempt in a signer's file. Over HTTP, send the `base` of each reply
/// with the next load of that file.
///
/// The comment `loaded` keeps a hash of the read-only parts. If one has changed, the files count as
/// a copy from before their first load.
@NullMarked
package interisland.origin.zones;

import org.jspecify.annotations.NullMarked;
