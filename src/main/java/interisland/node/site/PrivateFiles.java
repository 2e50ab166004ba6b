package interisland.node.site;

import interisland.base.store.Folders;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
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
      ignoreDefaults(drafts);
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

  /** Undoes what the umask and its parent's default ACL have done to a new folder. */
  @SuppressWarnings("restricted") // Java has no view of a POSIX ACL
  static void ignoreDefaults(Path folder) throws IOException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    Linker linker = Linker.nativeLinker();
    MethodHandle remove =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("removexattr"),
            FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      // For the folder's owner, it fails only where there is no ACL to remove.
      remove.invokeExact(
          arena.allocateFrom(folder.toString()), arena.allocateFrom("system.posix_acl_default"));
    } catch (Throwable e) {
      throw new LinkageError("removexattr", e);
    }
  }
}
