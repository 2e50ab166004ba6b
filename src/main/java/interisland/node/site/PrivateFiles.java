package interisland.node.site;

import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;

/** Writes files that only their owner may read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** A reader sees the whole old text or the whole new one. */
  public static void replace(Path file, String text) throws IOException {
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".draft", "");
    Files.writeString(draft, text);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * As {@link #replace}, for a file that exists or a link to one. It keeps its owner, group, mode
   * and ACL. The text is synced first, since a node must not use a key that a power cut could take
   * from it.
   */
  static void rewrite(Path given, String text) throws IOException {
    Path file = given.toRealPath();
    Path folder = file.resolveSibling(".");
    PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
    // Only a copy carries the ACL. Until it has, a private folder keeps others from opening it.
    Path drafts = Files.createTempDirectory(folder, ".draft");
    Path draft = drafts.resolve("draft");
    try {
      Files.copy(file, draft, StandardCopyOption.COPY_ATTRIBUTES);
      Files.setPosixFilePermissions(draft, Set.of(PosixFilePermission.OWNER_WRITE));
      Files.writeString(draft, text);
      PosixFileAttributeView next = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
      try {
        next.setGroup(old.group());
      } catch (FileSystemException notInGroup) {
        if (old.permissions().contains(PosixFilePermission.GROUP_READ)) {
          throw notInGroup;
        }
      }
      next.setPermissions(old.permissions());
      next.setOwner(old.owner());
      Folders.sync(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(folder);
    } finally {
      Files.deleteIfExists(draft);
      Files.delete(drafts);
    }
  }
}
