package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Objects;

/**
 * Datagrams received by one system call or a few. Each reply is written over its request, whose
 * header already holds both addresses, and all go back in one call. One thread owns it.
 */
public final class DatagramBatch {
  // struct mmsghdr
  private static final long HEADER_BYTES = 64;
  private static final long NAME = 0;
  private static final long NAME_LENGTH = 8;
  private static final long VECTORS = 16;
  private static final long VECTOR_COUNT = 24;
  private static final long CONTROL = 32;
  private static final long CONTROL_LENGTH = 40;
  private static final long RECEIVED = 56;

  // A slot: a struct iovec, an envelope, then the datagram.
  private static final long VECTOR_LENGTH = 8;
  private static final long ENVELOPE = 16;
  private static final long CONTROL_MESSAGE = ENVELOPE + ReturnAddress.NAME_BYTES;
  private static final long DATA = CONTROL_MESSAGE + ReturnAddress.CONTROL_BYTES;

  // struct cmsghdr, holding an in_pktinfo or an in6_pktinfo
  private static final long LEVEL = 8;
  private static final long IPV4_INTERFACE = 16;
  private static final long IPV4_OWN = 20;
  private static final long IPV4_CONTROL_BYTES = 28;
  private static final long IPV6_OWN = 16;
  private static final long IPV6_INTERFACE = 32;
  private static final long IPV6_CONTROL_BYTES = 36;
  private static final int IPV6_BYTES = 16;

  /** The station of a datagram that came through a socket. */
  static final long NO_STATION = 0;

  private static final int CACHE_LINE = 64;
  private static final int FIRST_SLOTS = 8;
  private static final int GROWTH = 8;
  private static final ValueLayout.OfChar NETWORK_PORT = JAVA_CHAR.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfInt NETWORK_INT = JAVA_INT.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong NETWORK_LONG = JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  private final MemorySegment headers;

  /** The headers of the slots that hold a reply, with no gaps between them. */
  private final MemorySegment outgoing;

  private final long stride;
  private final int capacity;
  private final int maxBytes;
  private int size;
  private int longestReply;

  /** Starts with a few slots, and grows when they are filled, so that a quiet node stays small. */
  private MemorySegment slots = MemorySegment.NULL;

  private int built;

  /** The slots that hold a reply. */
  private final BitSet replies = new BitSet();

  /** The Ethernet address that each slot's frame came from. */
  private final long[] stations;

  public DatagramBatch(int capacity, int maxBytes) {
    this.capacity = capacity;
    this.maxBytes = maxBytes;
    this.stations = new long[capacity];
    // An odd number of cache lines, so that the slots do not crowd into a few cache sets.
    this.stride = (Math.ceilDiv(DATA + maxBytes, CACHE_LINE) | 1) * CACHE_LINE;
    headers = Arena.ofAuto().allocate(capacity * HEADER_BYTES, CACHE_LINE);
    outgoing = Arena.ofAuto().allocate(capacity * HEADER_BYTES, CACHE_LINE);
    grow();
  }

  private void grow() {
    int had = built;
    built = Math.min(capacity, Math.max(FIRST_SLOTS, had * GROWTH));
    slots = Arena.ofAuto().allocate(built * stride, CACHE_LINE).copyFrom(slots);
    for (int slot = 0; slot < built; slot++) {
      long address = slots.address() + slot * stride;
      headers.set(JAVA_LONG, slot * HEADER_BYTES + NAME, address + ENVELOPE);
      headers.set(JAVA_LONG, slot * HEADER_BYTES + VECTORS, address);
      headers.set(JAVA_LONG, slot * HEADER_BYTES + VECTOR_COUNT, 1);
      headers.set(JAVA_LONG, slot * HEADER_BYTES + CONTROL, address + CONTROL_MESSAGE);
      slots.set(JAVA_LONG, slot * stride, address + DATA);
    }
    empty(had, built);
  }

  public int size() {
    return size;
  }

  public boolean isFull() {
    return size == capacity;
  }

  /** Copies a datagram to the start of an array, and returns its length. */
  public int read(int slot, byte[] into) {
    int length = length(slot);
    MemorySegment.copy(slots, JAVA_BYTE, slot * stride + DATA, into, 0, length);
    return length;
  }

  public byte[] copy(int slot) {
    byte[] bytes = new byte[length(slot)];
    read(slot, bytes);
    return bytes;
  }

