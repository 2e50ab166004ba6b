package interisland.post;

import interisland.consensus.ReplicatedLog;
import interisland.link.Arrival;
import interisland.link.Link;
import interisland.link.Parcel;
import interisland.link.Progress;
import interisland.state.Replica;
import interisland.time.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Parcels that have reached this node and are not yet in the log. Every gateway hears a ground
 * station's datagrams, so a new leader already has what the old one had not committed. A follower
 * proposes parcels itself when nobody else does, as when a neighbour sends to it alone. The link
 * loop owns it.
 */
final class Intake implements Link.Keeper {
  /** About 45 MB. More are turned away, and come again. */
  private static final int MAX_WAITING = 32_768;

  private static final int BATCH = 128;
  private static final long FOLLOWER_PATIENCE_MS = 1000;
  private static final long POLL_MS = 100;

  /** Gathers a few datagrams into each log entry. */
  private static final long GATHER_MS = 10;

  /** After a lull, only what was sent together is gathered. */
  private static final long FIRST_GATHER_MS = 2;

  private static final long LULL_MS = 250;

  private record Id(String neighbour, int session, long sequence) {
    static Id of(Arrival arrival) {
      return new Id(arrival.neighbour(), arrival.session(), arrival.sequence());
    }
  }

  private record Waiting(Arrival arrival, long since) {}

  /** Each has at most one command under way. */
  private static final class Line {
    final Map<Id, Waiting> waiting = new LinkedHashMap<>();
    boolean busy;
    long lullAt = Long.MIN_VALUE;
  }

  private final Replica replica;
  private final Loop loop;
  private final long proposer;
  private final Line urgent = new Line();
  private final Line bulk = new Line();
  private final Map<String, Long> takenByOthersAt = new HashMap<>();
  private long term;

  Intake(Replica replica, Loop loop, long proposer) {
    this.replica = replica;
    this.loop = loop;
    this.proposer = proposer;
  }

  @Override
  public boolean arrived(Arrival arrival) {
    Line line = Parcel.read(arrival.parcel()).priority() < Parcel.BULK_PRIORITY ? urgent : bulk;
    if (line.waiting.size() >= MAX_WAITING) {
      return false;
    }
    line.waiting.put(Id.of(arrival), new Waiting(arrival, millis()));
    proposeIn(millis() >= line.lullAt ? FIRST_GATHER_MS : GATHER_MS, line);
    line.lullAt = millis() + LULL_MS;
    return true;
  }

  @Override
  public void progressed(Progress progress) {
    report(new PostCommand.Sent(term, progress));
  }

  /** A sender does not look again at what it has let go, so while it leads the news must get in. */
  private void report(PostCommand.Sent sent) {
    var _ =
        replica
            .propose(sent)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && replica.log().role() == ReplicatedLog.Role.LEADER) {
                    loop.schedule(POLL_MS, () -> report(sent));
                  }
                });
  }

  void leadAs(long next) {
    term = next;
  }

  /** A command with this parcel was applied. */
  void settled(Arrival arrival, long by) {
    urgent.waiting.remove(Id.of(arrival));
    bulk.waiting.remove(Id.of(arrival));
    if (by != proposer) {
      takenByOthersAt.put(arrival.neighbour(), millis());
    }
  }

  private void proposeIn(long delayMs, Line line) {
    if (!line.busy && !line.waiting.isEmpty()) {
      line.busy = true;
      loop.schedule(delayMs, () -> propose(line));
    }
  }

  private void propose(Line line) {
    boolean leads = replica.log().role() == ReplicatedLog.Role.LEADER;
    long before = millis() - FOLLOWER_PATIENCE_MS;
    List<Arrival> batch =
        line.waiting.values().stream()
            .limit(BATCH)
            .filter(
                waiting ->
                    leads
                        || (waiting.since < before
                            && takenByOthersAt.getOrDefault(waiting.arrival.neighbour(), before)
                                <= before))
            .map(Waiting::arrival)
            .toList();
    if (batch.isEmpty() || replica.log().diskNearlyFull()) {
      carryOn(POLL_MS, line);
      return;
    }
    var _ =
        replica
            .propose(new PostCommand.Receive(proposer, batch))
            .whenCompleteAsync(
                (_, failure) ->
                    carryOn(
                        failure != null ? POLL_MS : batch.size() == BATCH ? 0 : GATHER_MS, line),
                loop);
  }

  private void carryOn(long delayMs, Line line) {
    line.busy = false;
    proposeIn(delayMs, line);
  }

  private long millis() {
    return loop.nanos() / 1_000_000;
  }
}
