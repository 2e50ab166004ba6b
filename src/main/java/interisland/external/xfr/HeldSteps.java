package interisland.external.xfr;

import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.HeapShare;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a primary makes while a zone waits for a whole comparison. Its journal may drop
 * them before the copy is here, so they are fetched at once, and kept from check to check. They may
 * be of another history than the zone's. The state loop owns it.
 */
final class HeldSteps {
  private record Held(Delta delta, HeapShare.Lease heap) {}

  /** Steps that lead on, without a hole, from one SOA. */
  private static final class Chain {
    final List<Held> steps = new ArrayList<>();
    Rr start;

    /** Where further steps are fetched. Null unless a comparison is under way. */
    @Nullable Server primary;

    CompletableFuture<Boolean> lastFetch = completedFuture(false);
    boolean fetchWaits;

    Chain(Rr start) {
      this.start = start;
    }

    void dropFirst(int count) {
      List<Held> dropped = steps.subList(0, count);
      dropped.forEach(step -> step.heap.release());
      dropped.clear();
    }

    /** The SOA before the last step, which is asked for again to see that it is still the same. */
    Rr from() {
      return steps.size() < 2 ? start : steps.get(steps.size() - 2).delta.soa();
    }
  }

  private final StateContext replica;
  private final HeapShare share;
  private final Map<Name, Chain> chains = new HashMap<>();

  HeldSteps(StateContext replica, HeapShare share) {
    this.replica = replica;
    this.share = share;
  }

  /** A comparison of the zone with this SOA begins. */
  void watch(Rr held, Server primary) {
    trim(held);
    chains.computeIfAbsent(held.owner(), _ -> new Chain(held)).primary = primary;
  }

  /** A check has ended, and left the zone at this SOA. */
  void rest(Name apex, @Nullable Rr held) {
    Chain chain = chains.get(apex);
    if (held == null) {
      forget(apex);
    } else if (chain != null) {
      chain.primary = null;
      trim(held);
    }
  }

  /** The steps that lead on from this SOA. */
  List<Delta> after(Rr held) {
    Chain chain = chains.get(held.owner());
    return chain == null || Serials.of(chain.start) != Serials.of(held)
        ? List.of()
        : chain.steps.stream().map(Held::delta).toList();
  }

  void forget(Name apex) {
    Chain chain = chains.remove(apex);
    if (chain != null) {
      chain.dropFirst(chain.steps.size());
    }
  }

  void forgetAll() {
    List.copyOf(chains.keySet()).forEach(this::forget);
  }

  /** Drops the steps that the zone has passed, and the chain if none leads on. */
  private void trim(Rr held) {
    Chain chain = chains.get(held.owner());
    if (chain == null) {
      return;
    }
    if (Serials.of(chain.start) != Serials.of(held)) {
      int last =
          chain.steps.stream().map(step -> step.delta.serial()).toList().indexOf(Serials.of(held));
      chain.dropFirst(last < 0 ? chain.steps.size() : last + 1);
      chain.start = held;
    }
    if (chain.steps.isEmpty()) {
      forget(held.owner());
    }
  }

  /**
   * Fetches the newest steps, if a comparison is under way. It never fails, and tells whether the
   * steps now reach the primary's serial.
   */
  CompletableFuture<Boolean> fetch(Name apex, SoaQueries soas) {
    Chain chain = chains.get(apex);
    if (chain == null || chain.primary == null) {
      return completedFuture(false);
    }
    if (!chain.fetchWaits) {
      chain.fetchWaits = true;
      chain.lastFetch = chain.lastFetch.thenComposeAsync(_ -> extend(chain, soas), replica.loop());
    }
    return chain.lastFetch;
  }

  private CompletableFuture<Boolean> extend(Chain chain, SoaQueries soas) {
    chain.fetchWaits = false;
    Rr from = chain.from();
    Name apex = from.owner();
    Server primary = chain.primary;
    if (primary == null || !chain.equals(chains.get(apex))) {
      return completedFuture(false);
    }
    HeapShare.Lease heap = share.lease();
    return soas.failover
        .ask(
            primary,
            address -> {
              heap.release();
              var reader =
                  new TransferReader(
                          apex, OptionalInt.of(Serials.of(from)), heap, replica.background())
                      .onlyDeltas();
              return soas.client.stream(address, SoaQueries.ixfr(soas.client, from), reader::read)
                  .thenApply(_ -> reader.result());
            })
        .handleAsync(
            (result, _) -> {
              heap.release();
              return result instanceof TransferReader.Deltas all
                  && chain.equals(chains.get(apex))
                  && append(chain, all.deltas());
            },
            replica.loop());
  }

  private boolean append(Chain chain, List<Delta> deltas) {
    boolean overlaps = !chain.steps.isEmpty();
    if (overlaps && !chain.steps.getLast().delta.equals(deltas.getFirst())) {
      chain.dropFirst(chain.steps.size());
      return false;
    }
    for (Delta delta : deltas.subList(overlaps ? 1 : 0, deltas.size())) {
      HeapShare.Lease heap = share.lease();
      try {
        heap.hold(delta.soa());
        delta.deletes().forEach(heap::hold);
        delta.adds().forEach(heap::hold);
      } catch (Refusal _) {
        heap.release();
        return false;
      }
      chain.steps.add(new Held(delta, heap));
    }
    return true;
  }
}