  /** The first half of the sender's address as IPv6, to which IPv4 is mapped. */
  public long senderHigh(int slot) {
    return isIpv4(slot)
        ? 0
        : slots.get(NETWORK_LONG, slot * stride + ENVELOPE + ReturnAddress.IPV6);
  }

  public long senderLow(int slot) {
    long name = slot * stride + ENVELOPE;
    return isIpv4(slot)
        ? 0xffffL << Integer.SIZE
            | Integer.toUnsignedLong(slots.get(NETWORK_INT, name + ReturnAddress.IPV4))
        : slots.get(NETWORK_LONG, name + ReturnAddress.IPV6 + Long.BYTES);
  }

  public ReturnAddress envelope(int slot) {
    long length = ReturnAddress.NAME_BYTES + prepareControl(slot);
    return new ReturnAddress(slots.asSlice(slot * stride + ENVELOPE, length).toArray(JAVA_BYTE));
  }

  /** Replaces a datagram with its reply. */
  public void reply(int slot, byte[] bytes, int length) {
    Objects.checkFromIndexSize(0, length, maxBytes);
    MemorySegment.copy(bytes, 0, slots, JAVA_BYTE, slot * stride + DATA, length);
    slots.set(JAVA_LONG, slot * stride + VECTOR_LENGTH, length);
    prepareControl(slot);
    replies.set(slot);
    longestReply = Math.max(longestReply, length);
  }

  /** Empties the batch, sending nothing. */
  public void clear() {
    empty(0, size);
    size = 0;
    longestReply = 0;
    replies.clear();
  }

  private void empty(int from, int to) {
    for (int slot = from; slot < to; slot++) {
      headers.set(JAVA_INT, slot * HEADER_BYTES + NAME_LENGTH, ReturnAddress.NAME_BYTES);
      headers.set(JAVA_LONG, slot * HEADER_BYTES + CONTROL_LENGTH, ReturnAddress.CONTROL_BYTES);
      slots.set(JAVA_LONG, slot * stride + VECTOR_LENGTH, maxBytes);
      stations[slot] = NO_STATION;
    }
  }

  int longestReply() {
    return longestReply;
  }

  int maxBytes() {
    return maxBytes;
  }

  void receive(int socket, int flags) {
    fill(socket, flags);
    while (size == built && built < capacity) {
      grow();
      fill(socket, Linux.MSG_DONTWAIT);
    }
  }

  private void fill(int socket, int flags) {
    size +=
        Math.max(
            0,
            Linux.recvmmsg(socket, headers.address() + size * HEADER_BYTES, built - size, flags));
  }

  /** Sends the replies, as a rule with one call. A reply that fails is lost, as on a wire. */
  void send(int socket) {
    int count = 0;
    for (int first = replies.nextSetBit(0); first >= 0; ) {
      int end = replies.nextClearBit(first);
      MemorySegment.copy(
          headers,
          first * HEADER_BYTES,
          outgoing,
          count * HEADER_BYTES,
          (end - first) * HEADER_BYTES);
      count += end - first;
      first = replies.nextSetBit(end);
    }
    for (int sent = 0; sent < count; ) {
      sent +=
          Math.max(
              1, Linux.sendmmsg(socket, outgoing.address() + sent * HEADER_BYTES, count - sent));
    }
    clear();
  }

  /** Adds a datagram to send. The batch must not be full. */
  void add(ReturnAddress envelope, byte[] bytes) {
    if (size == built) {
      grow();
    }
    int slot = size++;
    int length = envelope.bytes.length;
    MemorySegment.copy(envelope.bytes, 0, slots, JAVA_BYTE, slot * stride + ENVELOPE, length);
    headers.set(
        JAVA_LONG, slot * HEADER_BYTES + CONTROL_LENGTH, length - (long) ReturnAddress.NAME_BYTES);
    reply(slot, bytes, bytes.length);
  }

  int room() {
    return capacity - size;
  }

  /** Adds a datagram that came in a frame, and returns its slot. The batch must not be full. */
  int addFrom(long station, MemorySegment from, long start, int length) {
    Objects.checkFromIndexSize(0, length, maxBytes);
    if (size == built) {
      grow();
    }
    stations[size] = station;
    headers.set(JAVA_INT, size * HEADER_BYTES + RECEIVED, length);
    MemorySegment.copy(from, start, slots, size * stride + DATA, length);
    return size++;
  }

