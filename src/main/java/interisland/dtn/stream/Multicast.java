package interisland.dtn.stream;

import interisland.base.codec.ByteWriter;
import interisland.dtn.link.custody.MulticastSplitter;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.routing.Topology;
import interisland.federation.trust.Chain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Writes messages that differ only in their heads, so that the body is stored once, and crosses
 * each link once. Every island's stream gets ordinary fragments, so acknowledgements and resends
 * know nothing of this. It runs only while a command is applied.
 */
final class Multicast {
  static final int PIECE_BYTES = MulticastPacket.MAX_SHARED_PAYLOAD_BYTES - Chain.HASH_BYTES;

  /** A shorter body costs little more than a cover, and saves each last hop a second packet. */
  private static final int WORTH_ENCLOSING_BYTES = 200;

  private final StreamState mail;
  private final StreamTable correspondents;

  Multicast(StreamState mail, StreamTable correspondents) {

    this.mail = mail;
    this.correspondents = correspondents;
  }

  /**
   * Posts the messages that share no way, and returns the others' packets for the caller to send.
   */
  List<MulticastSplitter.Sorted> send(
      SortedMap<String, byte[]> heads,
      Transport.Channel channel,
      byte[] body,
      MulticastSplitter sorter) {
    Topology known = sorter.topology();
    Map<String, List<String>> byWay = new TreeMap<>();
    for (String to : heads.size() > 1 ? heads.keySet() : List.<String>of()) {
      sorter
          .next(to, known.self())
          .filter(_ -> known.knows(to) && !correspondents.isOutdated(to))
          .ifPresent(way -> byWay.computeIfAbsent(way, _ -> new ArrayList<>()).add(to));
    }
    SortedMap<String, byte[]> together = new TreeMap<>(heads);
    together
        .keySet()
        .retainAll(
            byWay.values().stream().filter(all -> all.size() > 1).flatMap(List::stream).toList());
    SortedMap<String, byte[]> apart = new TreeMap<>(heads);
    apart.keySet().removeAll(together.keySet());
    if (body.length > StreamState.PIECE_BYTES && !apart.isEmpty()) {
      byte[] digest = correspondents.bodies.keep(body, apart.size());
      apart.forEach((to, head) -> mail.sendShare(to, channel, head, body, digest));
    } else {
      apart.forEach((to, head) -> mail.send(to, channel, join(head, body), false));
    }
    return together.isEmpty()
        ? List.of()
        : write(together, channel, body, known).stream()
            .flatMap(multicastPacket -> sorter.sort(multicastPacket, known.self(), 0).stream())
            .toList();
  }

  /** The multicast packet of stream frames, and then one for each shared payload. */
  private List<MulticastPacket> write(
      SortedMap<String, byte[]> heads, Transport.Channel channel, byte[] body, Topology known) {
    List<byte[]> fragments = StreamState.cut(body, PIECE_BYTES);
    Chain.Encrypted text =
        body.length < WORTH_ENCLOSING_BYTES
            ? null
            : known.keyring().encrypt(occasion(heads.firstKey(), channel), fragments);
    byte[] digest = text == null ? new byte[0] : correspondents.bodies.keep(body, heads.size());
    List<MulticastPacket.Addressee> streamFrames = new ArrayList<>();
    heads.forEach(
        (to, own) -> {
          PeerStreams them = correspondents.change(to);
          byte[] head = MessageCheck.write(them, channel, own, body);
          StreamFrame.Body streamFrame;
          if (text == null) {
            streamFrame = mail.append(them, channel, join(head, body), true);
          } else {
            streamFrame =
                new StreamFrame.KeyFrame(mail.append(them, channel, head, false), text.chain());
            correspondents.bodies.append(
                them, channel, new byte[0], digest, body.length, PIECE_BYTES);
          }
          streamFrames.add(
              new MulticastPacket.Addressee(known.number(to), mail.seal(them, streamFrame)));
        });
    MulticastPacket first =
        MulticastPacket.ofStreamFrames(
            known.number(known.self()), StreamState.priority(channel), streamFrames);
    List<MulticastPacket> multicastPackets = new ArrayList<>(List.of(first));
    if (text != null) {
      text.links().forEach(link -> multicastPackets.add(first.enclosing(link)));
    }
    return multicastPackets;
  }

  /** Differs for each message, so that one body never gives the same shared payloads twice. */
  private byte[] occasion(String island, Transport.Channel channel) {
    PeerStreams them = correspondents.change(island);
    ByteWriter out = new ByteWriter().text(island).u8(channel.code());
    out.varint(them.announcedEpoch()).varint(them.theirEpoch);
    return out.varint(them.on(channel).next).toBytes();
  }

  private static byte[] join(byte[] head, byte[] body) {
    return new ByteWriter().raw(head).raw(body).toBytes();
  }
}
