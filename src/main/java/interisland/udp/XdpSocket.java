package interisland.udp;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * A trial: one queue of a network interface, read and written through AF_XDP. It takes IPv4 without
 * options or VLAN tags, on x86-64, and sends each reply to the station that its query came from.
 */
@SuppressWarnings("restricted")
public final class XdpSocket {
  private static final int AF_XDP = 44;
  private static final int SOCK_RAW = 3;
  private static final int SOL_XDP = 283;
  private static final long SYS_BPF = 321;
  private static final int FRAME_BYTES = 2048;
  private static final int RING = 2048;
  private static final int SEND_FRAMES = 256;
  private static final int HEADERS = 42;

  /** Where the two stations' addresses and our own IP address ride in a sockaddr's padding. */
  private static final int STATIONS = 16;

  private static final int OWN_ADDRESS = 28;

  private record Ring(MemorySegment memory, long producer, long consumer, long entries) {
    int produced() {
      int count = memory.get(JAVA_INT, producer);
      VarHandle.acquireFence();
      return count;
    }

    int consumed() {
      return memory.get(JAVA_INT, consumer);
    }

    void publish(long counter, int count) {
      VarHandle.releaseFence();
      memory.set(JAVA_INT, counter, count);
    }

    long entry(int count, int bytes) {
      return entries + (long) (count & RING - 1) * bytes;
    }
  }

  final int descriptor;
  private final short port;
  private final MemorySegment frames =
      Arena.global().allocate((long) (RING + SEND_FRAMES) * FRAME_BYTES, 4096);
  private final Ring received;
  private final Ring sent;
  private final Ring free;
  private final Ring completed;
  private final byte[] name = new byte[Envelope.NAME_BYTES];
  private final MemorySegment sender = MemorySegment.ofArray(name);

  private XdpSocket(int device, int queue, short port) throws IOException {
    this.port = port;
    descriptor = Linux.call("socket", AF_XDP, SOCK_RAW, 0);
    Linux.call(
        "setsockopt",
        descriptor,
        SOL_XDP,
        4,
        longs(frames.address(), frames.byteSize(), FRAME_BYTES, 0).address(),
        32);
    for (int ring : new int[] {2, 3, 5, 6}) {
      UdpSocket.set(descriptor, SOL_XDP, ring, RING);
    }
    MemorySegment offsets = longs(new long[16]);
    Linux.call("getsockopt", descriptor, SOL_XDP, 1, offsets.address(), longs(128).address());
    received = map(offsets, 0, 16, 0);
    sent = map(offsets, 1, 16, 0x80000000L);
    free = map(offsets, 2, 8, 0x100000000L);
    completed = map(offsets, 3, 8, 0x180000000L);
    for (int frame = 0; frame < RING; frame++) {
      free.memory.set(JAVA_LONG, free.entry(frame, 8), (long) frame * FRAME_BYTES);
    }
    free.publish(free.producer, RING);
    Linux.call("bind", descriptor, longs((long) device << 32 | AF_XDP, queue).address(), 16);
  }

  /** One socket for each queue, or none if there is no such interface. */
  public static List<XdpSocket> open(String interfaceName, int queues, int port)
      throws IOException {
    int device = Linux.call("if_nametoindex", Arena.global().allocateFrom(interfaceName).address());
    List<XdpSocket> sockets = new ArrayList<>();
    if (device == 0) {
      return sockets;
    }
    short wirePort = Short.reverseBytes((short) port);
    int map = bpf(0, 4L << 32 | 17, (long) queues << 32 | 4);
    for (int queue = 0; queue < queues; queue++) {
      XdpSocket socket = new XdpSocket(device, queue, wirePort);
      bpf(2, map, longs(queue).address(), longs(socket.descriptor).address(), 0);
      sockets.add(socket);
    }
    long[] steps = {
      step(0x61, 2, 1, 0, 0), // the frame's start
      step(0x61, 3, 1, 4, 0), // its end
      step(0xbf, 4, 2, 0, 0),
      step(0x07, 4, 0, 0, HEADERS),
      step(0x2d, 4, 3, 14, 0), // too short
      step(0x69, 4, 2, 12, 0),
      step(0x55, 4, 0, 12, 0x0008), // not IPv4
      step(0x71, 4, 2, 14, 0),
      step(0x55, 4, 0, 10, 0x45), // has options
      step(0x71, 4, 2, 23, 0),
      step(0x55, 4, 0, 8, 17), // not UDP
      step(0x69, 4, 2, 36, 0),
      step(0x55, 4, 0, 6, Short.toUnsignedInt(wirePort)),
      step(0x61, 2, 1, 16, 0), // the queue
      step(0x18, 1, 1, 0, map),
      0,
      step(0xb7, 3, 0, 0, 2),
      step(0x85, 0, 0, 0, 51), // bpf_redirect_map
      step(0x95, 0, 0, 0, 0),
      step(0xb7, 0, 0, 0, 2), // XDP_PASS
      step(0x95, 0, 0, 0, 0)
    };
    int program = bpf(5, (long) steps.length << 32 | 6, longs(steps).address(), longs(0).address());
    bpf(28, (long) device << 32 | program, 37);
    return sockets;
  }

