package interisland.cluster.message;

import interisland.base.codec.MalformedException;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Brings peers' messages from the network's threads to the raft loop. Past its limit it drops them,
 * as a network may.
 */
public final class PeerInbox {
  private static final long MAX_BYTES = HeapBudget.PROCESS.bytesFor(Share.PEER_MESSAGES);

  /**
   * A message of about a chunk's size has more behind it, which its thread had better go on to
   * decrypt. Effects are longer, and come one at a time.
   */
  private static final int CHUNK_BYTES = 128 << 10;

  private final Member self;
  private final Environment environment;
  private final Peers peers;
  private final Consumer<Runnable> guard;
  private final BiConsumer<Member, PeerMessage> handler;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** {@code guard} runs each delivery, unless the node has closed. */
  public PeerInbox(
      Member self,
      Environment environment,
      Peers peers,
      Consumer<Runnable> guard,
      BiConsumer<Member, PeerMessage> handler) {
    this.self = self;
    this.environment = environment;
    this.peers = peers;
    this.guard = guard;
    this.handler = handler;
  }

  public void listen(Consumer<Member> hungUp) {
    environment
        .network()
        .onHangUp(bytes -> queue(bytes, false, (sender, _) -> hungUp.accept(sender)));
    environment.network().listen(bytes -> queue(bytes, true, handler));
  }

  private void queue(byte[] bytes, boolean isNew, BiConsumer<Member, PeerMessage> taker) {
    if (queuedBytes.get() < MAX_BYTES) {
      queuedBytes.addAndGet(bytes.length);
      Runnable delivery =
          () -> {
            queuedBytes.addAndGet(-bytes.length);
            guard.accept(() -> deliver(bytes, isNew, taker));
          };
      if (bytes.length < CHUNK_BYTES || bytes.length >= EffectLog.READ_BYTES) {
        environment.raft().executeHere(delivery);
      } else {
        environment.raft().execute(delivery);
      }
    }
  }

  private void deliver(byte[] bytes, boolean isNew, BiConsumer<Member, PeerMessage> taker) {
    try {
      PeerEnvelope envelope = PeerEnvelope.decode(bytes);
      PeerMessage message = peers.admit(envelope, isNew);
      if (message != null) {
        taker.accept(envelope.sender(), message);
      }
    } catch (MalformedException e) {
      NodeAlarm.PEER_PROTOCOL.report(environment.alarms(), self, e.getMessage());
    }
  }
}
