package interisland.zone;

import interisland.base.store.Folders;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.xbill.DNS.Type;

/**
 * Times the saves of one zone through a drain of 1.5 edits a name, or its load in a new process.
 * Arguments: a folder; and, for the drain, the number of names and of edits between two saves.
 */
final class CheckpointBenchmark {
  private static final Name APEX = Name.of("earth.");

  private CheckpointBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path home = Files.createDirectories(Path.of(args[0]));
    if (args.length > 1) {
      drain(home, Integer.parseInt(args[1]), Integer.parseInt(args[2]));
      return;
    }
    long start = System.nanoTime();
    ZoneTables zones = new ZoneTables(ZoneTables.LARGE_NAMES, ForkJoinPool.commonPool());
    zones.load(Folders.list(home).getLast().resolve("zones"));
    System.out.printf(
        "loaded in %.2f s; %d MiB; digest %x%n",
        (System.nanoTime() - start) / 1e9,
        ZoneTables.offHeapBytes() >> 20,
        zones.digest(0).getAsLong());
  }

  private static void drain(Path home, int names, int between) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ZoneTables zones = build(names, random);
    Path previous = Files.createDirectory(home.resolve("000"));
    zones.save(previous.resolve("zones")).run();
    long edits = 0;
    long editNanos = 0;
    long saveNanos = 0;
    long bytes = 0;
    for (int round = 1; edits < names * 1.5; round++, edits += between) {
      long start = cpu();
      edit(zones, names, between, random);
      editNanos += cpu() - start;
      Path next = Files.createDirectory(home.resolve("%03d".formatted(round)));
      start = cpu();
      zones.save(next.resolve("zones"), previous).run();
      saveNanos += cpu() - start;
      for (Path file : Folders.list(next)) {
        bytes += Files.getAttribute(file, "unix:nlink").equals(1) ? Files.size(file) : 0;
      }
      Folders.delete(previous);
      previous = next;
    }
    System.out.printf(
        "for an edit: %d bytes, %d ns to edit, %d ns to save; digest %x%n",
        bytes / edits, editNanos / edits, saveNanos / edits, zones.digest(0).getAsLong());
  }

  private static ZoneTables build(int names, SplittableRandom random) {
    ZoneTables zones = new ZoneTables();
    ZoneEditor.Builder builder = zones.newBuilder(APEX);
    builder.add(new Rr(APEX, Type.SOA, 60, new byte[22]));
    builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
    for (int number = 0; number < names; number++) {
      builder.add(record(number, random));
    }
    zones.install(
        builder.finish(),
        new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN),
        new Head(1, 2, new byte[] {3}, new byte[] {4}));
    return zones;
  }

  /** Every name is as likely to change, which is the worst case. One edit in ten deletes. */
  private static void edit(ZoneTables zones, int names, int count, SplittableRandom random) {
    for (int left = count; left > 0; left--) {
      Rr record = record(random.nextInt(names + names / 9), random);
      zones.put(APEX, record.owner(), random.nextInt(10) == 0 ? List.of() : List.of(record));
      if (left % 10_000 == 0) {
        var _ = zones.takeChanges();
      }
    }
  }

  private static Rr record(int number, SplittableRandom random) {
    byte[] data = ByteBuffer.allocate(8 + random.nextInt(40)).putLong(random.nextLong()).array();
    return new Rr(Name.of("host-" + number + ".earth."), Type.NULL, 60, data);
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
