package interisland.partial;

import interisland.post.Post;
import interisland.state.Chore;
import interisland.state.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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

  void answer(String island, Partials.Resolver resolver, Consumer<ReplyWriter> writing) {
    Subscriber subscriber = subscriptions.subscriber(island);
    if (!subscriber.isLeaving()) {
      writing.accept(new ReplyWriter(replica, post, subscriptions, subscriber, resolver));
    }
  }

  void read(String from, byte[] bytes) {
    Request.Letter letter = Request.readLetter(bytes);
    Subscriber subscriber = subscriptions.subscriber(from);
    letter.requests().forEach(subscriber.asked::add);
    if (letter.time() > subscriber.written.heard) {
      subscriber.written.heard = letter.time();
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
    Subscriber subscriber = subscriptions.subscriber(command.island());
    Sweep sweep = subscriber.sweep();
    if (sweep != null) {
      sweep.apply(command, replica, post, subscriptions, subscriber);
    }
  }

  private List<Chore> choresFor(String island) {
    LinkShare share = new LinkShare(replica, post);
    ReplyPace pace = new ReplyPace(replica, post, share);
    return List.of(
        chore(island, pace::next),
        chore(island, pace::nextInBulk),
        chore(island, new SweepPace(replica, post, share, subscriptions)::next));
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
      Answering.this.read(from, letter);
    }

    @Override
    public void restarted(String island) {
      subscriptions.forget(island);
    }
  }
}
