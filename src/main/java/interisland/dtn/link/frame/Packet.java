package interisland.dtn.link.frame;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;

/**
 * What islands hand each other: bytes that only the destination can open. A packet fits in one
 * datagram, so no hop splits or joins anything.
 *
 * @param source the node number of the island that sealed it
 * @param destination a node number, or 0 if the contents are a {@link MulticastPacket}
 * @param priority from 0, which goes first, to {@link #LOWEST_PRIORITY}
 * @param awaited whether a host waits for it, which earns it more spare copies
 * @param upkeep whether it can wait for minutes, until another packet follows it in its lane
 * @param topic 0 unless it is a <em>pulse</em>. The next pulse of its source, destination, priority
 *     and topic will do as well, so it needs no repair and may be replaced.
 * @param hops how many custodians have passed it on
 */
public record Packet(
    long source,
    long destination,
    int priority,
    boolean awaited,
    boolean upkeep,
    long topic,
    int hops,
    byte[] sealed) {
  public static final int MAX_BYTES = 1365;

  /** What the largest packet takes of the heap, with the objects that file it. */
  public static final int HEAP_BYTES = 1536;

  public static final int LOWEST_PRIORITY = 7;

  /** The priority of the streams' acknowledgements. */
  public static final int ACK_PRIORITY = 0;

  /** Up to this priority, packets are mostly acknowledgements, for which nobody waits. */
  public static final int ROUTINE_PRIORITY = 1;

  public static final int REQUEST_PRIORITY = 3;
  public static final int REPLY_PRIORITY = 4;

  /** From this priority on, packets come in bulk and give way. */
  public static final int BULK_PRIORITY = 5;

  public static final int MAX_HOPS = 32;
  private static final int AWAITED = 0x80;
  private static final int PULSE = 0x40;

  /** Version 0.6 ignores this flag, and drops it from the packets that it passes on. */
  private static final int UPKEEP = 0x20;

  /** The priority of the directory, whose messages are never awaited. */
  public static final int NOTICE_PRIORITY = 2;

  public Packet(
      long source, long destination, int priority, boolean awaited, int hops, byte[] sealed) {
    this(source, destination, priority, awaited, 0, hops, sealed);
  }

  public Packet(
      long source,
      long destination,
      int priority,
      boolean awaited,
      long topic,
      int hops,
      byte[] sealed) {
    this(source, destination, priority, awaited, false, topic, hops, sealed);
  }

  /** A packet for the directory of any party, a relay included. See {@code Notices}. */
  public static Packet notice(long source, long destination, byte[] sealed) {
    return new Packet(source, destination, NOTICE_PRIORITY, true, 0, sealed);
  }

  public boolean pulse() {
    return topic != 0;
  }

  public boolean isReplacedBy(Packet next) {
    return pulse() && topic == next.topic && source == next.source;
  }

  public boolean isNotice() {
    return priority == NOTICE_PRIORITY && awaited;
  }

  public static Packet read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long source = in.varint();
    long destination = in.varint();
    int flags = in.u8();
    int hops = in.u8();
    return new Packet(
        source,
        destination,
        flags & LOWEST_PRIORITY,
        (flags & AWAITED) != 0,
        (flags & UPKEEP) != 0,
        (flags & PULSE) != 0 ? in.varint() : 0,
        hops,
        in.raw(in.remaining()));
  }

  public byte[] toBytes() {
    ByteWriter out =
        new ByteWriter()
            .varint(source)
            .varint(destination)
            .u8(priority | (awaited ? AWAITED : 0) | (upkeep ? UPKEEP : 0) | (pulse() ? PULSE : 0))
            .u8(hops);
    return (pulse() ? out.varint(topic) : out).raw(sealed).toBytes();
  }

  public Packet passedOn() {
    return new Packet(source, destination, priority, awaited, upkeep, topic, hops + 1, sealed);
  }
}
