package interisland.replication.partial.ask;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.state.Moment;
import interisland.replication.partial.wire.Envelope;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Wanting;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The island that is asked for one origin's names, and what is known of those that could be. The
 * state loop owns it.
 */
public final class Source {
  /** All that is stored. An island that was upgraded has no row, and asks the origin in term 0. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class State {
    /** The hub that is asked, or null for the origin. */
    volatile @Nullable String hub;

    long term;
    long lastTerm;

    /** Whether nothing has ever been asked for, so that there is no source to leave. */
    boolean unused;

    /** Whether the origin has shown that it knows terms, so that it can be left. */
    boolean originKnowsTerms;

    /** The mission time of the last inquiry to the origin, or 0. */
    long originInquiredAt;

    /** The hub that was last inquired of, at which mission time, and its answer if one has come. */
    @Nullable String candidate;

    long inquiredAt;
    @Nullable Boolean willing;

    /** The elapsed times at which the present term began, and until which no hub is joined. */
    long since;

    long directUntil;

    /** How many hubs in a row were left soon after they were joined. */
    int failures;

    /** When the origin last confirmed the partial replicas, if it has since 0.7. */
    @Nullable Moment confirmed;

    /** The shared zones that the present source has been told are wanted. */
    List<Name> wanted = List.of();

    /** How many of those were then known to be shared. */
    long shared;

    RequestTimes times = new RequestTimes();
  }

  final State state;
  private final Store store;
  private final String origin;

  Source(Store store, String origin) {
    this.store = store;
    this.origin = origin;
    byte[] row = store.get(key());
    state = row == null ? new State() : Cbor.decode(row, State.class);
  }

  /** Any thread may call. */
  public String peer() {
    return Objects.requireNonNullElse(state.hub, origin);
  }

  public boolean isHub() {
    return state.hub != null;
  }

  public @Nullable Moment confirmed() {
    return state.confirmed;
  }

  void noteConfirmed(Moment moment) {
    state.confirmed = moment;
    save();
  }

  /** See {@link RequestTimes#note}. */
  void noteTime(long now) {
    state.times.note(now);
    save();
  }

  /** Sends requests or a receipt in the present term. */
  void send(Transport transport, Transport.Channel channel, byte[] message) {
    send(transport, channel, message, false);
  }

  void send(Transport transport, Transport.Channel channel, byte[] message, boolean upkeep) {
    if (state.unused) {
      state.unused = false;
      save();
    }
    transport.send(
        peer(),
        channel,
        Envelope.around(Envelope.Kind.ASKING, origin, state.term, message),
        upkeep);
  }

  /** Tells the source of which shared zones every name is wanted. */
  void want(Transport transport, List<Name> apexes, long shared) {
    state.shared = shared;
    state.wanted = apexes;
    save();
    send(transport, Transport.Channel.REQUEST, new Wanting(apexes).toBytes());
  }

  /** Whether a message from that island is of the present term. */
  boolean isPresent(String from, long term) {
    return from.equals(peer()) && term == state.term;
  }

  void save() {
    store.put(key(), Cbor.encode(state));
  }

  private byte[] key() {
    return PartialTable.SOURCES.key(origin).toBytes();
  }
}
