package interisland.cluster.raft;

import interisland.base.codec.MalformedException;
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
  private final Environment around;
  private final Peers peers;
  private final Consumer<Runnable> guard;
  private final BiConsumer<Member, PeerMessage> handler;
  private final Consumer<Switched> switched;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** {@code guard} runs each delivery, unless the node has closed. */
  PeerInbox(
      Member self,
      Environment around,
      Peers peers,
      Consumer<Runnable> guard,
      BiConsumer<Member, PeerMessage> handler,
      Consumer<Switched> switched) {
    this.switched = switched;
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

  private void queue(byte[] bytes, BiConsumer<Member, PeerMessage> taker) {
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

  private void deliver(byte[] bytes, BiConsumer<Member, PeerMessage> taker) {
    try {
      if (Switched.isOne(bytes)) {
        switched.accept(Switched.decode(bytes));
        return;
      }
      PeerEnvelope envelope = PeerEnvelope.decode(bytes);
      if (peers.admit(envelope)) {
        taker.accept(envelope.sender(), envelope.message());
      }
    } catch (MalformedException e) {
      NodeAlarm.PEER_PROTOCOL.report(around.alarms(), self, e.getMessage());
    }
  }
}
