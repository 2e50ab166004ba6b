package interisland.serve.dns;

import static interisland.base.udp.ThreadStatus.allowed;
import static interisland.base.udp.ThreadStatus.status;
import static interisland.serve.dns.DnsClient.overUdp;
import static interisland.serve.dns.DnsClient.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.xbill.DNS.Type;

@Timeout(60)
class WorkerPinningTest {
  @Test
  void aWorkerThatIsGivenAllItsGatewaysProcessorsKeepsToOneAgain() throws Exception {
    List<Integer> all = allowed(Path.of("/proc/thread-self"));
    assumeTrue(all.size() >= 2);
    List<Path> others = firstWorkers();
    try (SocketIsland island = new SocketIsland(1)) {
      overUdp(island.nodes.getFirst().address(), query("a.earth.", Type.A));
      Path worker =
          firstWorkers().stream().filter(each -> !others.contains(each)).toList().getFirst();
      String both = all.get(0) + "," + all.get(1);
      Process taskset =
          new ProcessBuilder("taskset", "-pc", both, worker.getFileName().toString()).start();
      assertThat(taskset.waitFor()).isZero();

      while (allowed(worker).size() > 1) {
        overUdp(island.nodes.getFirst().address(), query("a.earth.", Type.A));
        Thread.sleep(50);
      }
      assertThat(allowed(worker)).containsExactly(all.getFirst());
    }
  }

  private static List<Path> firstWorkers() throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads.filter(thread -> status(thread, "Name").equals("dns-1")).toList();
    }
  }
}
