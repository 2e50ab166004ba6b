package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The sessions at former upstreams, which only keep this island's history until the origin keeps it
 * by way of the present upstream.
 */
public final class FormerSessions {
  /** What the answer to the open question will settle. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  public static final class Question {
    /** The islands at which we have former sessions. */
    public SortedSet<String> former = new TreeSet<>();

    /** The subscribers that have asked us, with their sessions. */
    public SortedMap<String, Long> askers = new TreeMap<>();
  }

  private final FeedRow row;

  public FormerSessions(FeedRow row) {
    this.row = row;
  }

  public Set<String> islands() {
    return Collections.unmodifiableSet(row.formerSessions.keySet());
  }

  /** Notes a session that this island has left for another upstream. */
  public void left(String island, long session) {
    row.formerSessions.put(island, session);
  }

  /** An island has a stand-in for us. A question that is already open is too old to end it. */
  public void stoodIn(String island, long notice) {
    row.formerSessions.put(island, notice);
    if (row.question != null) {
      row.question.former.remove(island);
    }
  }

  /** Forgets the session at the island, and returns its number if there was one. */
  public @Nullable Long close(String island) {
    return row.formerSessions.remove(island);
  }

  /** A new session replaces any former one at its upstream, and must ask its own question. */
  public void sessionBegun(String upstream) {
    row.formerSessions.remove(upstream);
    row.question = null;
  }

  public boolean awaitsAnswer() {
    return row.question != null;
  }

  /** Notes that the present session has asked whether the origin keeps our history. */
  public void asked(Collection<String> former, Map<String, Long> askers) {
    Question question = new Question();
    question.former.addAll(former);
    question.askers.putAll(askers);
    row.question = question;
  }

  /** Ends the open question and returns it, if there is one. */
  public @Nullable Question answered() {
    Question question = row.question;
    row.question = null;
    return question;
  }
}
