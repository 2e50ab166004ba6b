package interisland.base.udp;

import java.nio.ByteBuffer;
import java.util.function.IntSupplier;

/**
 * Turns the Ethernet frames that {@link XdpFilter} takes into a batch's datagrams, and its replies
 * into frames. Checksums are read by whole words, so memory must go on for 8 bytes past a frame. It
 * must have network order.
 */
final class Frames {
  /** Room for the longest name, with EDNS and a cookie, over IPv6. */
  static final int MAX_QUERY_FRAME_BYTES = 448;

  /** The packet that every IPv6 path carries whole. */
  static final int MAX_REPLY_PACKET_BYTES = 1280;

  /** What such a packet holds beside its headers. */
  static final int MAX_REPLY_BYTES = 1232;

  static final int SOURCE_STATION = 6;
  static final int ETHER_TYPE = 12;
  static final int IP = 14;
  static final int ETHER_IPV4 = 0x0800;
  static final int ETHER_IPV6 = 0x86dd;

  static final int IPV4_WITHOUT_OPTIONS = 0x45;
  private static final int IPV4_LENGTH = IP + 2;
  static final int IPV4_FRAGMENT = IP + 6;
  private static final int IPV4_HOPS = IP + 8;
  static final int IPV4_PROTOCOL = IP + 9;
  static final int IPV4_SOURCE = IP + 12;
  static final int IPV4_DESTINATION = IP + 16;
  static final int IPV4_UDP = IP + 20;
  private static final int DO_NOT_FRAGMENT = 0x4000;

  private static final int IPV6_LENGTH = IP + 4;
  static final int IPV6_NEXT_HEADER = IP + 6;
  static final int IPV6_SOURCE = IP + 8;
  static final int IPV6_DESTINATION = IP + 24;
  static final int IPV6_UDP = IP + 40;

  static final int PROTOCOL_UDP = 17;
  static final int UDP_DESTINATION = 2;
  private static final int UDP_LENGTH = 4;
  private static final int UDP_CHECKSUM = 6;
  static final int UDP_BYTES = 8;

  private static final int HOPS = 64;
  private static final int SOUND = 0xffff;

  private Frames() {}

  /** Adds a frame's datagram to a batch, unless a length or a checksum is wrong. */
  static void read(ByteBuffer memory, int frame, int frameBytes, DatagramBatch batch) {
    boolean ipv4 = memory.getChar(frame + ETHER_TYPE) == ETHER_IPV4;
    int udp = ipv4 ? IPV4_UDP : IPV6_UDP;
    int end =
        ipv4 ? IP + memory.getChar(frame + IPV4_LENGTH) : udp + memory.getChar(frame + IPV6_LENGTH);
    int length = memory.getChar(frame + udp + UDP_LENGTH);
    if (end > frameBytes
        || length < UDP_BYTES
        || udp + length > end
        || (ipv4 && fold(sum(memory, frame + IP, udp - IP)) != SOUND)) {
      return;
    }
    int source = ipv4 ? IPV4_SOURCE : IPV6_SOURCE;
    long pseudoHeader = sum(memory, frame + source, udp - source) + PROTOCOL_UDP + length;
    int checksum = memory.getChar(frame + udp + UDP_CHECKSUM);
    // A virtual interface delivers the part of the sum that a sender leaves for a card to finish.
    if (checksum == fold(pseudoHeader)
        || (ipv4 && checksum == 0)
        || fold(pseudoHeader + sum(memory, frame + udp, length)) == SOUND) {
      int slot =
          batch.addFrom(
              memory.getLong(frame + SOURCE_STATION) >>> Short.SIZE,
              memory,
              frame + udp + UDP_BYTES,
              length - UDP_BYTES);
      batch.setAddresses(slot, ipv4, memory.getChar(frame + udp), memory, frame + source);
    }
  }

  /**
   * Writes a slot's reply as a frame for the station that its query came from.
   *
   * @param ids used for an IPv4 reply that is too large for some paths, and so allows fragments
   * @return the frame's length
   */
  static int write(
      DatagramBatch batch,
      int slot,
      long ownStation,
      int port,
      IntSupplier ids,
      ByteBuffer memory,
      int frame) {
    boolean ipv4 = batch.isIpv4(slot);
    int source = ipv4 ? IPV4_SOURCE : IPV6_SOURCE;
    int udp = ipv4 ? IPV4_UDP : IPV6_UDP;
    int length = UDP_BYTES + batch.replyLength(slot);
    batch.copyReply(slot, memory, frame + udp + UDP_BYTES);
    batch.copyReplyAddresses(slot, memory, frame + source);
    long addresses = sum(memory, frame + source, udp - source);
    memory.putLong(frame, batch.station(slot) << Short.SIZE);
    memory.putLong(
        frame + SOURCE_STATION, ownStation << Short.SIZE | (ipv4 ? ETHER_IPV4 : ETHER_IPV6));
    if (ipv4) {
      long start = (long) IPV4_WITHOUT_OPTIONS << 24 | (udp - IP + length);
      int hops = HOPS << 8 | PROTOCOL_UDP;
      long idAndFlags =
          batch.replyLength(slot) <= SharedPort.MAX_UNFRAGMENTED_BYTES
              ? DO_NOT_FRAGMENT
              : (long) ids.getAsInt() << Short.SIZE;
      memory.putLong(frame + IP, start << Integer.SIZE | idAndFlags);
      memory.putInt(
          frame + IPV4_HOPS,
          hops << Short.SIZE | (SOUND - fold(start + idAndFlags + hops + addresses)));
    } else {
      memory.putLong(frame + IP, 6L << 60 | (long) length << 16 | PROTOCOL_UDP << 8 | HOPS);
    }
    long header = (long) port << 48 | (long) batch.senderPort(slot) << 32 | (long) length << 16;
    long body = sum(memory, frame + udp + UDP_BYTES, length - UDP_BYTES);
    int checksum = SOUND - fold(addresses + PROTOCOL_UDP + length + halves(header) + body);
    // Zero would mean that there is no checksum.
    memory.putLong(frame + udp, header | (checksum == 0 ? SOUND : checksum));
    return udp + length;
  }

  /** The Internet checksum's sum (RFC 1071), not yet folded. */
  private static long sum(ByteBuffer memory, int start, int length) {
    long sum = 0;
    int done = 0;
    for (; done + Long.BYTES <= length; done += Long.BYTES) {
      sum += halves(memory.getLong(start + done));
    }
    return sum + halves(memory.getLong(start + done) & ~(-1L >>> ((length - done) * Byte.SIZE)));
  }

  private static long halves(long word) {
    return (word >>> Integer.SIZE) + (word & 0xffff_ffffL);
  }

  /** The ones' complement sum in 16 bits, of a sum that is not zero. */
  private static int fold(long sum) {
    return (int) ((sum - 1) % SOUND) + 1;
  }
}
