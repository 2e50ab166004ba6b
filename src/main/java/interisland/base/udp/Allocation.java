package interisland.base.udp;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/** Takes room on a disk without writing to it, for which Java has no call. */
public final class Allocation {
  /** O_WRONLY, O_CREAT and O_CLOEXEC. */
  private static final int OPEN_FLAGS = 01 | 0100 | 02000000;

  private static final int OWNER_ONLY = 0600;

  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int AT_FDCWD = -100;
  private static final int STATX_BLOCKS = 0x400;
  private static final int STATX_BYTES = 256;
  private static final int STX_BLOCKS_AT = 48;
  private static final int BLOCK_BYTES = 512;

  private Allocation() {}

  /** Creates a file if need be, and gives it blocks for at least so many bytes. */
  public static void grow(Path file, long bytes) throws IOException {
    allocate(file, 0, bytes);
  }

  /** The same, but the file keeps its length. */
  public static void growPastEnd(Path file, long bytes) throws IOException {
    allocate(file, FALLOC_FL_KEEP_SIZE, bytes);
  }

  /** The room that a file takes. */
  public static long of(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      long path = arena.allocateFrom(file.toString()).address();
      Linux.call("statx", AT_FDCWD, path, 0, STATX_BLOCKS, status.address());
      return BLOCK_BYTES * status.get(ValueLayout.JAVA_LONG, STX_BLOCKS_AT);
    }
  }

  private static void allocate(Path file, int mode, long bytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          Linux.call("open", arena.allocateFrom(file.toString()).address(), OPEN_FLAGS, OWNER_ONLY);
      try {
        Linux.call("fallocate", descriptor, mode, 0, bytes);
      } finally {
        Linux.call("close", descriptor);
      }
    }
  }
}
