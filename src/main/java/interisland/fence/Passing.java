package interisland.fence;

import interisland.health.Refusal;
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

  private record Passed(long since, CompletableFuture<byte[]> answer) {}

  private final Register register;
  private final FenceNetwork network;
  private final Wire wire;
  private final long channel;
  private final Map<Long, Passed> outstanding = new LinkedHashMap<>();
  private long number;

  Passing(Register register, FenceNetwork network, Wire wire, long channel) {
    this.register = register;
    this.network = network;
    this.wire = wire;
    this.channel = channel;
  }

  void pass(byte[] query, CompletableFuture<byte[]> answer, long now) {
    Optional<Peer> furthest =
        register.peers().stream()
            .filter(Peer::responsive)
            .max(Comparator.comparingLong(peer -> peer.built));
    if (furthest.isEmpty()
        || outstanding.size() >= MAX_OUTSTANDING
        || query.length > Fence.MAX_PASSED_BYTES) {
      answer.completeExceptionally(unanswered());
      return;
    }
    outstanding.put(++number, new Passed(now, answer));
    network.send(
        furthest.get().member.address(), wire.write(Message.Kind.QUERY, channel, number, 0, query));
  }

  void receive(Message answer) {
    Passed passed = answer.channel() == channel ? outstanding.remove(answer.number()) : null;
    if (passed != null && answer.body().length == 0) {
      passed.answer().completeExceptionally(unanswered());
    } else if (passed != null) {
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
