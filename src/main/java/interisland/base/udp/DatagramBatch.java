package interisland.base.udp;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;

/**
 * Datagrams received by one system call or a few. Each reply is written over its request, whose
 * header already holds both addresses, and all go back in one call. One thread owns it.
 */
public final class DatagramBatch {
  // struct mmsghdr
  private static final int HEADER_BYTES = 64;
  private static final int NAME = 0;
  private static final int NAME_LENGTH = 8;
  private static final int VECTORS = 16;
  private static final int VECTOR_COUNT = 24;
  private static final int CONTROL = 32;
  private static final int CONTROL_LENGTH = 40;
  private static final int RECEIVED = 56;

  // A slot: a struct iovec, an envelope, then the datagram.
  private static final int VECTOR_LENGTH = 8;
  private static final int ENVELOPE = 16;
  private static final int CONTROL_MESSAGE = ENVELOPE + ReturnAddress.NAME_BYTES;
  private static final int DATA = CONTROL_MESSAGE + ReturnAddress.CONTROL_BYTES;

  // struct cmsghdr, holding an in_pktinfo or an in6_pktinfo
  private static final int LEVEL = 8;
  private static final int IPV4_INTERFACE = 16;
  private static final int IPV4_OWN = 20;
  private static final int IPV4_CONTROL_BYTES = 28;
  private static final int IPV6_OWN = 16;
  private static final int IPV6_INTERFACE = 32;
  private static final int IPV6_CONTROL_BYTES = 36;
  private static final int IPV6_BYTES = 16;

  /** The station of a datagram that came through a socket. */
  static final long NO_STATION = 0;

  private static final int CACHE_LINE = 64;
  private static final int FIRST_SLOTS = 8;
  private static final int GROWTH = 8;

  private final ByteBuffer headers;

  /** The headers of the slots that hold a reply, with no gaps between them. */
  private final ByteBuffer outgoing;

  private final int stride;
  private final int capacity;
  private final int maxBytes;
  private int size;
  private int longestReply;

  /** Starts with a few slots, and grows when they are filled, so that a quiet node stays small. */
  private ByteBuffer slots = ByteBuffer.allocate(0);

