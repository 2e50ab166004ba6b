package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.dtn.link.frame.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of the messages between this island and one other. {@link StreamRow} stores it. */
final class PeerStreams {
  /** One channel, both ways. Numbers count fragments. Most are unused, and then store nothing. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Streams {
    public long next;

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public Ranges unacknowledged = new Ranges();

    /** Those of them that only {@link SharedBodies} has, and the outbox does not. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public Ranges onlyShared = new Ranges();

    /** When the first unacknowledged fragment became the first, or was last sent again. */
    public long stalledSince;

    /** When the first unacknowledged fragment became the first, or 0 with none. */
    public long unacknowledgedSince;

    /** The fragments below this were written before the other's epoch was known. */
    public long unnamedBelow;

    /** How many {@link SharedBodies} this stream holds. */
    public long shares;

    public long delivered;

    /** Of the messages up to {@link #next}, and of those up to {@link #delivered}. */
    public @Nullable Tally written;

    public @Nullable Tally taken;

    /** The fragment from which our messages have a {@link MessageCheck}, if any does. */
    public @Nullable Long checkedFrom;

    /** Whether a message with one has been delivered, so that all later ones must have one. */
    public boolean takesChecks;

    /** The sender's tally at a place that has yet to be delivered. */
    public Tally.@Nullable Reading expected;

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public Ranges received = new Ranges();

    /** The fragments received and not yet delivered that end a message. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public Ranges ends = new Ranges();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<SharedPayloads.Awaited> awaited = new ArrayList<>();

    /**
     * The mean size of the unacknowledged fragments. It is not stored, and only paces the leader.
     */
    private double fragmentBytes;

    void addFragment(int bytes) {
      unacknowledged.add(next);
      fragmentBytes += (bytes - fragmentBytes) / unacknowledged.size();
    }

    /** The first unacknowledged fragment has changed. */
    void advanced(long time) {
      stalledSince = time;
      unacknowledgedSince = !unacknowledged.isEmpty() ? time : 0;
    }

    /** An estimate, which is too low for a round trip after a restart. */
    long unacknowledgedBytes() {
      return (long) (fragmentBytes * unacknowledged.size());
    }

    boolean hasWholeMessage() {
      return ends.first() < received.firstAbsent(0);
    }

    /** Every fragment of ours below this has been acknowledged. */
    long settled() {
      return Math.min(next, unacknowledged.first());
    }

    /** Compares the receiver's tally with ours, if it has read all that we have written. */
    boolean wasReadAs(Tally.Reading theirs) {
      return written == null || theirs.fragments() != next || !written.contradicts(theirs);
    }

    /** Whether the receiver passed over our first check, and so cannot read the later ones. */
    boolean wasReadUnchecked(Tally.Reading theirs) {
      return written != null
          && checkedFrom != null
          && theirs.fragments() > checkedFrom
          && theirs.since() > checkedFrom;
    }

    /** Compares the sender's tally with ours, once delivery has reached it. */
    boolean isAsExpected() {
      Tally.Reading theirs = expected;
      if (theirs == null || theirs.fragments() > delivered) {
        return true;
      }
      expected = null;
      return taken == null || theirs.fragments() < delivered || !taken.contradicts(theirs);
    }

    void forgetIncoming() {
      taken = null;
      takesChecks = false;
      expected = null;
      delivered = 0;
      received = new Ranges();
      ends = new Ranges();
      awaited.clear();
    }
  }

  public String island = "";
  public long ourEpoch;

  /** When we last started the streams again within an epoch, or 0. */
  public long startedOverAt;

  /** Whether this island has been restored since {@link #startedOverAt}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean restoredSince;

  /** Whether that start was only because the other island had run 0.5. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean startedOverForThem;

  /** Whether another island has shown a rollback, and these streams have not restarted since. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean mayShowKnownRollback;

  /** The other island's epoch, or 0 until we have heard from it. */
  public long theirEpoch;

  /** Its real epoch, if it has said that {@link #theirEpoch} is only a start over; or 0. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public long theirTrueEpoch;

  public boolean outgoingRenewed;
  public boolean incomingRenewed;
  public boolean owesAck;

  /** Whether its acknowledgements have {@link Tallies}, so that it reads ours too. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean tallies;

  /** See {@link Transport#isOutdated}. A restore of either island does not change it. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean outdated;

  /** Whether we have sent it {@link Tallies}, since it was last found not to read them. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean sentTallies;

  /** Whether it has sent two versions of a stream. Nothing more is read until it starts over. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean differs;

  /** Set when we were restored, until the readers have been told. */
  public boolean owesRestart;

  /** Counts the other island's acknowledgements, which show that it is alive. */
  public long acks;

  /** The mission time of its last packet, or 0. */
  public long heardAt;

  /** The mission time of our first message after that, or 0. */
  public long unansweredSince;

  public Timeliness timeliness = new Timeliness();

  public Pulses pulses = new Pulses();

  public List<Streams> channels = List.of();

  /** What our stream frames give as our epoch. */
  long announcedEpoch() {
    return Math.max(ourEpoch, startedOverAt);
  }

  /** Whether the other island has shown that ours went back in time, in this epoch. */
  boolean needsRestore() {
    return startedOverAt > ourEpoch && !restoredSince && !startedOverForThem;
  }

  /** The tallies are those of the frame that gave the epoch, if it has any. */
  void heardEpoch(long epoch, @Nullable Tallies theirs) {
    if (theirs != null || epoch != theirEpoch) {
      theirTrueEpoch = theirs == null ? 0 : theirs.trueEpoch();
    }
    if (theirEpoch == 0) {
      channels.forEach(streams -> streams.unnamedBelow = streams.next);
    }
    theirEpoch = epoch;
  }

  /**
   * Whether the other island has answered, but refused a channel's fragments that named no epoch.
   * One that has had an earlier life refuses all, and any refuses those that are older than itself.
   */
  boolean refusedUnnamed(Transport.Channel channel) {
    Streams streams = on(channel);
    long dated = StreamState.isTimed(channel) ? streams.unacknowledgedSince : ourEpoch;
    return acks > 0
        && ((streams.settled() == 0 && dated < theirEpoch)
            || channels.stream()
                .allMatch(
                    each -> each.unacknowledged.count(0, each.unnamedBelow) == each.unnamedBelow));
  }

  /** Notes that it has gone back in time, unless it could not be told so. */
  void foundToDiffer() {
    if (tallies) {
      differs = true;
      owesAck = true;
      channels.forEach(streams -> streams.ends = new Ranges());
    }
  }

  /** Takes what it says that it has written. */
  void expect(Tallies theirs) {
    if (theirs.renewed() == incomingRenewed) {
      theirs
          .written()
          .forEach(
              (channel, reading) -> {
                on(channel).expected = Objects.requireNonNullElse(on(channel).expected, reading);
                check(channel);
              });
    }
  }

  void check(Transport.Channel channel) {
    if (!on(channel).isAsExpected()) {
      foundToDiffer();
    }
  }

  Streams on(Transport.Channel channel) {
    return channels.get(channel.code());
  }

  boolean hasMessage() {
    return channels.stream().anyMatch(Streams::hasWholeMessage);
  }

  long unacknowledged() {
    return channels.stream().mapToLong(streams -> streams.unacknowledged.size()).sum();
  }
}
