package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import interisland.replication.feed.wire.Control;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the islands that gave zones away have told this authority of their {@link Tails}, and what
 * this island has told the authorities that asked.
 */
public final class Givers {
  /**
   * The last question to a giver.
   *
   * @param deeds see {@link Control.AskNeeded}
   * @param answer null until it has come
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Asked(long deeds, Control.@Nullable Needed answer) {}

  private final FeedRow row;

  public Givers(FeedRow row) {
    this.row = row;
  }

  public @Nullable Asked asked(String giver) {
    return row.giversAsked.get(giver);
  }

  /** Returns whether the question is a new one. */
  public boolean ask(String giver, long deeds) {
    Asked last = asked(giver);
    boolean news = last == null || last.deeds() != deeds;
    if (news) {
      row.giversAsked.put(giver, new Asked(deeds, null));
    }
    return news;
  }

  /** Takes an answer, unless it is to an earlier question. */
  public void hear(String giver, Control.Needed answer) {
    row.giversAsked.computeIfPresent(
        giver,
        (_, last) -> last.deeds() == answer.deeds() ? new Asked(last.deeds(), answer) : last);
  }

  public void forgetAllBut(Set<String> givers) {
    row.giversAsked.keySet().retainAll(givers);
  }

  /** By authority, the last answer that it was sent. It is a live view, only for reading. */
  public SortedMap<String, Control.Needed> told() {
    return Collections.unmodifiableSortedMap(row.authoritiesTold);
  }

  public void noteTold(String authority, Control.Needed answer) {
    row.authoritiesTold.put(authority, answer);
  }

  public void forgetTold(String authority) {
    row.authoritiesTold.remove(authority);
  }
}