  /** The same memory, read in network order. */
  private ByteBuffer network = slots;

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
    headers = Buffers.allocate(capacity * HEADER_BYTES, CACHE_LINE);
    outgoing = Buffers.allocate(capacity * HEADER_BYTES, CACHE_LINE);
    grow();
  }

  private void grow() {
    int had = built;
    built = Math.min(capacity, Math.max(FIRST_SLOTS, had * GROWTH));
    slots = Buffers.allocate(built * stride, CACHE_LINE).put(0, slots, 0, had * stride);
    network = slots.duplicate();
    long first = Buffers.address(slots);
    for (int slot = 0; slot < built; slot++) {
      long address = first + (long) slot * stride;
      headers.putLong(slot * HEADER_BYTES + NAME, address + ENVELOPE);
      headers.putLong(slot * HEADER_BYTES + VECTORS, address);
      headers.putLong(slot * HEADER_BYTES + VECTOR_COUNT, 1);
      headers.putLong(slot * HEADER_BYTES + CONTROL, address + CONTROL_MESSAGE);
      slots.putLong(slot * stride, address + DATA);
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
    slots.get(slot * stride + DATA, into, 0, length);
    return length;
  }

  public byte[] copy(int slot) {
    byte[] bytes = new byte[length(slot)];
    read(slot, bytes);
    return bytes;
  }

  /** The first half of the sender's address as IPv6, to which IPv4 is mapped. */
  public long senderHigh(int slot) {
    return isIpv4(slot) ? 0 : network.getLong(slot * stride + ENVELOPE + ReturnAddress.IPV6);
  }

  public long senderLow(int slot) {
    int name = slot * stride + ENVELOPE;
    return isIpv4(slot)
        ? 0xffffL << Integer.SIZE
            | Integer.toUnsignedLong(network.getInt(name + ReturnAddress.IPV4))
        : network.getLong(name + ReturnAddress.IPV6 + Long.BYTES);
  }

  public ReturnAddress envelope(int slot) {
    byte[] bytes = new byte[ReturnAddress.NAME_BYTES + prepareControl(slot)];
    slots.get(slot * stride + ENVELOPE, bytes);
    return new ReturnAddress(bytes);
  }

  /** Replaces a datagram with its reply. */
  public void reply(int slot, byte[] bytes, int length) {
    Objects.checkFromIndexSize(0, length, maxBytes);
    slots.put(slot * stride + DATA, bytes, 0, length);
    slots.putLong(slot * stride + VECTOR_LENGTH, length);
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
      headers.putInt(slot * HEADER_BYTES + NAME_LENGTH, ReturnAddress.NAME_BYTES);
      headers.putLong(slot * HEADER_BYTES + CONTROL_LENGTH, ReturnAddress.CONTROL_BYTES);
      slots.putLong(slot * stride + VECTOR_LENGTH, maxBytes);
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
    size += Math.max(0, Linux.recvmmsg(socket, header(headers, size), built - size, flags));
  }

  /** Sends the replies, as a rule with one call. A reply that fails is lost, as on a wire. */
  void send(int socket) {
    int count = 0;
    for (int first = replies.nextSetBit(0); first >= 0; ) {
      int end = replies.nextClearBit(first);
      outgoing.put(
          count * HEADER_BYTES, headers, first * HEADER_BYTES, (end - first) * HEADER_BYTES);
      count += end - first;
      first = replies.nextSetBit(end);
    }
    for (int sent = 0; sent < count; ) {
      sent += Math.max(1, Linux.sendmmsg(socket, header(outgoing, sent), count - sent));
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
    slots.put(slot * stride + ENVELOPE, envelope.bytes);
    headers.putLong(slot * HEADER_BYTES + CONTROL_LENGTH, length - (long) ReturnAddress.NAME_BYTES);
    reply(slot, bytes, bytes.length);
  }

  int room() {
    return capacity - size;
  }

  /** Adds a datagram that came in a frame, and returns its slot. The batch must not be full. */
  int addFrom(long station, ByteBuffer from, int start, int length) {
    Objects.checkFromIndexSize(0, length, maxBytes);
    if (size == built) {
      grow();
    }
    stations[size] = station;
    headers.putInt(size * HEADER_BYTES + RECEIVED, length);
    slots.put(size * stride + DATA, from, start, length);
    return size++;
  }

  /**
   * Gives a frame's slot the envelope that a socket would have, so that either can send the reply.
   *
   * @param start where an IP header has its source, and then its destination
   */
  void setAddresses(int slot, boolean ipv4, char port, ByteBuffer from, int start) {
    int name = slot * stride + ENVELOPE;
    int control = slot * stride + CONTROL_MESSAGE;
    long controlBytes = ipv4 ? IPV4_CONTROL_BYTES : IPV6_CONTROL_BYTES;
    slots.putShort(name, (short) (ipv4 ? Linux.AF_INET : Linux.AF_INET6));
    network.putChar(name + ReturnAddress.PORT, port);
    headers.putLong(slot * HEADER_BYTES + CONTROL_LENGTH, controlBytes);
    slots.putLong(control, controlBytes);
    if (ipv4) {
      slots.putLong(control + LEVEL, Linux.pair(Linux.IPPROTO_IP, Linux.IP_PKTINFO));
      network.putInt(name + ReturnAddress.IPV4, from.getInt(start));
      network.putInt(control + IPV4_OWN, from.getInt(start + Integer.BYTES));
    } else {
      slots.putLong(control + LEVEL, Linux.pair(Linux.IPPROTO_IPV6, Linux.IPV6_PKTINFO));
      slots.putInt(name + ReturnAddress.FLOW, 0);
      slots.putInt(name + ReturnAddress.SCOPE, 0);
      slots.put(name + ReturnAddress.IPV6, from, start, IPV6_BYTES);
      slots.put(control + IPV6_OWN, from, start + IPV6_BYTES, IPV6_BYTES);
    }
  }

  /** Writes what {@link #setAddresses} read, the other way round. */
  void copyReplyAddresses(int slot, ByteBuffer to, int start) {
    int name = slot * stride + ENVELOPE;
    int control = slot * stride + CONTROL_MESSAGE;
    if (isIpv4(slot)) {
      to.putInt(start, network.getInt(control + IPV4_OWN));
      to.putInt(start + Integer.BYTES, network.getInt(name + ReturnAddress.IPV4));
    } else {
      to.put(start, slots, control + IPV6_OWN, IPV6_BYTES);
      to.put(start + IPV6_BYTES, slots, name + ReturnAddress.IPV6, IPV6_BYTES);
    }
  }

  long station(int slot) {
    return stations[slot];
  }

  public char senderPort(int slot) {
    return network.getChar(slot * stride + ENVELOPE + ReturnAddress.PORT);
  }

  /** The first slot from this one on that holds a reply, or -1. */
  int nextReply(int from) {
    return replies.nextSetBit(from);
  }

  int replyLength(int slot) {
    return (int) slots.getLong(slot * stride + VECTOR_LENGTH);
  }

  void copyReply(int slot, ByteBuffer to, int start) {
    to.put(start, slots, slot * stride + DATA, replyLength(slot));
  }

  void forgetReply(int slot) {
    replies.clear(slot);
  }

  /** Keeps the address that was asked as the source, but leaves the interface to the routes. */
  private int prepareControl(int slot) {
    int length = (int) headers.getLong(slot * HEADER_BYTES + CONTROL_LENGTH);
    if (length > 0) {
      int message = slot * stride + CONTROL_MESSAGE;
      boolean ipv4 = slots.getInt(message + LEVEL) == Linux.IPPROTO_IP;
      slots.putInt(message + (ipv4 ? IPV4_INTERFACE : IPV6_INTERFACE), 0);
    }
    return length;
  }

  private static long header(ByteBuffer all, int slot) {
    return Buffers.address(all) + (long) slot * HEADER_BYTES;
  }

  private int length(int slot) {
    return headers.getInt(slot * HEADER_BYTES + RECEIVED);
  }

  boolean isIpv4(int slot) {
    return slots.getShort(slot * stride + ENVELOPE) == Linux.AF_INET;
  }
}
