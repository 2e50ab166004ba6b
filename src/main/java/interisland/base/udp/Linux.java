package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The C library's socket calls on 64-bit Linux. Pointers are passed as numbers, so the caller must
 * keep their memory alive. A failure is a negative result.
 */
@SuppressWarnings("restricted")
final class Linux {
  static final int THIS_THREAD = 0;
  static final int AF_INET = 2;
  static final int AF_INET6 = 10;
  static final int AF_XDP = 44;
  static final int SOCK_DGRAM_CLOEXEC = 2 | 0x80000;
  static final int SOCK_RAW_CLOEXEC = 3 | 0x80000;
  static final int SOL_SOCKET = 1;
  static final int SO_SNDBUF = 7;
  static final int SO_RCVBUF = 8;
  static final int SO_REUSEPORT = 15;
  static final int SO_ATTACH_REUSEPORT_CBPF = 51;
  static final int IPPROTO_IP = 0;
  static final int IP_PKTINFO = 8;
  static final int IP_MTU_DISCOVER = 10;
  static final int IP_PMTUDISC_PROBE = 3;
  static final int IP_PMTUDISC_OMIT = 5;
  static final int IPPROTO_IPV6 = 41;
  static final int IPV6_V6ONLY = 26;
  static final int IPV6_RECVPKTINFO = 49;
  static final int IPV6_PKTINFO = 50;
  static final int MSG_DONTWAIT = 0x40;
  static final int MSG_WAITFORONE = 0x10000;
  static final int SHUT_RD = 0;
  static final short POLLIN = 1;
  static final long SIOCGSTAMPNS = 0x8907;

  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED_POPULATE = 0x8001;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final int MOST_ARGUMENTS = 5;

  /**
   * The JVM generates code for each shape of call, so these all share one. Arguments travel in
   * registers, of which a function reads only as much as it needs.
   */
  private static final FunctionDescriptor SHAPE =
      FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

  private static final MethodHandle PLAIN = LINKER.downcallHandle(SHAPE);
  private static final MethodHandle WITH_ERRNO =
      LINKER.downcallHandle(SHAPE, Linker.Option.captureCallState("errno"));
  private static final MemorySegment RECVMMSG = find("recvmmsg");
  private static final MemorySegment SENDMMSG = find("sendmmsg");
  private static final MemorySegment SEND = find("send");
  private static final MemorySegment PPOLL = find("ppoll");
  private static final MemorySegment IOCTL = find("ioctl");
  private static final MemorySegment CLOCK_GETTIME = find("clock_gettime");

  private Linux() {}

  static int recvmmsg(int socket, long headers, int count, int flags) {
    return invoke(RECVMMSG, socket, headers, count, flags);
  }

  static int sendmmsg(int socket, long headers, int count) {
    return invoke(SENDMMSG, socket, headers, count, MSG_DONTWAIT);
  }

  /** Has an AF_XDP socket send from its ring. */
  static int sendQueued(int socket) {
    return invoke(SEND, socket, 0, 0, MSG_DONTWAIT);
  }

  static int ppoll(long descriptors, long count, long timeout) {
    return invoke(PPOLL, descriptors, count, timeout, 0);
  }

  static int ioctl(int socket, long request, long argument) {
    return invoke(IOCTL, socket, request, argument, 0);
  }

  static int clockGettime(int clock, long time) {
    return invoke(CLOCK_GETTIME, clock, time, 0, 0);
  }

  /** Two neighbouring 32-bit fields of a struct, as one word. */
  static long pair(int first, int second) {
    return (long) second << Integer.SIZE | Integer.toUnsignedLong(first);
  }

  private static int invoke(MemorySegment function, long a, long b, long c, long d) {
    try {
      return (int) PLAIN.invokeExact(function, a, b, c, d, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Makes a rare call, and throws if it fails. */
  static int call(String function, long... arguments) throws IOException {
    long[] a = new long[MOST_ARGUMENTS];
    System.arraycopy(arguments, 0, a, 0, arguments.length);
    MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    int result;
    try {
      result = (int) WITH_ERRNO.invokeExact(find(function), state, a[0], a[1], a[2], a[3], a[4]);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (result < 0) {
      throw new IOException(function + ": " + describe(state.get(JAVA_INT, 0)));
    }
    return result;
  }

  /** Maps part of what a descriptor offers, until {@code munmap}. */
  static MemorySegment mapShared(int descriptor, long offset, long bytes) throws IOException {
    MethodHandle mmap =
        LINKER.downcallHandle(
            find("mmap"),
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    long address;
    try {
      address =
          (long)
              mmap.invokeExact(0L, bytes, PROT_READ_WRITE, MAP_SHARED_POPULATE, descriptor, offset);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (address == -1) {
      throw new IOException("mmap failed");
    }
    return MemorySegment.ofAddress(address).reinterpret(bytes);
  }

  private static String describe(int errno) {
    return switch (errno) {
      case 1 -> "not permitted";
      case 13 -> "permission denied (a port below 1024 needs CAP_NET_BIND_SERVICE)";
      case 16 -> "already in use";
      case 97 -> "this machine lacks that address family";
      case 98 -> "address already in use";
      case 99 -> "not an address of this machine";
      case 105 -> "no buffer space, or too little memory may be locked";
      default -> "errno " + errno;
    };
  }

  private static MemorySegment find(String function) {
    return LINKER.defaultLookup().findOrThrow(function);
  }
}
