package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.codec.MalformedException;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.Replica;
import interisland.dtn.stream.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The origin's side: other islands' requests, and the replies. The state loop owns it. */
final class Answering {
  private final Replica replica;
  private final Transport post;
  private final Subscriptions subscriptions;
  private final Consumer<ShownSerial> passing;
  private final Map<String, List<LeaderTask>> chores = new HashMap<>();

  Answering(
      Replica replica, Transport post, Subscriptions subscriptions, Consumer<ShownSerial> passing) {
    this.passing = passing;
    this.replica = replica;
    this.post = post;
    this.subscriptions = subscriptions;
    post.listen(Transport.Channel.REQUEST, new Requests());
  }

  void lead() {
    for (NameSubscriber subscriber : subscriptions.subscribers()) {
      chores.computeIfAbsent(subscriber.island, this::choresFor).forEach(LeaderTask::lead);
    }
  }

  void answer(String island, Partials.Resolver resolver, Consumer<ReplyWriter> writing) {
    NameSubscriber subscriber = subscriptions.subscriber(island);
    if (!subscriber.isLeaving()) {
      writing.accept(new ReplyWriter(replica, post, subscriptions, subscriber, resolver));
    }
  }

  void read(String from, byte[] bytes) {
    if (replica.format() > 2 && new ByteReader(bytes).u8() == Receipt.TAG) {
      subscriptions.subscriber(from).written.received(Receipt.read(bytes));
      return;
    }
    if (replica.format() > 3 && new ByteReader(bytes).u8() == ShownSerial.TAG) {
      passing.accept(ShownSerial.read(bytes));
      return;
    }
    NameRequest.StreamMessage message = NameRequest.readMessage(bytes);
    if (replica.format() < 3
        && message.requests().stream().anyMatch(each -> each.comparison() != null)) {
      throw new MalformedException("a request has an unknown turn");
    }
    NameSubscriber subscriber = subscriptions.subscriber(from);
    message.requests().forEach(subscriber.asked::add);
    if (message.time() > subscriber.written.heard) {
      subscriber.written.heard = message.time();
      subscriber.written.save();
    }
  }

  void beginSweep(PartialCommand.BeginSweep command) {
    boolean readsDigests = post.format(command.island()) > 1;
    Sweep.begin(
        replica,
        subscriptions,
        subscriptions.subscriber(command.island()),
        command.apex(),
        readsDigests);
  }

  void sweepOn(PartialCommand.SweepOn command) {
    NameSubscriber subscriber = subscriptions.subscriber(command.island());
    Sweep sweep = subscriber.sweep();
    if (sweep != null) {
      sweep.apply(command, replica, post, subscriptions, subscriber);
    }
  }

  private List<LeaderTask> choresFor(String island) {
    LinkShare share = new LinkShare(replica, post);
    ReplyPace pace = new ReplyPace(replica, post, share);
    return List.of(
        chore(island, pace::next),
        chore(island, pace::nextInBulk),
        chore(island, new SweepPace(replica, post, share, subscriptions)::next));
  }

  private LeaderTask chore(String island, Function<NameSubscriber, @Nullable PartialCommand> next) {
    return new LeaderTask(
        replica,
        () -> {
          NameSubscriber subscriber = subscriptions.find(island);
          return subscriber == null ? null : next.apply(subscriber);
        });
  }

  private final class Requests implements Transport.Reader {
    @Override
    public void read(String from, byte[] message) {
      Answering.this.read(from, message);
    }

    @Override
    public void restarted(String island) {
      subscriptions.forget(island);
    }
  }
}
