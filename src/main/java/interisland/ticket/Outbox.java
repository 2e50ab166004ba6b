package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.time.Loop;
import interisland.cluster.log.Member;
import interisland.cluster.peer.PeerNetwork;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Joins what the tasks now on a loop say to one journal into one message, which costs each end a
 * system call and the receiver a waking. That loop owns it.
 */
final class Outbox {
  private final PeerNetwork network;
  private final Function<Member, String> addresses;
  private final Loop loop;
  private final Map<String, ByteWriter> waiting = new LinkedHashMap<>();

  Outbox(PeerNetwork network, Function<Member, String> addresses, Loop loop) {
    this.addresses = addresses;
    this.network = network;
    this.loop = loop;
  }

  void send(Member to, JournalMessage message) {
    if (waiting.isEmpty()) {
      loop.execute(this::flush);
    }
    message.write(waiting.computeIfAbsent(addresses.apply(to), _ -> new ByteWriter(256)));
  }

  private void flush() {
    waiting.forEach((address, messages) -> network.send(address, messages.finish()));
    waiting.clear();
  }

  /** Reads the messages in these bytes. Gives none if any is malformed or of an unknown kind. */
  static List<JournalMessage> open(byte[] bytes) {
    List<JournalMessage> messages = new ArrayList<>();
    try {
      for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
        messages.add(JournalMessage.read(in));
      }
      return messages;
    } catch (MalformedException _) {
      return List.of();
    }
  }
}
