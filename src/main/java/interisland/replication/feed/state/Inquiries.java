package interisland.replication.feed.state;

import interisland.dns.Name;
import java.util.List;
import java.util.Set;

/**
 * What the origin was last asked about replicas that its list lacks: whether it knew the doubted
 * ones, and whether it has hidden the forgotten ones. A question is sent only when it differs from
 * the last.
 */
public final class Inquiries {
  /**
   * What an origin was asked, and in which hour of its heartbeats. The streams of an island that
   * went back can lose a question or its answer, so each is repeated.
   */
  public record Question(long session, int run, long hour, List<Name> apexes) {}

  private final FeedRow row;

  public Inquiries(FeedRow row) {
    this.row = row;
  }

  public boolean hasAskedDoubts(Question question) {
    return question.equals(row.doubtsAsked);
  }

  public void askedDoubts(Question question) {
    row.doubtsAsked = question;
  }

  /** After a partial answer, keeps the zones that are still doubted from being asked about anew. */
  public void narrowDoubtsTo(Set<Name> open) {
    Question last = row.doubtsAsked;
    if (last != null) {
      row.doubtsAsked =
          new Question(
              last.session,
              last.run,
              last.hour,
              last.apexes.stream().filter(open::contains).toList());
    }
  }

  public void resetDoubts() {
    row.doubtsAsked = null;
  }

  /** Notes the question for the tails of the draining replicas, and returns whether it is new. */
  public boolean askTails(Question question) {
    boolean news = !question.equals(row.tailsAsked);
    row.tailsAsked = question;
    return news;
  }

  public void resetTails() {
    row.tailsAsked = null;
  }

  public boolean hasAskedForgotten(Question question) {
    return question.equals(row.forgottenAsked);
  }

  public void askedForgotten(Question question) {
    row.forgottenAsked = question;
  }

  public void resetForgotten() {
    row.forgottenAsked = null;
  }
}
