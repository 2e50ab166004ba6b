package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A client that updates and looks up without pause, and checks what it is told. */
final class Load implements AutoCloseable {
  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> done;
  private volatile boolean stopping;

  Load(Drill drill, List<String> nodes) {
    this(drill, "earth.", nodes);
  }

  Load(Drill drill, String zone, List<String> nodes) {
    done =
        CompletableFuture.runAsync(
            () -> run(drill, zone, nodes), Thread.ofPlatform().daemon()::start);
  }

  private void run(Drill drill, String zone, List<String> nodes) {
    long seen = 0;
    for (int turn = 0; !stopping; turn++) {
      String name = "load" + turn + "." + zone;
      try {
        seen = Math.max(seen, drill.add(nodes.get(turn % nodes.size()), name));
        saved.add(name);
        var answer = drill.lookUp(nodes.get((turn + 1) % nodes.size()), name);
        assertThat(answer.path("status").asString()).isEqualTo("ok");
        assertThat(answer.path("serial").asLong()).isGreaterThanOrEqualTo(seen);
      } catch (IOException refusedOrDown) {
        // A host would try its next server.
      }
    }
  }

  /** Waits until more updates have been saved. */
  void awaitProgress() {
    int before = saved.size();
    RunningLab.eventually(() -> assertThat(done.isDone() || saved.size() > before + 20).isTrue());
  }

  /** The names that were acknowledged. */
  List<String> saved() {
    return saved;
  }

  @Override
  public void close() {
    stopping = true;
    done.join();
  }
}
