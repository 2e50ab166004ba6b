package interisland.base.udp;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Runs another program in this process, so that whoever watches its pid goes on doing so. */
public final class Exec {
  private static final int LAST_STANDARD_STREAM = 2;
  private static final int FIOCLEX = 0x5451;

  private Exec() {}

  /** Sets a variable for the programs that this process runs, or is replaced by. */
  public static void export(String name, String value) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Linux.call(
          "setenv", arena.allocateFrom(name).address(), arena.allocateFrom(value).address(), 1);
    }
  }

  /**
   * Ends every thread at once, as a kill would, and closes all files but the standard streams. The
   * first word is the program's path. It returns only by throwing.
   */
  public static void replaceWith(List<String> command) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L);
      for (int i = 0; i < command.size(); i++) {
        words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      for (String open : requireNonNull(new File("/proc/self/fd").list())) {
        int descriptor = Integer.parseInt(open);
        if (descriptor > LAST_STANDARD_STREAM) {
          // It fails only for a descriptor that has been closed meanwhile.
          var _ = Linux.ioctl(descriptor, FIOCLEX, 0);
        }
      }
      Linux.call("execv", words.getAtIndex(ADDRESS, 0).address(), words.address());
    }
  }
}
