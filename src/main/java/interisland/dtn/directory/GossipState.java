package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** Where the directory's exchange with one other party stands. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class GossipState {
  static final long NOTHING = -1;

  String name = "";

  /** The party's latest life, and how far we have read its log in that life. */
  long life;

  long read;

  /** How far the party said that we had to read, when it first acknowledged our present life. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable Long owed;

  /** How far we have sent the party our log, and how far it says that it has read. */
  long sent = NOTHING;

  long confirmed = NOTHING;

  /** Our log from what it has confirmed up to here came from it, and is not sent back. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long gave;

  /**
   * The party was founded from our directory at this position, and so knows the parties that had
   * joined.
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long foundedAt;

  /** Whether the party has yet to acknowledge an empty batch, and whether it has just done so. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hailed;

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean listening;

  /** Whether the party takes us for a neighbour by an old plan, and has yet to get our log. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean strayed;

  /** The version of our keys that the party knows, and the one that we last asked about. */
  long keysKnown = NOTHING;

  long keysAsked = NOTHING;

  /** When we last sent what needs an answer, and how often we have done so unanswered. */
  long sentAt;

  int repeats;

  /**
   * The party or this island has begun a new life, and each reads the other's log from its start.
   */
  void restart() {
    read = 0;
    owed = null;
    offerAgain();
  }

  void offerAgain() {
    sent = NOTHING;
    confirmed = NOTHING;
    repeats = 0;
    hailed = false;
    gave = 0;
  }

  /** Whether we have read all that the party had for us when it heard of our present life. */
  boolean hasReturnedAll() {
    return owed != null && read >= owed;
  }

  /** How far the party is known to have our log. */
  long has() {
    return gave == 0 ? confirmed : Math.max(confirmed, gave);
  }
}
