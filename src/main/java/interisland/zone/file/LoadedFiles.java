package interisland.zone.file;

import interisland.base.codec.Sha256;
import interisland.dns.Name;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone file and those that it includes. A load writes its version into each, and copies keep the
 * old one, so each shows which loads it has missed.
 */
public final class LoadedFiles {
  /**
   * How a comment begins in each file of a zone that has several. Then come the zone, the version
   * that the last load made, "since", and the base that the files had before their first load.
   * Read-only files can take no comment, so "parts" and their hash follow if there are any.
   */
  static final String MARK = "; interisland: loaded ";

  /** How many words the comment has before "parts". */
  private static final int WORDS = 4;

  /**
   * What to send.
   *
   * @param base the last version that every file has seen
   * @param behind says which file may have missed a load that the others have seen
   */
  public record Seen(Base base, @Nullable String behind) {}

  private final List<BaseComments> files = new ArrayList<>();

  private LoadedFiles() {}

  /** Notes the state of the files. Call it before the zone is read. */
  public static LoadedFiles of(Path file) {
    LoadedFiles found = new LoadedFiles();
    try {
      found.add(file);
    } catch (IOException _) {
      found.files.clear(); // the zone's reader names the fault, with its line
    }
    return found;
  }

  private void add(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return;
    }
    Path real = file.toRealPath();
    if (files.stream().noneMatch(known -> known.file().equals(real))) {
      BaseComments comments = new BaseComments(file);
      files.add(comments);
      for (Path included : comments.includes()) {
        add(included);
      }
    }
  }

  /** Whether the files have a base, and each one that names it may be written. */
  public boolean canMove() throws IOException {
    for (BaseComments file : files) {
      if (file.hasBase() && !file.isWritable()) {
        return false;
      }
    }
    return files.stream().anyMatch(BaseComments::hasBase);
  }

  /** A file without the last load's comment may be any copy, so it counts as the oldest. */
  public Seen seen(Name apex, Base base) throws IOException {
    Base since = since(apex, base);
    if (!since.isSameVersion(base)) {
      List<String> parts = readOnlyParts();
      for (BaseComments file : files) {
        List<String> load = file.lastLoad(apex);
        if (isOf(load, base)) {
          continue;
        }
        if (file.isWritable()) {
          return new Seen(since, file.file() + " lacks the comment of the last load");
        }
        if (!load(apex, base).stream().skip(WORDS).toList().equals(parts)) {
          return new Seen(since, file.file() + " or another read-only part has changed");
        }
      }
    }
    return new Seen(base, null);
  }

  /** The files begin anew once the base has been replaced by that of a fresh export. */
  private Base since(Name apex, Base base) {
    List<String> load = load(apex, base);
    return load.isEmpty() ? base : Base.parse(load.get(WORDS - 1));
  }

  /** The words of the comment on the load that made this base, or none. */
  private List<String> load(Name apex, Base base) {
    return files.stream()
        .filter(BaseComments::hasBase)
        .map(file -> file.lastLoad(apex))
        .filter(load -> isOf(load, base))
        .findFirst()
        .orElse(List.of());
  }

  private static boolean isOf(List<String> load, Base base) {
    return !load.isEmpty() && Base.parse(load.get(1)).isSameVersion(base);
  }

  /** Notes that the files, which named this base, have made the next version. */
  public void moveTo(Name apex, Base base, Base next) throws IOException {
    List<String> words =
        new ArrayList<>(List.of(apex + " " + next + " since " + since(apex, base)));
    words.addAll(readOnlyParts());
    for (BaseComments file : writable()) {
      file.moveTo(apex, next, files.size() == 1 ? null : String.join(" ", words));
    }
  }

  private List<BaseComments> writable() throws IOException {
    List<BaseComments> found = new ArrayList<>();
    for (BaseComments file : files) {
      if (file.isWritable()) {
        found.add(file);
      }
    }
    return found;
  }

  /** The comment's last words. */
  private List<String> readOnlyParts() throws IOException {
    List<BaseComments> parts = new ArrayList<>(files);
    parts.removeAll(writable());
    MessageDigest digest = Sha256.newDigest();
    for (BaseComments part : parts) {
      part.addTo(digest);
    }
    return parts.isEmpty()
        ? List.of()
        : List.of("parts", HexFormat.of().formatHex(digest.digest(), 0, Long.BYTES));
  }
}
