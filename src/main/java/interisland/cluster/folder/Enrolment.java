package interisland.cluster.folder;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.cluster.log.Member;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The member as which a data folder has run, so that it stays that member at a new address. It is
 * the path {@code member/NAME/ADDRESS}, which has no contents to damage.
 */
public final class Enrolment {
  private Enrolment() {}

  static Path folder(Disk disk) {
    return disk.root().resolve("member");
  }

  /** The member of this name as which the folder has run, or else the one in the config. */
  public static Member of(Disk disk, Member configured) {
    return Folders.list(folder(disk).resolve(configured.name())).stream()
        .map(address -> new Member(configured.name(), String.valueOf(address.getFileName())))
        .findFirst()
        .orElse(configured);
  }

  public static void record(Disk disk, Member self) {
    Path name = folder(disk).resolve(self.name());
    if (!Files.exists(name.resolve(self.address()))) {
      Folders.delete(folder(disk));
      Folders.create(name.resolve(self.address()));
      disk.sync(name);
      disk.sync(folder(disk));
      disk.sync(disk.root());
    }
  }
}
