package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.zone.Zone;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Section;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Times the zone table on one thread, without sockets or a log. Its arguments are a folder with the
 * workload's earth.zone, edits.jsonl and queries.txt, and a scratch file. Once that file exists it
 * is loaded in place of the zone file, as a starting node would. A third argument leaves out the
 * edits.
 */
public final class TableBenchmark {
  private static final Name EARTH = Name.of("earth.");
  private static final int BATCH = 32;
  private static final int QUERIES = 1_000_000;

  private final ZoneTables tables = new ZoneTables();
  private final Responder responder = new Responder();
  private final Query[] batch = Stream.generate(Query::new).limit(BATCH).toArray(Query[]::new);

  private TableBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    TableBenchmark benchmark = new TableBenchmark();
    Path workload = Path.of(arguments[0]);
    Path saved = Path.of(arguments[1]);
    if (Files.exists(saved)) {
      timed("load", () -> benchmark.tables.load(saved));
      benchmark.lookups(workload);
      if (arguments.length == 2) {
        benchmark.edits(workload);
      }
    } else {
      timed(
          "read the zone file",
          () ->
              benchmark.tables.install(
                  ZoneFiles.read(workload.resolve("earth.zone")), Rig.INFO, Rig.HEAD));
      timed("save", benchmark.tables.save(saved));
    }
  }

  private void lookups(Path workload) throws IOException {
    List<String> zipf = Files.readAllLines(workload.resolve("queries.txt"));
    List<String> uniform = new ArrayList<>();
    tables.snapshot().get(EARTH).names().forEach(name -> uniform.add(name + " A"));
    Collections.shuffle(uniform, new Random(1));
    lookups("cached", zipf.subList(0, 1000));
    lookups("Zipf", zipf);
    lookups("uniform", uniform);
  }

  private void lookups(String traffic, List<String> questions) {
    ByteWriter all = new ByteWriter();
    for (int i = 0; i < QUERIES; i++) {
      String question = questions.get(i % questions.size());
      int blank = question.indexOf(' ');
      var message = Rig.question(question.substring(0, blank), question.substring(blank + 1), true);
      message.addRecord(new OPTRecord(1232, 0, 0), Section.ADDITIONAL);
      byte[] wire = message.toWire();
      all.u16(wire.length).raw(wire);
    }
    byte[] queries = all.toBytes();
    for (boolean warm : new boolean[] {false, true}) {
      long[] nanos = new long[7];
      long allocated = 0;
      for (int round = 0; round < nanos.length; round++) {
        allocated = -allocatedBytes();
        long start = System.nanoTime();
        for (int at = 0; at < queries.length; ) {
          at = answerBatch(queries, at, warm);
        }
        nanos[round] = (System.nanoTime() - start) / QUERIES;
        allocated += allocatedBytes();
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%s lookups%s: %d ns (%d-%d), %d bytes allocated each%n",
          traffic, warm ? ", warmed" : "", nanos[3], nanos[0], nanos[6], allocated / QUERIES);
    }
  }

  private int answerBatch(byte[] queries, int start, boolean warm) {
    Zones zones = tables.snapshot();
    int at = start;
    for (Query query : batch) {
      query.parse(queries, at + 2, Wire.u16(queries, at), false);
      at += 2 + Wire.u16(queries, at);
    }
    if (warm) {
      responder.warm(zones, batch, BATCH);
    }
    for (Query query : batch) {
      responder.respond(zones, query, Rig.NOW);
    }
    return at;
  }

  /** Applies the backlog with a snapshot after every transaction. */
  private void edits(Path workload) throws IOException {
    long parsing = 0;
    long peak = 0;
    long[] nanos = new long[1 << 24];
    int puts = 0;
    try (BufferedReader lines = Files.newBufferedReader(workload.resolve("edits.jsonl"))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        JsonNode json = JsonMapper.shared().readTree(line);
        Zone zone = tables.snapshot().get(EARTH);
        Map<Name, Set<Rr>> owners = new HashMap<>();
        for (String list : List.of("delete", "add")) {
          for (JsonNode text : json.get(list)) {
            parsing -= System.nanoTime();
            Rr record = RecordText.parse(text.asString());
            parsing += System.nanoTime();
            Set<Rr> owned =
                owners.computeIfAbsent(record.owner(), name -> new TreeSet<>(zone.at(name)));
            assertThat(list.equals("add") ? owned.add(record) : owned.remove(record)).isTrue();
          }
        }
        for (Map.Entry<Name, Set<Rr>> owner : owners.entrySet()) {
          List<Rr> records = List.copyOf(owner.getValue());
          long start = System.nanoTime();
          tables.put(EARTH, owner.getKey(), records);
          nanos[puts++] = System.nanoTime() - start;
        }
        peak = Math.max(peak, ZoneTables.offHeapBytes());
      }
    }
    Arrays.sort(nanos, 0, puts);
    System.out.printf(
        "parsing edits: %.2f s; %d puts: %.2f s, p99.99 %d us; peak table %d MiB%n",
        parsing / 1e9,
        puts,
        Arrays.stream(nanos).sum() / 1e9,
        nanos[puts - puts / 10_000 - 1] / 1000,
        peak >> 20);
    timed("collect", System::gc);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  private static void timed(String step, Runnable work) {
    long start = System.nanoTime();
    work.run();
    System.out.printf(
        "%s: %.2f s; table %d MiB%n",
        step, (System.nanoTime() - start) / 1e9, ZoneTables.offHeapBytes() >> 20);
  }
}
