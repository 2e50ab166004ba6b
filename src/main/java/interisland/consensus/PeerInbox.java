package interisland.consensus;

import interisland.codec.MalformedException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Brings peers' messages from the network's threads to the raft loop. Past its limit it drops them,
 * as a network may.
 */
final class PeerInbox {
  private static final long MAX_BYTES = 32 << 20;

  private final Member self;
  private final Surroundings around;
  private final Peers peers;
  private final Consumer<Runnable> guard;
  private final BiConsumer<Member, Message> handler;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** {@code guard} runs each delivery, unless the node has closed. */
  PeerInbox(
      Member self,
      Surroundings around,
      Peers peers,
      Consumer<Runnable> guard,
      BiConsumer<Member, Message> handler) {
    this.self = self;
    this.around = around;
    this.peers = peers;
    this.guard = guard;
    this.handler = handler;
  }

  void listen(Consumer<Member> hungUp) {
    around.network().onHangUp(bytes -> queue(bytes, (sender, _) -> hungUp.accept(sender)));
    around.network().listen(bytes -> queue(bytes, handler));
  }

  private void queue(byte[] bytes, BiConsumer<Member, Message> taker) {
    if (queuedBytes.get() < MAX_BYTES) {
      queuedBytes.addAndGet(bytes.length);
      around
          .raft()
          .executeHere(
              () -> {
                queuedBytes.addAndGet(-bytes.length);
                guard.accept(() -> deliver(bytes, taker));
              });
    }
  }

  private void deliver(byte[] bytes, BiConsumer<Member, Message> taker) {
    try {
      Envelope envelope = Envelope.decode(bytes);
      if (peers.admit(envelope)) {
        taker.accept(envelope.sender(), envelope.message());
      }
    } catch (MalformedException e) {
      Trouble.PEER_PROTOCOL.report(around.alarms(), self, e.getMessage());
    }
  }
}