  /**
   * Gives a frame's slot the envelope that a socket would have, so that either can send the reply.
   *
   * @param start where an IP header has its source, and then its destination
   */
  void setAddresses(int slot, boolean ipv4, char port, MemorySegment from, long start) {
    long name = slot * stride + ENVELOPE;
    long control = slot * stride + CONTROL_MESSAGE;
    long controlBytes = ipv4 ? IPV4_CONTROL_BYTES : IPV6_CONTROL_BYTES;
    slots.set(JAVA_SHORT, name, (short) (ipv4 ? Linux.AF_INET : Linux.AF_INET6));
    slots.set(NETWORK_PORT, name + ReturnAddress.PORT, port);
    headers.set(JAVA_LONG, slot * HEADER_BYTES + CONTROL_LENGTH, controlBytes);
    slots.set(JAVA_LONG, control, controlBytes);
    if (ipv4) {
      slots.set(JAVA_LONG, control + LEVEL, Linux.pair(Linux.IPPROTO_IP, Linux.IP_PKTINFO));
      slots.set(JAVA_INT, name + ReturnAddress.IPV4, from.get(JAVA_INT_UNALIGNED, start));
      slots.set(JAVA_INT, control + IPV4_OWN, from.get(JAVA_INT_UNALIGNED, start + Integer.BYTES));
    } else {
      slots.set(JAVA_LONG, control + LEVEL, Linux.pair(Linux.IPPROTO_IPV6, Linux.IPV6_PKTINFO));
      slots.set(JAVA_INT, name + ReturnAddress.FLOW, 0);
      slots.set(JAVA_INT, name + ReturnAddress.SCOPE, 0);
      MemorySegment.copy(from, start, slots, name + ReturnAddress.IPV6, IPV6_BYTES);
      MemorySegment.copy(from, start + IPV6_BYTES, slots, control + IPV6_OWN, IPV6_BYTES);
    }
  }

  /** Writes what {@link #setAddresses} read, the other way round. */
  void copyReplyAddresses(int slot, MemorySegment to, long start) {
    long name = slot * stride + ENVELOPE;
    long control = slot * stride + CONTROL_MESSAGE;
    if (isIpv4(slot)) {
      int own = slots.get(JAVA_INT, control + IPV4_OWN);
      to.set(
          ValueLayout.JAVA_LONG_UNALIGNED,
          start,
          Linux.pair(own, slots.get(JAVA_INT, name + ReturnAddress.IPV4)));
    } else {
      MemorySegment.copy(slots, control + IPV6_OWN, to, start, IPV6_BYTES);
      MemorySegment.copy(slots, name + ReturnAddress.IPV6, to, start + IPV6_BYTES, IPV6_BYTES);
    }
  }

  long station(int slot) {
    return stations[slot];
  }

  public char senderPort(int slot) {
    return slots.get(NETWORK_PORT, slot * stride + ENVELOPE + ReturnAddress.PORT);
  }

  /** The first slot from this one on that holds a reply, or -1. */
  int nextReply(int from) {
    return replies.nextSetBit(from);
  }

  int replyLength(int slot) {
    return (int) slots.get(JAVA_LONG, slot * stride + VECTOR_LENGTH);
  }

  void copyReply(int slot, MemorySegment to, long start) {
    MemorySegment.copy(slots, slot * stride + DATA, to, start, replyLength(slot));
  }

  void forgetReply(int slot) {
    replies.clear(slot);
  }

  /** Keeps the address that was asked as the source, but leaves the interface to the routes. */
  private long prepareControl(int slot) {
    long length = headers.get(JAVA_LONG, slot * HEADER_BYTES + CONTROL_LENGTH);
    if (length > 0) {
      long message = slot * stride + CONTROL_MESSAGE;
      boolean ipv4 = slots.get(JAVA_INT, message + LEVEL) == Linux.IPPROTO_IP;
      slots.set(JAVA_INT, message + (ipv4 ? IPV4_INTERFACE : IPV6_INTERFACE), 0);
    }
    return length;
  }

  private int length(int slot) {
    return headers.get(JAVA_INT, slot * HEADER_BYTES + RECEIVED);
  }

  boolean isIpv4(int slot) {
    return slots.get(JAVA_SHORT, slot * stride + ENVELOPE) == Linux.AF_INET;
  }
}
