package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport.Channel;
import interisland.replication.partial.wire.LateReply;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Receipt;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A later version may add fields and kinds of message, and this one passes over them. */
class UnknownFieldsTest {
  private static final Name WWW = Name.of("www.earth");
  private static final ReplySection SECTION =
      new ReplySection(
          Name.of("earth"), true, List.of(new ReplySection.Item(WWW, null, true)), null);

  private static byte[] extended(byte[] known) {
    byte[] longer = Arrays.copyOf(known, known.length + 9);
    Arrays.fill(longer, known.length, longer.length, (byte) 0xff);
    return longer;
  }

  @Test
  void atTheEndOfAMessage() {
    var asking =
        new NameRequest.Message(
            5,
            List.of(NameRequest.of(NameRequest.Kind.ASK, WWW, Turn.LAST)),
            64,
            List.of(0, 7, 0xffffff),
            true);
    var reply = new Reply(1, 5, true, List.of(SECTION, SECTION), List.of(WWW));
    var late = new LateReply(1, 2, 3, List.of(SECTION), 4);

    assertThat(NameRequest.Message.read(extended(asking.toBytes()))).isEqualTo(asking);
    assertThat(Reply.read(extended(reply.toBytes()))).isEqualTo(reply);
    assertThat(LateReply.read(extended(late.toBytes()))).isEqualTo(late);
    assertThat(Receipt.read(extended(new Receipt(4).toBytes()))).isEqualTo(new Receipt(4));
  }

  @Test
  void atTheEndOfASection() {
    ByteReader head = new ByteReader(new LateReply(1, 2, 3, List.of(), 0).toBytes());
    ByteWriter message =
        new ByteWriter().raw(head.raw(head.remaining() - 1 - Integer.BYTES)).varint(2);
    message.sized(extended(SECTION.toBytes())).sized(SECTION.toBytes());

    assertThat(LateReply.read(message.toBytes()).sections()).containsExactly(SECTION, SECTION);
  }

  @Test
  void aRequestOfAnUnknownKindHoldsUpNoOther() {
    Island.World world = new Island.World();
    Island earth = new Island(world, "earth");
    Island mars = new Island(world, "mars");
    earth.create("earth.", "www.earth. 60 IN A 10.0.0.1");

    earth.transport.receive(new StreamMessage("mars", "earth", Channel.REQUEST, new byte[] {99}));
    String ticket = mars.ask("www.earth");
    world.settle();

    assertThat(mars.isAnswered(ticket)).isTrue();
  }
}
