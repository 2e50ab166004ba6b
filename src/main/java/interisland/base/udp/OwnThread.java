package interisland.base.udp;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A thread of this process at one moment, as Linux shows it. That includes the JVM's and RocksDB's.
 *
 * @param name its first 15 characters
 * @param runnable whether it runs or waits for a processor
 */
record OwnThread(
    int id, String name, boolean runnable, int niceness, long userTicks, long systemTicks) {
  private static final String TASKS = "/proc/self/task/";

  /** The fields that are needed lie within this much of the line. */
  private static final int LINE_BYTES = 256;

  // Fields of proc_pid_stat(5), counted from the one after the name.
  private static final int STATE = 0;
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;
  private static final int NICENESS = 16;

  /** In the order of their names. There are none if /proc cannot be read. */
  static List<OwnThread> all() {
    List<OwnThread> all = new ArrayList<>();
    String[] ids = new File(TASKS).list();
    for (int i = 0; ids != null && i < ids.length; i++) {
      read(Integer.parseInt(ids[i])).ifPresent(all::add);
    }
    all.sort(Comparator.comparing(OwnThread::name));
    return all;
  }

  /** Empty if the thread has ended. */
  static Optional<OwnThread> read(int id) {
    try (InputStream stat = new FileInputStream(TASKS + id + "/stat")) {
      String line = new String(stat.readNBytes(LINE_BYTES), StandardCharsets.ISO_8859_1);
      int nameEnd = line.lastIndexOf(')');
      String[] fields = line.substring(nameEnd + 2).split(" ", NICENESS + 2);
      return Optional.of(
          new OwnThread(
              id,
              line.substring(line.indexOf('(') + 1, nameEnd),
              fields[STATE].equals("R"),
              Integer.parseInt(fields[NICENESS]),
              Long.parseLong(fields[USER_TICKS]),
              Long.parseLong(fields[SYSTEM_TICKS])));
    } catch (IOException | IndexOutOfBoundsException ended) {
      return Optional.empty();
    }
  }

  boolean isNamed(String start) {
    return name.startsWith(start);
  }
}
