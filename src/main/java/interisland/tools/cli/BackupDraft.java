package interisland.tools.cli;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Pattern;

/**
 * Puts a new backup in a file's place. Of commands that overlap, the first to finish deletes the
 * others' drafts. So a backup replaces only one that was whole before it began, and a command that
 * hangs holds up no other.
 */
final class BackupDraft {
  /** Fills an empty file that exists, and must not create it. */
  interface Writer<T> {
    T write(Path draft) throws IOException;
  }

  private BackupDraft() {}

  /** Replaces the file, or the one that it links to, and gives the writer's result. */
  static <T> T replace(Path given, Writer<T> writer) throws IOException {
    Path file = Files.isRegularFile(given) ? given.toRealPath() : given.toAbsolutePath();
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
        ? !Files.isRegularFile(file)
        : !Files.isDirectory(file.resolveSibling("."))) {
      throw Refusal.invalid(
          given + " is not a file in a folder that exists, or a link to a file that exists");
    }
    Path folder = requireNonNull(file.getParent());
    String prefix = "." + file.getFileName() + ".";
    // A temporary file is its owner's alone from the start.
    Path draft = Files.createTempFile(folder, prefix, ".part");
    draft.toFile().deleteOnExit();
    try {
      T result = writer.write(draft);
      Pattern drafts = Pattern.compile(Pattern.quote(prefix) + "[0-9]+[.]part");
      for (Path other : Folders.list(folder)) {
        if (!other.equals(draft)
            && drafts.matcher(String.valueOf(other.getFileName())).matches()
            && Files.exists(draft)) {
          Files.deleteIfExists(other);
        }
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(folder);
      return result;
    } catch (NoSuchFileException _) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "another backup to "
              + given
              + " finished first, or the draft was deleted, so this one was not saved; run it again");
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
