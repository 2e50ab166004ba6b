package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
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
  private static final long IPV6_INTERFACE = 32;

  private static final int CACHE_LINE = 64;
  private static final int FIRST_SLOTS = 8;
  private static final int GROWTH = 8;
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

  public DatagramBatch(int capacity, int maxBytes) {
    this.capacity = capacity;
    this.maxBytes = maxBytes;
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

  private boolean isIpv4(int slot) {
    return slots.get(JAVA_SHORT, slot * stride + ENVELOPE) == Linux.AF_INET;
  }
}
