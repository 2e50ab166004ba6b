package interisland.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.stream.Stream;

/**
 * The C library's socket calls on 64-bit Linux. Pointers are passed as numbers, so the caller must
 * keep their memory alive. A failure is a negative result.
 */
@SuppressWarnings("restricted")
final class Linux {
  static final int THIS_THREAD = 0;
  static final int AF_INET = 2;
  static final int AF_INET6 = 10;
  static final int SOCK_DGRAM_CLOEXEC = 2 | 0x80000;
  static final int SOL_SOCKET = 1;
  static final int SO_SNDBUF = 7;
  static final int SO_RCVBUF = 8;
  static final int SO_REUSEPORT = 15;
  static final int SO_ATTACH_REUSEPORT_CBPF = 51;
  static final int IPPROTO_IP = 0;
  static final int IP_PKTINFO = 8;
  static final int IP_MTU_DISCOVER = 10;
  static final int IP_PMTUDISC_PROBE = 3;
  static final int IPPROTO_IPV6 = 41;
  static final int IPV6_V6ONLY = 26;
  static final int IPV6_RECVPKTINFO = 49;
  static final int MSG_TRUNC = 0x20;
  static final int MSG_DONTWAIT = 0x40;
  static final int MSG_WAITFORONE = 0x10000;
  static final int SHUT_RD = 0;
  static final short POLLIN = 1;
  static final long SIOCGSTAMPNS = 0x8907;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
  private static final MethodHandle RECVMMSG =
      link("recvmmsg", returnsInt(JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle SENDMMSG =
      link("sendmmsg", returnsInt(JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT));
  private static final MethodHandle PPOLL =
      link("ppoll", returnsInt(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle IOCTL =
      link("ioctl", returnsInt(JAVA_INT, JAVA_LONG, JAVA_LONG), Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOCK_GETTIME =
      link("clock_gettime", returnsInt(JAVA_INT, JAVA_LONG));

  private Linux() {}

  static int recvmmsg(int socket, long headers, int count, int flags) {
    try {
      return (int) RECVMMSG.invokeExact(socket, headers, count, flags, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  static int sendmmsg(int socket, long headers, int count) {
    try {
      return (int) SENDMMSG.invokeExact(socket, headers, count, MSG_DONTWAIT);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  static int ppoll(long descriptors, long count, long timeout) {
    try {
      return (int) PPOLL.invokeExact(descriptors, count, timeout, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  static int ioctl(int socket, long request, long argument) {
    try {
      return (int) IOCTL.invokeExact(socket, request, argument);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  static int clockGettime(int clock, long time) {
    try {
      return (int) CLOCK_GETTIME.invokeExact(clock, time);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Makes a rare call, whose arguments are ints and longs, and throws if it fails. */
  static int call(String function, Number... arguments) throws IOException {
    MemoryLayout[] types =
        Stream.of(arguments)
            .map(a -> a instanceof Long ? JAVA_LONG : JAVA_INT)
            .toArray(MemoryLayout[]::new);
    MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    int result;
    try {
      result =
          (int)
              link(function, returnsInt(types), ERRNO)
                  .bindTo(state)
                  .invokeWithArguments((Object[]) arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (result < 0) {
      throw new IOException(function + ": " + describe(state.get(JAVA_INT, 0)));
    }
    return result;
  }

  private static String describe(int errno) {
    return switch (errno) {
      case 13 -> "permission denied (a port below 1024 needs CAP_NET_BIND_SERVICE)";
      case 97 -> "this machine lacks that address family";
      case 98 -> "address already in use";
      case 99 -> "not an address of this machine";
      default -> "errno " + errno;
    };
  }

  private static FunctionDescriptor returnsInt(MemoryLayout... arguments) {
    return FunctionDescriptor.of(JAVA_INT, arguments);
  }

  private static MethodHandle link(String name, FunctionDescriptor type, Linker.Option... options) {
    return LINKER.downcallHandle(LINKER.defaultLookup().findOrThrow(name), type, options);
  }
}
