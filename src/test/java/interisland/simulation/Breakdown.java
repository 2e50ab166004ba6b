package interisland.simulation;

import interisland.base.codec.ByteReader;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.federation.Party;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the datagrams from hubs to their orbiters hold, read by the documented format. */
final class Breakdown {
  record Share(long datagrams, long bytes) {
    Share plus(Share other) {
      return new Share(datagrams + other.datagrams, bytes + other.bytes);
    }
  }

  private static final int TAG_BYTES = 12;
  private static final List<String> PRIORITIES =
      List.of("receipt", "control", "directory", "request", "reply", "delta", "copy");

  final Map<String, Share> shares = new TreeMap<>();
  private final Map<Long, String> names = new HashMap<>();

  Breakdown(World world) {
    for (Party party : world.federation().parties()) {
      names.put(party.number(), party.name());
    }
    world.space().tap = this::count;
  }

  private void count(String from, byte[] datagram) {
    if (from.startsWith("hub")) {
      Bundle bundle = Bundle.decode(datagram);
      if (names.getOrDefault(bundle.destination().node(), "").startsWith("orbiter")) {
        byte[] frame = Arrays.copyOf(bundle.payload(), bundle.payload().length - TAG_BYTES);
        shares.merge(kind(new ByteReader(frame)), new Share(1, datagram.length), Share::plus);
      }
    }
  }

  private static String kind(ByteReader frame) {
    return switch (frame.u8() & 0xf) {
      case 0, 9 -> packet(frame);
      case 10 -> "pulse";
      case 1 -> "repair";
      case 2 -> "report";
      default -> "other";
    };
  }

  private static String packet(ByteReader frame) {
    var _ = frame.u32();
    var _ = frame.varint();
    var _ = frame.varint();
    Packet packet = Packet.read(frame.raw(frame.remaining()));
    MulticastPacket multicastPacket = MulticastPacket.of(packet);
    return PRIORITIES.get(packet.priority())
        + (multicastPacket.sharedPayload().length > 0 ? " shared payload" : " stream frame")
        + (multicastPacket.addressees().size() > 1 ? " multicast packet" : "");
  }
}
