package interisland.ticket;

import com.sun.management.OperatingSystemMXBean;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.xbill.DNS.Type;

/**
 * Times the state loop's work on tickets alone, on RocksDB with no log: issuing them in a blackout,
 * and then requesting their names and answering them. The origin's work is counted with the latter.
 * Arguments: a scratch folder, how many misses, from how many hosts, and for how many names.
 */
final class TicketBenchmark {
  private static final int MISSES_AT_ONCE = 100;
  private static final int REPORTS = 5;

  private final Island.World world = new Island.World();
  private final Island mars;
  private long loopNanos;
  private long processNanos;

  private TicketBenchmark(Store own, Store origins) {
    new Island(world, "earth", origins).create("earth.", "*.earth. 60 IN A 192.0.2.1");
    mars = new Island(world, "mars", own);
    world.link(false);
  }

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "tickets-");
    try (RocksDisk disk = new RocksDisk(folder);
        Store own = disk.openCopy(null, folder.resolve("own"));
        Store origins = disk.openCopy(null, folder.resolve("origin"))) {
      TicketBenchmark benchmark = new TicketBenchmark(own, origins);
      benchmark.issue(
          Integer.parseInt(args[1]), Integer.parseInt(args[2]), Long.parseLong(args[3]));
      long bytes = 0;
      for (Path file : Folders.list(folder.resolve("own"))) {
        bytes += file.toFile().length();
      }
      System.out.println(bytes / benchmark.mars.tickets.open() + " bytes a ticket");
      benchmark.answer();
    } finally {
      Folders.delete(folder);
    }
  }

  private void issue(int misses, int hosts, long names) {
    SplittableRandom random = new SplittableRandom(1);
    for (int part = 0; part < REPORTS; part++) {
      for (int left = misses / REPORTS; left > 0; left -= MISSES_AT_ONCE) {
        List<CompletableFuture<?>> batch = new ArrayList<>();
        for (int i = 0; i < MISSES_AT_ONCE; i++) {
          long item = random.nextLong(names);
          Name name = Name.of("item-" + item + ".shelf-" + item % 500 + ".earth");
          batch.add(mars.desk.issue(Island.host(random.nextInt(hosts)), name, Type.A, false));
        }
        batch.forEach(mars.replica::await);
      }
      report("issued", misses / REPORTS);
    }
  }

  private void answer() {
    long total = mars.tickets.open();
    world.link(true);
    for (int part = REPORTS - 1; part >= 0; part--) {
      long goal = total * part / REPORTS;
      if (!world.scheduler.runUntil(() -> mars.tickets.open() <= goal, 3_600_000)) {
        throw new AssertionError(mars.tickets.open() + " tickets stay open");
      }
      world.network.sent.clear();
      report("answered", total / REPORTS);
    }
  }

  private void report(String step, long tickets) {
    long loop = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long process =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    System.out.printf(
        "%s: %d open; a ticket took %.1f us of the loop, and %.1f us of the process%n",
        step,
        mars.tickets.open(),
        (loop - loopNanos) / 1e3 / tickets,
        (process - processNanos) / 1e3 / tickets);
    loopNanos = loop;
    processNanos = process;
  }
}
