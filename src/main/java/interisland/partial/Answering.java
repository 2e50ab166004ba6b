package interisland.partial;

import interisland.post.Post;
import interisland.state.Chore;
import interisland.state.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The origin's side: other islands' requests, and the replies. The state loop owns it. */
final class Answering {
  private final Replica replica;
  private final Post post;
  private final Subscriptions subscriptions;
  private final Map<String, Chore> chores = new HashMap<>();

  Answering(Replica replica, Post post, Subscriptions subscriptions) {
    this.replica = replica;
    this.post = post;
    this.subscriptions = subscriptions;
    post.listen(Post.Channel.REQUEST, new Requests());
  }

  void lead() {
    for (Subscriber subscriber : subscriptions.subscribers()) {
      chores.computeIfAbsent(subscriber.island, this::choreFor).lead();
    }
  }

  void answer(PartialCommand.Answer command, Partials.Resolver resolver) {
    Subscriber subscriber = subscriptions.subscriber(command.island());
    Reply reply =
        new ReplyWriter(replica, subscriptions, subscriber, resolver)
            .write(command.maxBytes(), command.heartbeat());
    if (reply != null) {
      post.send(command.island(), Post.Channel.REPLY, reply.toBytes());
    }
  }

  private Chore choreFor(String island) {
    ReplyPace pace = new ReplyPace(replica, post);
    return new Chore(
        replica,
        () -> {
          Subscriber subscriber = subscriptions.find(island);
          return subscriber == null ? null : pace.next(subscriber);
        });
  }

  private final class Requests implements Post.Reader {
    @Override
    public void read(String from, byte[] letter) {
      List<Request> requests = Request.readLetter(letter);
      Subscriber subscriber = subscriptions.subscriber(from);
      requests.forEach(request -> subscriber.asked.add(request.toBytes()));
    }

    @Override
    public void restarted(String island) {
      subscriptions.forget(island);
    }
  }
}
