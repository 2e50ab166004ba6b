package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.delta.ScriptReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Times a replica's work on a backlog alone: decoding, checking, hashing, history in RocksDB and
 * the table, on one thread. Arguments: a workload folder, and a folder in which the first run
 * leaves the zone and the encoded segments for later runs.
 */
final class ApplyBenchmark {
  private static final int SEGMENT_BYTES = 640_000;
  private static final Name APEX = Name.of("earth.");

  /** In place of a segment's count of transactions. */
  private static final int PIECE = 0;

  private ApplyBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[1]));
    try (RocksDisk disk = new RocksDisk(folder);
        Store store = disk.openCopy(null, folder.resolve("store"))) {
      if (Files.exists(folder.resolve("segments"))) {
        apply(folder, store);
      } else {
        encode(Backlogs.read(Path.of(args[0])), folder, store);
      }
    }
  }

  private static void encode(Backlogs.Backlog backlog, Path folder, Store store)
      throws IOException {
    ZoneTables zones = new ZoneTables();
    Ledger ledger = new StoredLedger(store, zones);
    ledger.create(backlog.zones().getFirst(), new ZoneInfo("earth", 1, 0), 1);
    zones.save(folder.resolve("zones")).run();
    backlog
        .changes()
        .forEach(
            change -> {
              Draft draft = ledger.draft(APEX);
              var soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
              draft.apply(new Delta(soa, change.deletes(), change.adds()));
              ledger.commit(draft);
            });
    Shipping shipping = new Shipping();
    ByteWriter segments = new ByteWriter();
    for (long at = 0; at < ledger.draft(APEX).head().sequence(); ) {
      List<Step> steps = ledger.history(APEX, at, SEGMENT_BYTES);
      for (int index = 0; index < steps.getFirst().pieces(); index++) {
        Step piece = requireNonNull(ledger.piece(APEX, at + 1, index));
        segments.varint(PIECE).sized(shipping.encode(List.of(piece)));
      }
      segments.varint(steps.size()).sized(shipping.encode(steps));
      at += steps.size();
    }
    Files.write(folder.resolve("segments"), segments.toBytes());
    System.out.printf("%.2f MB, to reach %s%n", segments.size() / 1e6, head(ledger));
  }

  private static void apply(Path folder, Store store) throws IOException {
    ZoneTables zones = new ZoneTables();
    zones.load(folder.resolve("zones"));
    Ledger ledger = new StoredLedger(store, zones);
    new History(store, zones.snapshot()::get).start(APEX, 0);
    Shipping shipping = new Shipping();
    ByteReader segments = new ByteReader(Files.readAllBytes(folder.resolve("segments")));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long cpuBefore = threads.getCurrentThreadCpuTime();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    LongStream.Builder times = LongStream.builder();
    while (segments.remaining() > 0) {
      long start = System.nanoTime();
      int transactions = segments.count(Integer.MAX_VALUE);
      ScriptReader scripts = shipping.open(segments.sized());
      Draft draft = ledger.resume(APEX);
      if (transactions == PIECE) {
        draft.applyEncodedPiece(scripts);
        ledger.stage(draft);
      } else {
        draft.applyEncoded(scripts, transactions);
        ledger.commit(draft);
      }
      zones.snapshot();
      times.add(System.nanoTime() - start);
    }
    long[] nanos = times.build().sorted().toArray();
    System.out.printf(
        "%.2f s (%.2f s of CPU, %.2f GB allocated); a segment: median %.1f ms, p99 %.1f ms; %s%n",
        Arrays.stream(nanos).sum() / 1e9,
        (threads.getCurrentThreadCpuTime() - cpuBefore) / 1e9,
        (threads.getCurrentThreadAllocatedBytes() - bytesBefore) / 1e9,
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6,
        head(ledger));
    System.out.printf("tables %d MiB", ZoneTables.offHeapBytes() >> 20);
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("VmHWM") || line.startsWith("VmRSS")) {
        System.out.print(", " + line.replaceAll("\\s+", " "));
      }
    }
    System.out.println();
  }

  private static String head(Ledger ledger) {
    return HexFormat.of().formatHex(ledger.draft(APEX).head().chain(), 0, 6);
  }
}
