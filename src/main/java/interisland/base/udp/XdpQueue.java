package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import interisland.base.udp.XdpRing.Kind;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The AF_XDP socket of one of an interface's queues. Any thread may call, with a batch of its own.
 *
 * <p>The kernel copies each frame. Without copying, a card would draw the buffers for all of the
 * queue's traffic from this process, so a pause here would cut the whole host off.
 */
final class XdpQueue {
  private static final int XDP_UMEM_REG = 4;
  private static final int XDP_COPY = 2;
  private static final int XDP_USE_NEED_WAKEUP = 8;
  private static final int UNALIGNED_CHUNKS = 1;

  /**
   * The least that the kernel accepts. The filter takes only small frames, so ours lie closer, and
   * their chunks overlap.
   */
  private static final int CHUNK_BYTES = 2048;

  /** A received address has its chunk below this bit, and the frame's offset in that above. */
  private static final int OFFSET_SHIFT = 48;

  private static final long CHUNK_MASK = (1L << OFFSET_SHIFT) - 1;

  private static final int REPLY_FRAMES = 1024;

  /** An odd number of cache lines, as is the stride of queries. */
  private static final int REPLY_STRIDE = 1344;

  /** A short queue has one in so many of the frames. With a few queues, that is a short socket. */
  private static final int SHORTENING = 12;

  final int descriptor;
  private final long station;
  private final int port;
  private final int maxReplyBytes;

  /** The frames of replies, and then those of queries. */
  private final ByteBuffer memory;

  /** This ring's lock also guards {@link #toFill} and the withheld frames. */
  private final XdpRing received;

  private final XdpRing toFill;

  /** Frames for queries that the kernel has not been given. */
  private final long[] withheldFrames;

  private int withheld;
  private volatile int toWithhold;

  /** This ring's lock also guards {@link #sent}, the IDs and the free frames. */
  private final XdpRing toSend;

  private final XdpRing sent;
  private final long[] freeFrames = new long[REPLY_FRAMES];
  private final PacketIds ids = new PacketIds();
  private int free;

