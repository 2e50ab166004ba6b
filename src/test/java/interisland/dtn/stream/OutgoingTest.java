package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.stream.Transport.Channel;
import org.junit.jupiter.api.Test;

class OutgoingTest {
  /** A repair over other bytes than were sent would make the receiver decode rubbish. */
  @Test
  void aPacketIsNotMadeAgainForARepairOnceAKeyHasChanged() {
    Space space = new Space(1, 1).islands("a", "b");
    space.publish();
    Topology topology = new Topology(space.federation, space.routes, space.keyring("a"));
    MemoryStore store = new MemoryStore();
    store.put(StreamTable.outboxKey("b", Channel.DELTA, 0), new byte[] {1, 7});
    var fragment = new StreamFrame.Piece(false, Channel.DELTA, 0, true, new byte[] {7});
    var frame = new StreamFrame(1, 1, 0, fragment);
    int keyIds = topology.keyring().keyIds("b");
    byte[] current = Outgoing.reference("b", keyIds, frame, fragment, false);
    byte[] earlier = Outgoing.reference("b", keyIds + 1, frame, fragment, false);

    assertThat(Outgoing.make(earlier, 0, true, store, topology)).isNull();
    assertThat(Outgoing.make(earlier, 0, false, store, topology)).isNotNull();
    assertThat(Outgoing.make(current, 0, true, store, topology))
        .isNotNull()
        .usingRecursiveComparison()
        .isEqualTo(Outgoing.make(earlier, 0, false, store, topology));
  }
}
