package interisland.udp;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Times that the kernel keeps, in nanoseconds, read without allocating. One thread owns it. */
public final class Clocks {
  private static final int WALL = 0;
  private static final int PROCESS_CPU = 2;
  private static final int THREAD_CPU = 3;

  private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);

  public long processCpu() {
    return read(PROCESS_CPU);
  }

  public long threadCpu() {
    return read(THREAD_CPU);
  }

  /**
   * How long ago the datagram last taken from a socket reached this machine, or 0 if that is
   * unknown. It is by the wall clock, so a step of that clock can make it anything.
   */
  public long sinceLastArrival(UdpSocket socket) {
    if (Linux.ioctl(socket.descriptor, Linux.SIOCGSTAMPNS, timespec.address()) < 0) {
      return 0;
    }
    long arrived = nanos();
    return read(WALL) - arrived;
  }

  private long read(int clock) {
    Linux.clockGettime(clock, timespec.address());
    return nanos();
  }

  private long nanos() {
    return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
  }
}
