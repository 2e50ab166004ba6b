package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.dtn.link.Ranges;
import java.util.ArrayList;
import java.util.List;

/** The state of the messages between this island and one other. It is stored as Cbor. */
final class PeerStreams {
  /** One channel, both ways. Numbers count fragments. Most are unused, and then store nothing. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Streams {
    public long next;

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public Ranges unacknowledged = new Ranges();

    /** When the first unacknowledged fragment became the first, or was last sent again. */
    public long stalledSince;

    /** When the first unacknowledged fragment became the first, or 0 with none. */
    public long unacknowledgedSince;

    /** The fragments below this were written before the other's epoch was known. */
    public long unnamedBelow;

    /** How many {@link SharedBodies} this stream holds. */
    public long shares;

    public long delivered;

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

    void forgetIncoming() {
      delivered = 0;
      received = new Ranges();
      ends = new Ranges();
      awaited.clear();
    }
  }

  public String island = "";
  public long ourEpoch;

  /** When we last found that we had forgotten messages within an epoch, or 0. */
  public long startedOverAt;

  /** Whether this island has been restored since {@link #startedOverAt}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean restoredSince;

  /**
   * Whether it has sent what may be meant for an earlier life of ours. All of its fragments that
   * name no epoch are then refused, since only that makes it send them again at once.
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public boolean wroteBeforeOurEpoch;

  /** The other island's epoch, or 0 until we have heard from it. */
  public long theirEpoch;

  public boolean outgoingRenewed;
  public boolean incomingRenewed;
  public boolean owesAck;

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

  void heardEpoch(long epoch) {
    if (theirEpoch == 0) {
      channels.forEach(streams -> streams.unnamedBelow = streams.next);
    }
    theirEpoch = epoch;
  }

  /**
   * Whether the other island has answered, but kept none of the fragments that named no epoch. An
   * island that may have had an earlier life does that.
   */
  boolean refusedUnnamed() {
    return acks > 0
        && channels.stream()
            .allMatch(each -> each.unacknowledged.count(0, each.unnamedBelow) == each.unnamedBelow);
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
