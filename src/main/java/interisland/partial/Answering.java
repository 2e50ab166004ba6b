package interisland.partial;

import interisland.post.Post;
import interisland.state.Chore;
import interisland.state.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The origin's side: other islands' requests, and the replies. The state loop owns it. */
final class Answering {
  private final Replica replica;
  private final Post post;
  private final Subscriptions subscriptions;
  private final Map<String, List<Chore>> chores = new HashMap<>();

  Answering(Replica replica, Post post, Subscriptions subscriptions) {
    this.replica = replica;
    this.post = post;
    this.subscriptions = subscriptions;
    post.listen(Post.Channel.REQUEST, new Requests());
  }

  void lead() {
    for (Subscriber subscriber : subscriptions.subscribers()) {
      chores.computeIfAbsent(subscriber.island, this::choresFor).forEach(Chore::lead);
    }
  }

  void answer(PartialCommand.Answer command, Partials.Resolver resolver) {
    Subscriber subscriber = subscriptions.subscriber(command.island());
    if (subscriber.isLeaving()) {
      return;
    }
    Reply reply =
        new ReplyWriter(replica, subscriptions, subscriber, resolver, post.format(command.island()))
            .write(command.maxBytes(), command.heartbeat());
    if (reply != null) {
      reply.send(post, command.island());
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
    Subscriber subscriber = subscriptions.subscriber(command.island());
    Sweep sweep = subscriber.sweep();
    if (sweep != null) {
      sweep.apply(command, replica, post, subscriptions, subscriber);
    }
  }

  private List<Chore> choresFor(String island) {
    return List.of(
        chore(island, new ReplyPace(replica, post)::next),
        chore(island, new SweepPace(replica, post, subscriptions)::next));
  }

  private Chore chore(String island, Function<Subscriber, @Nullable PartialCommand> next) {
    return new Chore(
        replica,
        () -> {
          Subscriber subscriber = subscriptions.find(island);
          return subscriber == null ? null : next.apply(subscriber);
        });
  }

  private final class Requests implements Post.Reader {
    @Override
    public void read(String from, byte[] letter) {
      List<Request> requests = Request.readLetter(letter);
      Subscriber subscriber = subscriptions.subscriber(from);
      requests.forEach(subscriber.asked::add);
    }

    @Override
    public void restarted(String island) {
      subscriptions.forget(island);
    }
  }
}
