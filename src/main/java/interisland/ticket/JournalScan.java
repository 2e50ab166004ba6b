package interisland.ticket;

import static java.util.Objects.requireNonNullElse;

import interisland.base.codec.ByteReader;
import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.cluster.log.SideJournal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What {@link JournalFiles} hold, and whether they are damaged. Each record is synced before the
 * next is begun, so a power cut can tear only the newest.
 */
final class JournalScan {
  /** One record, and where it ends. */
  record Entry(int file, int end, long number, long oldestNeeded, List<JournalBatch> batches) {}

  private final Path folder;
  private final boolean countedOn;
  private final List<Entry> entries = new ArrayList<>();
  private @Nullable String damage;

  private JournalScan(Path folder, boolean countedOn) {
    this.folder = folder;
    this.countedOn = countedOn;
  }

  /** Reads the better of the copies. If none is sound, it has the sound records of both. */
  static JournalScan of(Disk disk) {
    // The mark is made after the files, so it is read before them.
    JournalMark mark = JournalMark.read(SideJournal.mark(disk));
    boolean countedOn = mark.exists();
    long marked = mark.newest();
    JournalScan first = new JournalScan(SideJournal.folder(disk), countedOn);
    if (Files.notExists(SideJournal.twin(disk))) {
      first.read(marked);
      return first;
    }
    JournalScan twin = new JournalScan(SideJournal.twin(disk), countedOn);
    UncheckedIOException unread = first.tryToRead(marked);
    UncheckedIOException twinUnread = twin.tryToRead(marked);
    if (!countedOn && first.isSound() != twin.isSound()) {
      // With no mark, a copy that has lost its newest record looks sound.
      first.damage = requireNonNullElse(first.damage, twin.damage);
      first.addRecordsOf(twin);
      return first;
    }
    if (twin.isSound() && (!first.isSound() || twin.reaches(first.entries.getLast().number + 1))) {
      return twin;
    }
    if (!first.isSound()) {
      if (unread != null || twinUnread != null) {
        throw requireNonNullElse(unread, twinUnread);
      }
      first.addRecordsOf(twin);
    }
    return first;
  }

  private @Nullable UncheckedIOException tryToRead(long marked) {
    try {
      read(marked);
      return null;
    } catch (UncheckedIOException e) {
      damage = e.getMessage();
      return e;
    }
  }

  private void read(long marked) {
    read(List.of(contents(JournalFiles.path(folder, 0)), contents(JournalFiles.path(folder, 1))));
    if (isSound() && marked != 0 && !reaches(marked)) {
      damage = "tickets/ is an older copy, or has lost its newest record";
    }
  }

  private void addRecordsOf(JournalScan other) {
    Set<Long> held = entries.stream().map(Entry::number).collect(Collectors.toSet());
    other.entries.stream().filter(each -> !held.contains(each.number)).forEach(entries::add);
    entries.sort(Comparator.comparingLong(Entry::number));
  }

  /** The copy that was read. */
  Path folder() {
    return folder;
  }

  /**
   * Whether the records reach this number. Another journal's numbers began elsewhere, and so lie
   * far ahead or behind.
   */
  private boolean reaches(long number) {
    long ahead = entries.getLast().number - number;
    return ahead >= 0 && ahead < Integer.MAX_VALUE;
  }

  boolean isSound() {
    return damage == null;
  }

  /** The damage, unless the folder has had no journal since it began. */
  Optional<String> loss() {
    return Optional.ofNullable(countedOn ? damage : null);
  }

  /** The sound records, oldest first. */
  List<Entry> entries() {
    return entries;
  }

  List<Entry> needed() {
    return entries.stream().filter(each -> each.number >= entries.getLast().oldestNeeded).toList();
  }

  /** The batches that may not be in the log yet. */
  List<JournalBatch> batches() {
    return needed().stream().flatMap(entry -> entry.batches.stream()).toList();
  }

  private void read(List<ByteBuffer> files) {
    for (int file = 0; file < files.size(); file++) {
      readLap(file, files.get(file));
    }
    entries.sort(Comparator.comparingLong(Entry::number));
    if (entries.isEmpty()) {
      damage = "tickets/ holds no sound record";
    } else {
      Entry last = entries.getLast();
      long found = needed().stream().mapToLong(Entry::number).distinct().count();
      if (found <= last.number - last.oldestNeeded) {
        damage = "tickets/ lacks a record that is still needed";
      }
      for (int file = 0; file < files.size(); file++) {
        findLater(file, files.get(file), last.number);
      }
      entries.sort(Comparator.comparingLong(Entry::number));
    }
    for (int file = 0; file < files.size(); file++) {
      if (files.get(file).limit() < JournalFiles.LAP_BYTES) {
        damage = name(file) + " is missing or cut short";
      }
    }
  }

  /** Leaves the position where the numbers stop following each other. */
  private void readLap(int file, ByteBuffer bytes) {
    Entry entry = entry(file, bytes, 0);
    while (entry != null) {
      entries.add(entry);
      bytes.position(entry.end);
      Entry next = entry(file, bytes, entry.end);
      entry = next != null && next.number == entry.number + 1 ? next : null;
    }
  }

  /**
   * Looks for newer records past the end of a lap, which show damage. Earlier laps have lower
   * numbers, and no host knows a number that it could put in a name.
   */
  private void findLater(int file, ByteBuffer bytes, long newest) {
    for (int at = bytes.position(); fitsHeader(bytes, at); at++) {
      long ahead = bytes.getLong(at + JournalFiles.HEADER_BYTES) - newest;
      Entry later = ahead > 0 && ahead < JournalFiles.MAX_BYTES ? entry(file, bytes, at) : null;
      if (later != null) {
        entries.add(later);
        damage = name(file) + " has sound records after an unsound one";
      }
    }
  }

  private String name(int file) {
    return folder.getFileName() + "/" + JournalFiles.path(folder, file).getFileName();
  }

  private @Nullable Entry entry(int file, ByteBuffer bytes, int at) {
    int from = at + JournalFiles.HEADER_BYTES;
    int length = fitsHeader(bytes, at) ? bytes.getInt(at) : 0;
    if (length <= Long.BYTES
        || length > bytes.limit() - from
        || bytes.getInt(at + Integer.BYTES) != JournalFiles.checksum(bytes.slice(from, length))) {
      return null;
    }
    byte[] body = new byte[length];
    bytes.get(from, body);
    ByteReader in = new ByteReader(body);
    long number = in.u64();
    if (in.u8() != JournalFiles.FORMAT) {
      throw new MalformedException(name(file) + " was written by a later version");
    }
    long oldestNeeded = number - in.varint();
    List<JournalBatch> batches = new ArrayList<>();
    while (in.remaining() > 0) {
      batches.add(JournalBatch.read(in));
    }
    return new Entry(file, from + length, number, oldestNeeded, batches);
  }

  private static boolean fitsHeader(ByteBuffer bytes, int at) {
    return bytes.limit() - at > JournalFiles.HEADER_BYTES + Long.BYTES;
  }

  static ByteBuffer contents(Path path) {
    try {
      return ByteBuffer.wrap(Files.notExists(path) ? new byte[0] : Files.readAllBytes(path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
