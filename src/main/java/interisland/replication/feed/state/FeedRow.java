package interisland.replication.feed.state;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.Seam;
import interisland.replication.feed.wire.SignedHeartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a feed's small facts, saved whole at each checkpoint. The fields' names are
 * part of the format. Each field is used by one class alone, which says what the field means:
 *
 * <ul>
 *   <li>the zone list: {@link LastHeartbeat}, {@link IncomingList}, {@link OwnList}, {@link
 *       RemnantList}, {@link SeamList};
 *   <li>the subscription: {@link Wants}, {@link UpstreamSession}, {@link Lanes}, {@link
 *       DueReports}, {@link FormerSessions};
 *   <li>zones in trouble: {@link Forks}, {@link Inquiries}, {@link Refills}, {@link Failures},
 *       {@link Comparisons}, {@link ReplacedNames}, {@link Gaps};
 *   <li>restores: {@link EpochOffer} for the origin's, {@link Recovery} for this island's;
 *   <li>zones that leave the list and go on: {@link Tails}, {@link Followers}, {@link Givers},
 *       {@link Told};
 *   <li>seals and copies: {@link Counter}, {@link OriginKeys}.
 * </ul>
 *
 * <p>Release 0.7 also kept here the facts that are now {@link
 * interisland.replication.feed.wire.ZoneRows}. Their owners empty those fields as they load.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class FeedRow {
  SignedHeartbeat beat = SignedHeartbeat.NONE;
  Moment beatAt = new Moment(0, 0);
  long datedAt;
  long version;
  long counter;
  long lastZoneId;
  List<String> keys = List.of();
  SortedSet<Long> unlisted = new TreeSet<>();
  List<ZonePattern> wanted = List.of();

  @JsonInclude(NON_EMPTY)
  List<ZonePattern> inherited = List.of();

  @JsonInclude(NON_EMPTY)
  SortedMap<String, List<ZonePattern>> departed = new TreeMap<>();

  @Nullable String upstream;
  long session;
  boolean open;
  boolean widened;
  boolean beating;
  boolean direct;

  @JsonInclude(NON_DEFAULT)
  long hubDoubtedAt;

  SortedMap<String, Long> formerSessions = new TreeMap<>();

  @JsonInclude(NON_NULL)
  FormerSessions.@Nullable Question question;

  long openedAt;
  long heardAt;
  long reportedAt;

  @JsonProperty("lettersReceived")
  long[] messagesReceived = new long[2];

  @JsonProperty("lettersComplete")
  long[] messagesComplete = new long[2];

  @JsonProperty("lettersApplied")
  long[] messagesApplied = new long[2];

  long parkedBytes;
  SortedSet<Long> unreported = new TreeSet<>();
  SortedSet<Long> copiesAsked = new TreeSet<>();
  SortedSet<Long> refills = new TreeSet<>();
  SortedSet<Long> forked = new TreeSet<>();
  long offeredEpoch = SignedHeartbeat.NO_EPOCH;
  long adoptedEpoch = SignedHeartbeat.NO_EPOCH;

  @JsonInclude(NON_NULL)
  @Nullable Intake intake;

  @JsonInclude(NON_EMPTY)
  List<Long> unoffered = List.of();

  @JsonInclude(NON_NULL)
  EpochOffer.@Nullable Restore carriedBetween;

  @Nullable String rejection;

  @JsonInclude(NON_EMPTY)
  SortedMap<Long, Integer> failed = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  NavigableSet<Long> retrying = new TreeSet<>();

  @JsonInclude(NON_DEFAULT)
  long failedAt;

  @JsonInclude(NON_NULL)
  @Nullable String failure;

  @JsonInclude(NON_EMPTY)
  SortedSet<Name> forkedPartials = new TreeSet<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<String, RemnantList.Heir> remnants = new TreeMap<>();

  @JsonInclude(NON_DEFAULT)
  boolean remnantsDue;

  @JsonInclude(NON_DEFAULT)
  long aheadMs;

  @JsonInclude(NON_DEFAULT)
  int trail;

  OwnList.Stamping stamper = OwnList.Stamping.FIRST;

  @JsonInclude(NON_NULL)
  @Nullable Long forgottenFrom;

  @JsonInclude(NON_DEFAULT)
  boolean startInDoubt;

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, Listing> doubted = new TreeMap<>();

  @JsonInclude(NON_NULL)
  Inquiries.@Nullable Question doubtsAsked;

  Unproven unproven = new Unproven();

  @JsonInclude(NON_EMPTY)
  SortedSet<Name> withdrawn = new TreeSet<>();

  @JsonInclude(NON_NULL)
  Inquiries.@Nullable Question forgottenAsked;

  @JsonInclude(NON_EMPTY)
  SortedSet<String> outrunBy = new TreeSet<>();

  @JsonInclude(NON_DEFAULT)
  boolean recovering;

  long restoredAt;
  boolean unconfirmed;

  @JsonInclude(NON_EMPTY)
  List<ReplacedNames.Version> replacedNames = new ArrayList<>();

  @JsonInclude(NON_EMPTY)
  SortedSet<Name> replacedForks = new TreeSet<>();

  @JsonInclude(NON_NULL)
  Inquiries.@Nullable Question replacedAsked;

  @JsonInclude(NON_NULL)
  @Nullable Resumptions resumptions;

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, Listing> draining = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, Forks.Stop> stoppedTails = new TreeMap<>();

  @JsonInclude(NON_NULL)
  Inquiries.@Nullable Question tailsAsked;

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, Tails.Tail> tails = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<String, SortedSet<Name>> tailsDue = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, Followers.Waiting> followers = new TreeMap<>();

  @JsonInclude(NON_DEFAULT)
  long reviewedHour;

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, SeamList.Row> seams = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedSet<Name> uncharted = new TreeSet<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, List<Seam>> reachedSeams = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<String, Givers.Asked> giversAsked = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<String, Control.Needed> authoritiesTold = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedSet<Name> tailsAwaitingHolder = new TreeSet<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<Long, Comparisons.Comparison> comparisons = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<Name, Carried> carried = new TreeMap<>();

  @JsonInclude(NON_EMPTY)
  SortedMap<Long, Gaps.Gap> refusedCopies = new TreeMap<>();

  @JsonInclude(NON_NULL)
  Gaps.@Nullable Gap lastSkip;

  @JsonInclude(NON_DEFAULT)
  boolean oldHub;

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean keepsSpareCopies;
}
