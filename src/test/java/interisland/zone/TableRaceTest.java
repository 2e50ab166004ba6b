package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** Real threads read and save a table while its writer commits, takes back, tidies and frees. */
class TableRaceTest {
  private static final Name APEX = Name.of("earth.");
  private static final ZoneInfo INFO = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
  private static final Rr SOA = new Rr(APEX, Type.SOA, 60, new byte[22]);
  private static final int ROUNDS = Integer.getInteger("rounds", 40);
  private static final List<Name> NAMES =
      IntStream.range(0, 20_000).mapToObj(i -> Name.of(i + "." + i / 3 + ".earth.")).toList();

  private record Shown(Zone zone, FutureTask<Void> save) {}

  private final ZoneTables tables = new ZoneTables();
  private volatile Shown shown;
  private volatile boolean done;

  @Test
  void everyReaderAndEveryCheckpointHasOneCommittedVersion(@TempDir Path folder) {
    ZoneBuilder builder = new ZoneBuilder(APEX);
    builder.add(SOA);
    builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
    tables.install(builder.finish(), INFO, head(0));
    Path file = folder.resolve("zones");
    commit(1, file);
    var reader = meanwhile(now -> assertWhole(now.zone));
    var saver =
        meanwhile(
            now -> {
              // Each version is saved once, however often it is met.
              now.save.run();
              var _ = now.save.resultNow();
              ZoneTables loaded = new ZoneTables();
              loaded.load(file);
              assertWhole(loaded.snapshot().get(APEX));
            });
    Random random = new Random(1);
    for (int round = 2; round < ROUNDS; round++) {
      var _ = revise(random.nextInt(1000), 1 << random.nextInt(15));
      commit(round, file);
      if (round % 4 == 0) {
        IntStream.range(0, 40).forEach(_ -> tables.tidy());
        System.gc();
      }
    }
    done = true;
    CompletableFuture.allOf(reader, saver).join();
  }

  private void commit(int version, Path file) {
    tables.commit(revise(version, NAMES.size()), SOA, head(version));
    shown = new Shown(tables.snapshot().get(APEX), new FutureTask<>(tables.save(file), null));
  }

  private Revision revise(int version, int names) {
    Revision revision = tables.revise(APEX);
    for (Name name : NAMES.subList(0, names)) {
      byte[] records = Records.pack(records(name, version));
      revision.seek(name.wire(), 0, name.length(), name.hash());
      revision.put(name.wire(), 0, name.length(), name.hash(), records, records.length);
    }
    return revision;
  }

  private CompletableFuture<Void> meanwhile(Consumer<Shown> check) {
    return CompletableFuture.runAsync(
        () -> {
          do {
            check.accept(shown);
          } while (!done);
        },
        Thread.ofPlatform().daemon()::start);
  }

  private static void assertWhole(Zone zone) {
    int version = (int) zone.head().sequence();
    assertThat(NAMES).allMatch(name -> zone.at(name).equals(records(name, version)));
  }

  private static List<Rr> records(Name name, int version) {
    int bytes = Math.floorMod(name.hash() + 37L * version, 400) - 100;
    return bytes < 0 ? List.of() : List.of(new Rr(name, 731, version, new byte[bytes]));
  }

  private static Head head(int version) {
    return new Head(1, version, new byte[0], new byte[0]);
  }
}
