package interisland.dtn.link.frame;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What one island sends to several, which travels as one for as long as their ways are the same.
 * Either each addressee has a sealed stream frame of its own, or all get the same shared payload.
 * Custodians only sort the addressees. An ordinary packet reads as a multicast packet with one
 * stream frame.
 *
 * @param label gives the source, priority and hops
 * @param sharedPayload empty if the addressees have stream frames
 */
public record MulticastPacket(Packet label, List<Addressee> addressees, byte[] sharedPayload) {
  /** Bounds how many packets a custodian makes of one. */
  public static final int MAX_ADDRESSEES = 64;

  /** Leaves room for the packet's header, and for about 48 addressees with nearby numbers. */
  public static final int MAX_SHARED_PAYLOAD_BYTES = Packet.MAX_BYTES - 60;

  /** The destination of a packet that holds a multicast packet. No party has this number. */
  private static final long SEVERAL = 0;

  private static final byte[] NOTHING = {};

  /** An island's node number, and its stream frame if there is no shared payload. */
  public record Addressee(long number, byte[] sealed) {}

  public static MulticastPacket ofStreamFrames(
      long source, int priority, List<Addressee> addressees) {
    return new MulticastPacket(
        new Packet(source, SEVERAL, priority, false, 0, NOTHING), addressees, NOTHING);
  }

  /** This packet with one shared payload in place of its addressees' stream frames. */
  public MulticastPacket enclosing(byte[] bytes) {
    return new MulticastPacket(
        label,
        addressees.stream().map(each -> new Addressee(each.number, NOTHING)).toList(),
        bytes);
  }

  public static MulticastPacket of(Packet packet) {
    if (packet.destination() != SEVERAL) {
      return new MulticastPacket(
          packet, List.of(new Addressee(packet.destination(), packet.sealed())), NOTHING);
    }
    ByteReader in = new ByteReader(packet.sealed());
    byte[] sharedPayload = in.sized();
    List<Addressee> addressees = new ArrayList<>();
    for (long number = 0; in.remaining() > 0; ) {
      long gap = Ranges.number(in);
      if (gap == 0 || addressees.size() == MAX_ADDRESSEES) {
        throw new MalformedException("a multicast packet names an island twice, or too many");
      }
      number += gap;
      addressees.add(new Addressee(number, sharedPayload.length == 0 ? in.sized() : NOTHING));
    }
    return new MulticastPacket(packet, addressees, sharedPayload);
  }

  public MulticastPacket only(List<Addressee> some) {
    return new MulticastPacket(label, some, sharedPayload);
  }

  /** An addressee's stream frame, as an ordinary packet. */
  public Packet streamFrame(Addressee addressee) {
    return packet(addressee.number, addressee.sealed);
  }

  /** The fewest packets that hold it, filled in the order of the addressees' numbers. */
  public List<Packet> pack() {
    if (addressees.size() == 1) {
      return List.of(toPacket(addressees));
    }
    List<Packet> packets = new ArrayList<>();
    List<Addressee> left =
        addressees.stream().sorted(Comparator.comparingLong(Addressee::number)).toList();
    while (!left.isEmpty()) {
      int count = Math.min(left.size(), MAX_ADDRESSEES);
      while (count > 1 && toPacket(left.subList(0, count)).toBytes().length > Packet.MAX_BYTES) {
        count--;
      }
      packets.add(toPacket(left.subList(0, count)));
      left = left.subList(count, left.size());
    }
    return packets;
  }

  /** As one packet, which is small enough if these are some of the addressees of one. */
  public Packet toPacket() {
    return toPacket(addressees);
  }

  private Packet toPacket(List<Addressee> some) {
    if (some.size() == 1 && sharedPayload.length == 0) {
      return streamFrame(some.getFirst());
    }
    ByteWriter out = new ByteWriter().sized(sharedPayload);
    long last = 0;
    for (Addressee each : some) {
      out.varint(each.number - last);
      last = each.number;
      if (sharedPayload.length == 0) {
        out.sized(each.sealed);
      }
    }
    return packet(SEVERAL, out.toBytes());
  }

  private Packet packet(long destination, byte[] contents) {
    return new Packet(
        label.source(),
        destination,
        label.priority(),
        label.awaited(),
        label.topic(),
        label.hops(),
        contents);
  }
}
