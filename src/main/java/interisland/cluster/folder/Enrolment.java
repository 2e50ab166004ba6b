package interisland.cluster.folder;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.cluster.log.Member;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The member for which a data folder was made, so that it stays that member at a new address. It is
 * the path {@code member/NAME/ADDRESS}, which has no contents to damage.
 */
public final class Enrolment {
  private Enrolment() {}

  static Path folder(Disk disk) {
    return disk.root().resolve("member");
  }

  /** The member of this name for which the folder was made, or else the one in the config. */
  public static Member of(Disk disk, Member configured) {
    return Folders.list(Replacement.current(disk, folder(disk)).resolve(configured.name())).stream()
        .map(address -> new Member(configured.name(), String.valueOf(address.getFileName())))
        .findFirst()
        .orElse(configured);
  }

  public static void record(Disk disk, Member self) {
    record(disk, disk.root(), self);
  }

  /** The same in a data folder's draft. */
  static void record(Disk disk, Path root, Member self) {
    Path folder = Replacement.within(root, folder(disk));
    Path name = folder.resolve(self.name());
    if (!Files.exists(name.resolve(self.address()))) {
      Folders.delete(folder);
      Folders.create(name.resolve(self.address()));
      disk.sync(name);
      disk.sync(folder);
      disk.sync(root);
    }
  }
}
