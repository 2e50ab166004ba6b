package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementLogTest {
  private final MemoryStore store = new MemoryStore();
  private final StatementLog log = new StatementLog(store);

  /** A small site has no room for a second copy of the longest plan. */
  @Test
  void aRepeatedStatementIsKnownWithoutReadingTheFirstAlsoAfterARestart() {
    Statement plan = new Statement("earth", 7, new Statement.Contacts(List.of()));
    log.append(plan, signed(plan), Audience.ALL);
    StatementLog restarted = new StatementLog(store);
    store.deletePrefix(Keyspace.DIRECTORY.key(1).toBytes());

    assertThat(log.isOutbidBy(plan, signed(plan))).isFalse();
    assertThat(restarted.isOutbidBy(plan, signed(plan))).isFalse();
  }

  @Test
  void ofTwoStatementsOfOneVersionOnlyTheGreaterOutbids() {
    log.append(keys("b"), signed(keys("b")), Audience.ALL);

    assertThat(log.isOutbidBy(keys("a"), signed(keys("a")))).isFalse();
    assertThat(log.isOutbidBy(keys("c"), signed(keys("c")))).isTrue();
  }

  private static Statement keys(String key) {
    return new Statement("mars", 7, new Statement.Keys("mars", List.of(key)));
  }

  private static Statement.Signed signed(Statement statement) {
    return new Statement.Signed(Cbor.encode(statement), new byte[0]);
  }
}