  /** Takes over a new AF_XDP socket, in which this many queries may wait. */
  XdpQueue(int descriptor, int queryFrames, long station, int port, int mtu) throws IOException {
    this.descriptor = descriptor;
    this.station = station;
    this.port = port;
    maxReplyBytes =
        mtu >= Frames.MAX_REPLY_PACKET_BYTES
            ? Frames.MAX_REPLY_BYTES
            : SharedPort.MAX_UNFRAGMENTED_BYTES;
    int firstQuery = REPLY_FRAMES * REPLY_STRIDE;
    int bytes = firstQuery + queryFrames * Frames.MAX_QUERY_FRAME_BYTES + CHUNK_BYTES;
    int page = Linux.call("getpagesize");
    memory = Buffers.allocate(Math.ceilDiv(bytes, page) * page, page).order(ByteOrder.BIG_ENDIAN);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment area =
          arena.allocateFrom(
              JAVA_LONG, Buffers.address(memory), memory.capacity(), CHUNK_BYTES, UNALIGNED_CHUNKS);
      Linux.call(
          "setsockopt", descriptor, XdpRing.SOL_XDP, XDP_UMEM_REG, area.address(), area.byteSize());
    }
    UdpSocket.set(descriptor, Linux.SOL_SOCKET, Linux.SO_SNDBUF, UdpSocket.BUFFER_BYTES);
    received = new XdpRing(descriptor, Kind.RECEIVED, queryFrames);
    // The kernel is late to say what it has taken, so this ring has room to spare.
    toFill = new XdpRing(descriptor, Kind.TO_FILL, 2 * queryFrames);
    toSend = new XdpRing(descriptor, Kind.TO_SEND, REPLY_FRAMES);
    sent = new XdpRing(descriptor, Kind.SENT, REPLY_FRAMES);
    withheldFrames = new long[queryFrames];
    for (; withheld < queryFrames; withheld++) {
      withheldFrames[withheld] = firstQuery + (long) withheld * Frames.MAX_QUERY_FRAME_BYTES;
    }
    refill();
    for (; free < REPLY_FRAMES; free++) {
      freeFrames[free] = (long) free * REPLY_STRIDE;
    }
  }

  /** With the flag for wake-ups, polling the socket also sends what a busy card had left. */
  void bind(int interfaceIndex, int queue) throws IOException {
    int familyAndFlags = (XDP_COPY | XDP_USE_NEED_WAKEUP) << Short.SIZE | Linux.AF_XDP;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name =
          arena.allocateFrom(JAVA_LONG, Linux.pair(familyAndFlags, interfaceIndex), queue);
      Linux.call("bind", descriptor, name.address(), name.byteSize());
    }
  }

  /** How many frames wait, or did a moment ago. */
  int waiting() {
    return received.produced() - received.consumed();
  }

  /**
   * Adds what has arrived to a batch, as far as it has room.
   *
   * @return how many nanoseconds ago the last of that arrived, or the largest long if nothing had
   */
  long receive(DatagramBatch batch) {
    synchronized (received) {
      int first = received.consumed();
      int count = Math.min(received.produced() - first, batch.room());
      if (count == 0) {
        return Long.MAX_VALUE;
      }
      for (int i = 0; i < count; i++) {
        Frames.read(memory, frame(first + i), received.length(first + i), batch);
      }
      long age = age(first + count - 1, System.nanoTime());
      release(first, count);
      return age;
    }
  }

  /** Drops the frames that are older than this, unread, and returns how many they were. */
  int dropOlderThan(long nanos, long now) {
    synchronized (received) {
      int first = received.consumed();
      int old = 0;
      for (int most = received.produced() - first; old < most; ) {
        int middle = (old + most) >>> 1;
        if (age(first + middle, now) > nanos) {
          old = middle + 1;
        } else {
          most = middle;
        }
      }
      release(first, old);
      return old;
    }
  }

  private int frame(int place) {
    long address = received.address(place);
    return (int) ((address & CHUNK_MASK) + (address >>> OFFSET_SHIFT));
  }

  private long age(int place, long now) {
    int age =
        (int) (now >> XdpFilter.STAMP_SHIFT) - Integer.reverseBytes(memory.getInt(frame(place)));
    return (long) Math.max(0, age) << XdpFilter.STAMP_SHIFT;
  }

  private void release(int first, int count) {
    for (int i = 0; i < count; i++) {
      withheldFrames[withheld++] = received.address(first + i) & CHUNK_MASK;
    }
    received.consumeUpTo(first + count);
    refill();
  }

  /** The kernel drops a query for which it has no frame. It takes effect as queries are taken. */
  void keepShort(boolean wanted) {
    toWithhold = wanted ? withheldFrames.length - withheldFrames.length / SHORTENING : 0;
  }

  private void refill() {
    int filled = toFill.produced();
    for (int kept = toWithhold; withheld > kept; filled++) {
      toFill.setAddress(filled, withheldFrames[--withheld]);
    }
    toFill.produceUpTo(filled);
  }

  /**
   * Sends the replies to queries that came as frames, and takes them out of the batch. It leaves
   * those that this host might have to cut into fragments, and those for which it has no frame
   * free.
   */
  void sendReplies(DatagramBatch batch) {
    synchronized (toSend) {
      reclaim();
      int next = toSend.produced();
      for (int slot = batch.nextReply(0); slot >= 0 && free > 0; slot = batch.nextReply(slot + 1)) {
        if (batch.station(slot) != DatagramBatch.NO_STATION
            && batch.replyLength(slot) <= maxReplyBytes) {
          int frame = (int) freeFrames[--free];
          toSend.setAddress(next, frame);
          toSend.setLength(next++, Frames.write(batch, slot, station, port, ids, memory, frame));
          batch.forgetReply(slot);
        }
      }
      toSend.produceUpTo(next);
      // Each call sends only a few frames, and none if the card is busy or down.
      for (int done = toSend.consumed(), before = next; done != next && done != before; ) {
        Linux.sendQueued(descriptor);
        before = done;
        done = toSend.consumed();
      }
    }
  }

  private void reclaim() {
    int end = sent.produced();
    for (int count = sent.consumed(); count != end; count++) {
      freeFrames[free++] = sent.address(count);
    }
    sent.consumeUpTo(end);
  }

  /** No thread may use the queue afterwards. The socket lives on while a ring is mapped. */
  void unmap() throws IOException {
    for (XdpRing ring : List.of(received, toFill, toSend, sent)) {
      ring.unmap();
    }
  }
}
