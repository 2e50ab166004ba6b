package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Reads the kernel's stamps of arrival without allocating. One thread owns it. */
public final class Clocks {
  private static final int WALL = 0;

  private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);

  /**
   * How many nanoseconds ago the datagram last taken from a socket reached this machine, or 0 if
   * that is unknown. It is by the wall clock, so a step of that clock can make it anything.
   */
  public long sinceLastArrival(UdpSocket socket) {
    if (Linux.ioctl(socket.descriptor, Linux.SIOCGSTAMPNS, timespec.address()) < 0) {
      return 0;
    }
    long arrived = nanos();
    Linux.clockGettime(WALL, timespec.address());
    return nanos() - arrived;
  }

  private long nanos() {
    return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
  }
}
