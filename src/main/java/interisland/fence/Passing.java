package interisland.fence;

import interisland.health.Refusal;
import interisland.time.Loop;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Queries that this node, left behind, has passed to a peer. The fence loop owns it. */
final class Passing {
  private static final int MAX_OUTSTANDING = 512;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A peer that has just died still counts as responsive, so the others are asked after this. */
  private static final long SECOND_TRY_MS = 10;

  private record Passed(long since, CompletableFuture<byte[]> answer) {}

  private final Register register;
  private final Loop loop;
  private final FenceNetwork network;
  private final Wire wire;
  private final long channel;
  private final Map<Long, Passed> outstanding = new LinkedHashMap<>();
  private long number;
  private long lastAnswerer;

  Passing(Register register, Loop loop, FenceNetwork network, Wire wire, long channel) {
    this.loop = loop;
    this.register = register;
    this.network = network;
    this.wire = wire;
    this.channel = channel;
  }

  void pass(byte[] query, CompletableFuture<byte[]> answer) {
    Optional<Peer> furthest =
        register.peers().stream()
            .filter(Peer::responsive)
            .max(
                Comparator.<Peer>comparingLong(peer -> peer.built)
                    .thenComparing(peer -> peer.id == lastAnswerer));
    if (furthest.isEmpty()
        || outstanding.size() >= MAX_OUTSTANDING
        || query.length > Fence.MAX_PASSED_BYTES) {
      answer.completeExceptionally(unanswered());
      return;
    }
    long own = ++number;
    long built = register.built();
    outstanding.put(own, new Passed(loop.nanos(), answer));
    byte[] message = wire.write(Message.Kind.QUERY, channel, own, 0, query);
    network.send(furthest.get().member.address(), message);
    loop.schedule(
        SECOND_TRY_MS,
        () -> {
          if (outstanding.containsKey(own)) {
            register.peers().stream()
                .filter(
                    peer -> !peer.equals(furthest.get()) && peer.responsive() && peer.built > built)
                .forEach(peer -> network.send(peer.member.address(), message));
          }
        });
  }

  void receive(Message answer) {
    Passed passed = answer.channel() == channel ? outstanding.remove(answer.number()) : null;
    if (passed != null && answer.body().length == 0) {
      passed.answer().completeExceptionally(unanswered());
    } else if (passed != null) {
      lastAnswerer = answer.sender();
      passed.answer().complete(answer.body());
    }
  }

  void expire(long now) {
    for (Iterator<Passed> all = outstanding.values().iterator(); all.hasNext(); ) {
      Passed passed = all.next();
      if (now - passed.since() > TIMEOUT_NANOS) {
        all.remove();
        passed.answer().completeExceptionally(unanswered());
      }
    }
  }

  private static Refusal unanswered() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE, "this node is behind, and no peer answered for it");
  }
}
