package interisland.dtn.stream;

import interisland.base.time.Scheduler;
import interisland.dtn.bundle.Block;
import interisland.dtn.bundle.Bundle;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Does what ION does: it stores bundles, and sends them in its contacts by class and by age. */
final class StandInAgent {
  long given;
  int mostHeld;

  /** HDTN gives all bundles one class. */
  boolean knowsClasses = true;

  /** The part of each contact's rate that our bundles get. */
  double share = 1;

  private final Space space;
  private final String name;
  private final Scheduler.Host host;
  private final Map<String, Duct> ducts = new HashMap<>();
  private int held;

  StandInAgent(Space space, String name) {
    this.space = space;
    this.name = name;
    this.host = space.scheduler.newHost();
    space.listen(name, this::take, () -> {});
  }

  private void take(byte[] bytes) {
    given++;
    mostHeld = Math.max(mostHeld, ++held);
    Bundle bundle = Bundle.decode(bytes);
    String destination = space.parties.get((int) bundle.destination().node() - 1).name();
    String next = space.routes.route(name, destination, space.clock.now()).orElseThrow().next();
    Duct duct = ducts.computeIfAbsent(next, Duct::new);
    boolean urgent =
        bundle.extensions().stream().anyMatch(block -> block.type() == Block.CLASS_OF_SERVICE);
    (urgent && knowsClasses ? duct.urgent : duct.bulk).add(bytes);
    if (!duct.busy) {
      duct.sendNext();
    }
  }

  private final class Duct {
    final Deque<byte[]> urgent = new ArrayDeque<>();
    final Deque<byte[]> bulk = new ArrayDeque<>();
    final String to;
    boolean busy;

    Duct(String to) {
      this.to = to;
    }

    void sendNext() {
      busy = !urgent.isEmpty() || !bulk.isEmpty();
      if (!busy) {
        return;
      }
      long now = space.clock.now();
      Window window = space.routes.plan().currentOrNext(name, to, now).orElseThrow();
      Deque<byte[]> first = urgent.isEmpty() ? bulk : urgent;
      int size = first.getFirst().length;
      double waitMs =
          (size + Math.max(36, size >> 4)) * 8000 / share / (double) window.bitsPerSecond();
      if (!window.isOpen(now)) {
        waitMs = (double) (window.startMs() - now);
      } else if (waitMs + 1 < (double) (window.endMs() - now)) {
        held--;
        space.wire(name).send(to, first.removeFirst());
      }
      host.scheduleNanos((long) (waitMs * 1e6 / space.clock.speed()), this::sendNext);
    }
  }
}
