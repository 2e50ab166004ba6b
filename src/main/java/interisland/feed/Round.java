package interisland.feed;

import interisland.post.Post;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which of the subscribers that lack something may be sent one more letter. Those behind one
 * neighbour go together or not at all: one that fell a letter behind would share none with the
 * others until the backlog ended. The state loop owns it.
 */
final class Round {
  private final Post post;
  private final List<Subscriber> waiting;
  private final Map<Lane, Set<String>> waysWithRoom = new EnumMap<>(Lane.class);

  Round(Post post, List<Subscriber> waiting) {
    this.post = post;
    this.waiting = waiting;
  }

  boolean hasRoom(Subscriber subscriber, Lane lane) {
    return hasOwnRoom(subscriber, lane)
        || (waiting.size() > 1
            && !subscriber.pipeline.isOverfull()
            && post.way(subscriber.island, lane.channel)
                .filter(way -> waysWithRoom.computeIfAbsent(lane, this::findWays).contains(way))
                .isPresent());
  }

  private boolean hasOwnRoom(Subscriber subscriber, Lane lane) {
    return !subscriber.pipeline.isFull()
        && post.room(subscriber.island, lane.channel) > subscriber.pipeline.bytes();
  }

  private Set<String> findWays(Lane lane) {
    return waiting.stream()
        .filter(subscriber -> hasOwnRoom(subscriber, lane))
        .flatMap(subscriber -> post.way(subscriber.island, lane.channel).stream())
        .collect(Collectors.toSet());
  }
}
