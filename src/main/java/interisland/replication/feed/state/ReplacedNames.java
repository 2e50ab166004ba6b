package interisland.replication.feed.state;

import interisland.dns.Name;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The partial replicas that full copies or a new hub have replaced, and that are not yet known to
 * be of the origin's history.
 */
public final class ReplacedNames {
  /**
   * A partial replica's last head.
   *
   * @param id the zone's number in that epoch
   * @param check the start of its hash chain
   * @param discard the ID under which its names are kept
   */
  public record Version(Name apex, long epoch, long id, long sequence, int check, String discard) {}

  private final FeedRow row;

  public ReplacedNames(FeedRow row) {
    this.row = row;
  }

  /** The versions that the origin has yet to compare. */
  public List<Version> open() {
    return List.copyOf(row.replacedNames);
  }

  public void add(Version version) {
    row.replacedNames.add(version);
    row.replacedAsked = null;
  }

  /** Removes and returns the open versions that pass the test. */
  public List<Version> settle(Predicate<Version> test) {
    List<Version> settled = row.replacedNames.stream().filter(test).toList();
    row.replacedNames.removeIf(test);
    return settled;
  }

  /** Notes a question to the origin, and returns whether it differs from the last. */
  public boolean ask(Inquiries.Question question) {
    boolean news = !question.equals(row.replacedAsked);
    row.replacedAsked = question;
    return news;
  }

  /** The zones whose replaced names were of another history. An adoption clears them. */
  public Set<Name> forked() {
    return Collections.unmodifiableSet(row.replacedForks);
  }

  public void addFork(Name apex) {
    row.replacedForks.add(apex);
  }

  public void clearForks() {
    row.replacedForks.clear();
  }
}
