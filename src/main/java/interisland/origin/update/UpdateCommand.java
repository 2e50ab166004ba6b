package interisland.origin.update;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the log carries for updates. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface UpdateCommand extends Command<List<Object>> {
  /**
   * Independent requests, with a result for each. Each starts with its {@link Lease}. One that goes
   * on with {@link #TRANSACTIONS} holds {@link Transaction}s to its end and gives {@link Applied};
   * one with {@link #DYNAMIC} holds a {@link DynamicUpdate} and gives its rcode. {@link #SIGNED} is
   * the same with a {@link Receipts.Stub} and a {@link SigningOrder.Signing} first. Before any of
   * these may stand {@link #FROM} and an {@link Editor}.
   */
  record Requests(List<byte[]> requests) implements UpdateCommand {
    static final int TRANSACTIONS = 1;
    static final int DYNAMIC = 2;
    static final int SIGNED = 3;
    static final int FROM = 9;
  }

  /** Begins a large transaction. Gives its ID, or nothing while another is under way. */
  record Begin(Name zone) implements UpdateCommand {}

  /**
   * A {@link Transaction} with some of its names, or the last part, which commits it. Gives the
   * index of the part that is wanted next, or {@link Applied} once it is committed or refused.
   *
   * @param age the mission time since its gateway was given the transaction
   * @param editor the last part's {@link Editor}
   */
  record Part(
      long id,
      int index,
      boolean last,
      byte[] bytes,
      Lease lease,
      byte @Nullable [] editor,
      long age)
      implements UpdateCommand {
    Part(long id, int index, boolean last, byte[] bytes) {
      this(id, index, last, bytes, Lease.NONE, null, 0);
    }
  }

  /** The leader's: drops a large transaction, unless it has made a step since. */
  record Abandon(long id, long steps) implements UpdateCommand {}
}
