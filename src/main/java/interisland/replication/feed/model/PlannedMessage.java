package interisland.replication.feed.model;

import interisland.replication.feed.state.Moment;
import interisland.replication.feed.wire.Context;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A planned message on its way into the log. It is encoded and committed once for all the
 * subscribers that are due the same, and stands in the {@link Pipeline} of each. The state loop
 * owns it.
 */
public final class PlannedMessage {
  final Pipeline.Plan plan;
  private final Context context;
  private final List<FeedSubscriber> subscribers;
  private final Runnable committed;
  private final Turnstile turnstile;
  private @Nullable Supplier<FeedCommand> command;
  private long bytes;
  private boolean proposed;
  private boolean abandoned;

  /** {@code committed} runs once the message has been committed. */
  public PlannedMessage(
      Context context,
      Turnstile turnstile,
      Pipeline.Plan plan,
      List<FeedSubscriber> subscribers,
      Runnable committed) {
    this.context = context;
    this.turnstile = turnstile;
    this.plan = plan;
    this.subscribers = subscribers;
    this.committed = committed;
    bytes = plan.bytes();
  }

  long bytes() {
    return bytes;
  }

  boolean isProposed() {
    return proposed;
  }

  public void start(Feed feed, Encodings encodings) {
    FeedSubscriber first = subscribers.getFirst();
    long generation = first.state.generation;
    long listFrom = first.pipeline.listSent(first);
    SortedMap<String, Long> others = new TreeMap<>();
    subscribers.stream().skip(1).forEach(each -> others.put(each.island, each.state.generation));
    for (FeedSubscriber subscriber : subscribers) {
      if (plan.listTo() != listFrom) {
        subscriber.pipeline.bulletinAt = context.replica().clock().now();
      }
      subscriber.pipeline.drafts.add(this);
    }
    Moment beatAt = plan.listTo() == listFrom ? null : feed.heartbeat.madeAfter();
    Function<byte[], FeedCommand.Send> send =
        message ->
            new FeedCommand.Send(
                feed.origin,
                first.island,
                generation,
                listFrom,
                plan.listTo(),
                plan.lane(),
                plan.moves(),
                beatAt,
                plan.instalment() == null ? null : plan.instalment().marks(),
                message);
    if (plan.message() == null) {
      context
          .replica()
          .loop()
          .execute(
              () -> {
                command = () -> new FeedCommand.SendPart(send.apply(new byte[0]), others);
                proposeInTurn();
              });
      return;
    }
    encodings.encode(
        feed,
        plan,
        message -> {
          command =
              () ->
                  context.transport().keepsBody(message.digest())
                      ? new FeedCommand.SendKept(send.apply(message.digest()), others)
                      : others.isEmpty()
                          ? send.apply(message.bytes())
                          : new FeedCommand.SendAlike(send.apply(message.bytes()), others);
          bytes = message.bytes().length;
          proposeInTurn();
        });
  }

  private void proposeInTurn() {
    if (command == null
        || !subscribers.stream().allMatch(each -> equals(each.pipeline.nextToPropose()))) {
      return;
    }
    proposed = true;
    Supplier<FeedCommand> ready = command;
    turnstile.enter(subscribers.size(), () -> context.propose(ready.get(), this::ended));
    for (FeedSubscriber subscriber : subscribers) {
      PlannedMessage next = subscriber.pipeline.nextToPropose();
      if (next != null) {
        next.proposeInTurn();
      }
    }
  }

  private void ended(boolean applied) {
    turnstile.leave(subscribers.size());
    if (applied) {
      subscribers.forEach(each -> each.pipeline.drafts.remove(this));
      committed.run();
    } else {
      abandon();
    }
  }

  /** Cancels these subscribers' planned messages, recursively. */
  private void abandon() {
    if (abandoned) {
      return;
    }
    abandoned = true;
    for (FeedSubscriber subscriber : subscribers) {
      plan.moves().forEach(move -> subscriber.due.add(move.id()));
      List<PlannedMessage> all = List.copyOf(subscriber.pipeline.drafts);
      subscriber.pipeline.drafts.clear();
      subscriber.pipeline.last = null;
      all.forEach(PlannedMessage::abandon);
    }
  }
}
