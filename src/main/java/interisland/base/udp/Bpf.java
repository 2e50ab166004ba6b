package interisland.base.udp;

import static interisland.base.udp.Linux.pair;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/**
 * The commands of the system call {@code bpf} that AF_XDP needs. Each lists the first words of a
 * little-endian {@code union bpf_attr}, and returns a descriptor that the caller closes.
 */
final class Bpf {
  private static final Map<String, Long> CALL_NUMBERS = Map.of("amd64", 321L, "aarch64", 280L);

  private static final int MAP_CREATE = 0;
  private static final int MAP_UPDATE_ELEM = 2;
  private static final int PROG_LOAD = 5;
  private static final int LINK_CREATE = 28;
  private static final int LINK_UPDATE = 29;

  private static final int MAP_TYPE_XSKMAP = 17;
  private static final int PROG_TYPE_XDP = 6;
  private static final int ATTACH_XDP = 37;

  private Bpf() {}

  /** Makes a map from each queue's number to its socket. */
  static int socketMap(int[] sockets) throws IOException {
    int map =
        call(MAP_CREATE, pair(MAP_TYPE_XSKMAP, Integer.BYTES), pair(Integer.BYTES, sockets.length));
    try (Arena arena = Arena.ofConfined()) {
      for (int queue = 0; queue < sockets.length; queue++) {
        long key = arena.allocateFrom(JAVA_LONG, pair(queue, sockets[queue])).address();
        call(MAP_UPDATE_ELEM, map, key, key + Integer.BYTES);
      }
    } catch (IOException e) {
      Linux.call("close", map);
      throw e;
    }
    return map;
  }

  static int load(long[] instructions) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return call(
          PROG_LOAD,
          pair(PROG_TYPE_XDP, instructions.length),
          arena.allocateFrom(JAVA_LONG, instructions).address(),
          arena.allocateFrom("").address());
    }
  }

  /** The program stays attached until the descriptor is closed, as it is when a process dies. */
  static int attach(int program, int interfaceIndex) throws IOException {
    return call(LINK_CREATE, pair(program, interfaceIndex), ATTACH_XDP);
  }

  /** Gives a link from {@link #attach} another program, with no gap. */
  static void replace(int link, int program) throws IOException {
    call(LINK_UPDATE, pair(link, program));
  }

  private static int call(int command, long... words) throws IOException {
    Long callNumber = CALL_NUMBERS.get(System.getProperty("os.arch"));
    if (callNumber == null) {
      throw new IOException("it needs an x86-64 or ARM64 processor");
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocateFrom(JAVA_LONG, words);
      return Linux.call(
          "syscall", callNumber, command, attributes.address(), attributes.byteSize());
    }
  }
}
