package interisland.replication.feed.model;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.store.MemoryStore;
import interisland.base.store.Store;
import interisland.dns.ZonePattern;
import interisland.replication.feed.wire.FeedTable;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedSubscriberTest {
  private final Store store = new MemoryStore();
  private final FeedSubscriber.State state = new FeedSubscriber.State();
  private final FeedSubscriber subscriber = new FeedSubscriber(store, "earth", "mars", state);
  private final byte[] key = FeedTable.SUBSCRIBERS.key("earth").text("mars").toBytes();

  /** It goes by reflection, so a field that is added must be compared too. */
  @Test
  void aChangeOfAnyFieldIsSaved() throws IllegalAccessException {
    assertSaved();
    for (Field field : FeedSubscriber.State.class.getFields()) {
      switch (field.getName()) {
        case "patterns" -> subscriber.choose(List.of(ZonePattern.ALL));
        case "formerlyBehind" -> state.formerlyBehind.add("phobos");
        case "apart" -> state.apart.add(7L);
        case "messagesSent" -> {
          state.messagesSent[0]++;
          assertSaved();
          state.messagesSent[1]++;
        }
        default -> field.set(state, field.getType() == boolean.class ? (Object) true : 77);
      }
      assertSaved();
    }
  }

  @Test
  void aRowThatHasNotChangedIsNotWrittenAgain() {
    assertSaved();
    store.delete(key);
    subscriber.flush(store, "earth");
    assertThat(store.get(key)).isNull();
  }

  private void assertSaved() {
    subscriber.flush(store, "earth");
    assertThat(store.get(key)).isEqualTo(Cbor.encode(state));
  }
}