  /** Adds whatever has arrived to a batch that is not full. */
  public void receive(Batch batch) {
    int next = received.consumed();
    int freed = free.produced();
    for (int end = received.produced(); next != end && !batch.isFull(); next++) {
      long frame = received.memory.get(JAVA_LONG, received.entry(next, 16));
      int length = received.memory.get(JAVA_INT, received.entry(next, 16) + 8);
      int stated = Short.toUnsignedInt(Short.reverseBytes(frames.get(JAVA_SHORT, frame + 38)));
      name[0] = Linux.AF_INET;
      MemorySegment.copy(frames, JAVA_BYTE, frame + 34, name, Envelope.PORT, 2);
      sender.set(JAVA_INT_UNALIGNED, Envelope.IPV4, frames.get(JAVA_INT_UNALIGNED, frame + 26));
      sender.set(JAVA_INT_UNALIGNED, OWN_ADDRESS, frames.get(JAVA_INT_UNALIGNED, frame + 30));
      MemorySegment.copy(frames, JAVA_BYTE, frame, name, STATIONS, 12);
      batch.addReceived(name, frames, frame + HEADERS, Math.clamp(stated - 8, 0, length - HEADERS));
      free.memory.set(JAVA_LONG, free.entry(freed++, 8), frame & -FRAME_BYTES);
    }
    received.publish(received.consumer, next);
    free.publish(free.producer, freed);
  }

  /** Sends a batch's replies, and empties it. */
  public void sendReplies(Batch batch) {
    int next = sent.produced();
    for (int slot = batch.nextReply(0); slot >= 0; slot = batch.nextReply(slot + 1)) {
      long frame = (long) (RING + (next & SEND_FRAMES - 1)) * FRAME_BYTES;
      int length = batch.copyReply(slot, name, frames, frame + HEADERS);
      MemorySegment.copy(name, STATIONS + 6, frames, JAVA_BYTE, frame, 6);
      MemorySegment.copy(name, STATIONS, frames, JAVA_BYTE, frame + 6, 6);
      frames.set(JAVA_INT, frame + 12, 0x00450008);
      frames.set(JAVA_LONG, frame + 16, 0x1140_0040_0000_0000L | wire(length + 28));
      frames.set(JAVA_SHORT, frame + 24, (short) 0);
      frames.set(JAVA_INT_UNALIGNED, frame + 26, sender.get(JAVA_INT_UNALIGNED, OWN_ADDRESS));
      frames.set(JAVA_INT_UNALIGNED, frame + 30, sender.get(JAVA_INT_UNALIGNED, Envelope.IPV4));
      int sum = 0;
      for (int at = 14; at < 34; at += 2) {
        sum += Short.toUnsignedInt(frames.get(JAVA_SHORT, frame + at));
      }
      sum = (sum & 0xffff) + (sum >> 16);
      frames.set(JAVA_SHORT, frame + 24, (short) ~(sum + (sum >> 16)));
      frames.set(JAVA_SHORT, frame + 34, port);
      MemorySegment.copy(name, Envelope.PORT, frames, JAVA_BYTE, frame + 36, 2);
      frames.set(JAVA_INT_UNALIGNED, frame + 38, wire(length + 8));
      sent.memory.set(JAVA_LONG, sent.entry(next, 16), frame);
      sent.memory.set(JAVA_LONG, sent.entry(next++, 16) + 8, HEADERS + length);
    }
    sent.publish(sent.producer, next);
    // In copy mode each call sends 32 frames.
    for (int calls = 0; sent.consumed() != next && calls < SEND_FRAMES; calls++) {
      Linux.kick(descriptor);
      completed.publish(completed.consumer, completed.produced());
    }
    batch.clear();
  }

  private static int wire(int length) {
    return Short.toUnsignedInt(Short.reverseBytes((short) length));
  }

  private Ring map(MemorySegment offsets, int ring, int entryBytes, long page) throws IOException {
    long entries = offsets.getAtIndex(JAVA_LONG, 4L * ring + 2);
    long bytes = entries + (long) RING * entryBytes;
    Linker linker = Linker.nativeLinker();
    MethodHandle mmap =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("mmap"),
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    try {
      long address = (long) mmap.invokeExact(0L, bytes, 3, 0x8001, descriptor, page);
      return new Ring(
          MemorySegment.ofAddress(address).reinterpret(bytes),
          offsets.getAtIndex(JAVA_LONG, 4L * ring),
          offsets.getAtIndex(JAVA_LONG, 4L * ring + 1),
          entries);
    } catch (Throwable e) {
      throw new IOException(e);
    }
  }

  private static long step(int operation, int to, int from, int offset, int constant) {
    return (long) constant << 32 | (long) offset << 16 | from << 12 | to << 8 | operation;
  }

  private static int bpf(int command, long... attributes) throws IOException {
    return Linux.call("syscall", SYS_BPF, command, longs(attributes).address(), 8L * attributes.length);
  }

  private static MemorySegment longs(long... values) {
    return Arena.global().allocateFrom(JAVA_LONG, values);
  }
}
