package interisland.cluster.folder;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.cluster.log.SideJournal;
import interisland.cluster.log.Stamp;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a data folder new contents, all at once. They are made in scratch, and count from the
 * moment that their folder is renamed. Whoever opens the data folder next moves them into place.
 *
 * <p>The old contents are set aside. Only those that a refill replaced are ever deleted, by the
 * next refill, since the peers had all that was in them.
 */
final class Replacement {
  private static final String NEXT = "next";
  private static final String ASIDE = "set-aside";
  private static final String REFILLED = "refilled";

  private final Disk disk;
  private final Path next;
  private final Path aside;
  private final List<Path> parts;
  private final List<Path> labels;
  private final List<Path> outdated;

  /**
   * Describes one data folder.
   *
   * @param parts the entries that are replaced
   * @param labels those that are replaced too, but never set aside
   * @param outdated those that only describe the old contents
   */
  Replacement(Disk disk, List<Path> parts, List<Path> labels, List<Path> outdated) {
    this.disk = disk;
    this.parts = parts;
    this.labels = labels;
    this.outdated = outdated;
    next = disk.root().resolve(NEXT);
    aside = disk.root().resolve(ASIDE);
  }

  /** Where one of the data folder's parts lies in a draft. */
  static Path within(Path draft, Path part) {
    return draft.resolve(part.getFileName());
  }

  /** Where the part that counts lies, while a replacement may be unfinished. */
  static Path current(Disk disk, Path part) {
    Path coming = within(disk.root().resolve(NEXT), part);
    return Files.exists(coming) ? coming : part;
  }

  /** Has the old contents set aside, unless it is never called. */
  void keepOld(Path draft, boolean refill) {
    Path kept = Folders.create(draft.resolve(ASIDE));
    if (refill) {
      Folders.create(kept.resolve(REFILLED));
    } else {
      Stream.of(SideJournal.folder(disk), SideJournal.twin(disk))
          .filter(Files::exists)
          .forEach(
              journal -> {
                Folders.copy(journal, within(kept, journal));
                Folders.list(within(kept, journal)).forEach(disk::sync);
                disk.sync(within(kept, journal));
              });
    }
    FormatMark.passOn(disk, kept);
    disk.sync(kept);
    if (refill && Files.exists(aside.resolve(REFILLED))) {
      Folders.delete(aside);
    } else if (Files.exists(aside)) {
      int number = 1;
      while (Files.exists(aside.resolveSibling(ASIDE + "-" + number))) {
        number++;
      }
      Folders.move(aside, aside.resolveSibling(ASIDE + "-" + number));
    }
  }

  /** The draft has every part, durably. */
  void commit(Path draft) {
    disk.sync(draft);
    Folders.move(draft, next);
    disk.sync(disk.root());
    finish();
  }

  /** Completes a replacement that was committed, if there is one. Each step can be repeated. */
  void finish() {
    if (!Files.exists(next)) {
      return;
    }
    outdated.forEach(Folders::delete);
    if (Files.exists(within(next, aside))) {
      Folders.move(within(next, aside), aside);
      disk.sync(disk.root());
    }
    for (Path part : Stream.concat(parts.stream(), labels.stream()).toList()) {
      if (Files.exists(within(next, part))) {
        if (!Folders.list(part).isEmpty() && parts.contains(part)) {
          Folders.move(part, within(Folders.create(aside), part));
          disk.sync(aside);
        }
        if (part.equals(Stamp.folder(disk))) {
          Stamp.deleteAllBut(disk, part);
        }
        Folders.delete(part);
        Folders.move(within(next, part), part);
        disk.sync(disk.root());
      }
    }
    Folders.delete(next);
    disk.sync(disk.root());
  }
}
