package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.replication.partial.wire.LateReply;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.RequestCounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyTrailTest {
  private final MemoryStore store = new MemoryStore();
  private final RequestCounts applied =
      new RequestCounts(store, PartialTable.APPLIED.key("earth").toBytes());
  private final ReplyTrail trail = new ReplyTrail(store, "earth", applied);

  @Test
  void theRepliesThatRelease05TookMayBeFollowedUntilNoLateOneIsDue() {
    applied.replies = 5;
    applied.previous = 55;
    assertThat(trail.leadsTo(after(2, 0))).isTrue();
    receive(6, 66, 9);
    assertThat(trail.leadsTo(after(3, 33))).isTrue();
    assertThat(trail.leadsTo(after(6, 66))).isTrue();
    assertThat(trail.leadsTo(after(6, 67))).isFalse();

    applied.late = 9;
    receive(7, 77, 9);
    assertThat(trail.leadsTo(after(3, 33))).isFalse();
  }

  private void receive(long number, long hash, long late) {
    applied.replies = number;
    applied.previous = hash;
    Reply.Extras extras = new Reply(1, 1, true, List.of(), List.of()).extras();
    trail.add(new Reply(1, 1, true, List.of(), List.of(), number, late, extras));
  }

  private static LateReply after(long number, long hash) {
    return new LateReply(1, number, 0, List.of(), hash);
  }
}
