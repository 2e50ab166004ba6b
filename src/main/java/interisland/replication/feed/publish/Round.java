package interisland.replication.feed.publish;

import interisland.dtn.stream.Transport;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.wire.SessionStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which of the subscribers that lack something may be sent one more message. Those behind one
 * neighbour go together or not at all: one that fell a message behind would share none with the
 * others until the backlog ended. The state loop owns it.
 */
final class Round {
  private final Transport transport;
  private final Map<String, Long> knownRooms;
  private final Predicate<String> isAlone;
  private final List<FeedSubscriber> waiting;
  private final Map<SessionStream, Set<String>> waysWithRoom = new EnumMap<>(SessionStream.class);

  /**
   * @param knownRooms spare a question about the quick lane, and are taken out as they do
   * @param isAlone tests whether no other island can share an island's way
   */
  Round(
      Transport transport,
      Map<String, Long> knownRooms,
      List<FeedSubscriber> waiting,
      Predicate<String> isAlone) {
    this.knownRooms = knownRooms;
    this.isAlone = isAlone;
    this.transport = transport;
    this.waiting = waiting;
  }

  boolean hasRoom(FeedSubscriber subscriber, SessionStream lane) {
    return hasOwnRoom(subscriber, lane)
        || (waiting.size() > 1
            && !subscriber.pipeline.isOverfull()
            && !isAlone.test(subscriber.island)
            && transport
                .way(subscriber.island, lane.channel)
                .filter(way -> waysWithRoom.computeIfAbsent(lane, this::findWays).contains(way))
                .isPresent());
  }

  private boolean hasOwnRoom(FeedSubscriber subscriber, SessionStream lane) {
    Long known = lane == SessionStream.QUICK ? knownRooms.remove(subscriber.island) : null;
    return !subscriber.pipeline.isFull()
        && (known != null ? known : transport.room(subscriber.island, lane.channel))
            > subscriber.pipeline.bytes();
  }

  private Set<String> findWays(SessionStream lane) {
    return waiting.stream()
        .filter(subscriber -> hasOwnRoom(subscriber, lane))
        .flatMap(subscriber -> transport.way(subscriber.island, lane.channel).stream())
        .collect(Collectors.toSet());
  }
}
