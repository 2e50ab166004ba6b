package interisland.base.udp;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** Takes room on a disk without writing to it, for which Java has no call. */
public final class Allocation {
  /** O_WRONLY, O_CREAT and O_CLOEXEC. */
  private static final int OPEN_FLAGS = 01 | 0100 | 02000000;

  private static final int OWNER_ONLY = 0600;

  private Allocation() {}

  /** Creates a file if need be, and gives it blocks for at least so many bytes. */
  public static void grow(Path file, long bytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          Linux.call("open", arena.allocateFrom(file.toString()).address(), OPEN_FLAGS, OWNER_ONLY);
      try {
        Linux.call("fallocate", descriptor, 0, 0, bytes);
      } finally {
        Linux.call("close", descriptor);
      }
    }
  }
}
