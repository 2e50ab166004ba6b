package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Room;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.ProvedVerdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** Random zones, edits, misses, outages and restarts, in a name space small enough to collide. */
class RandomEditsTest {
  private static final String APEX = "earth.";
  private static final List<String> LABELS = List.of("a", "b", "c", "*");

  @Test
  void everyHeldNameIsAsTheOriginHadItAtTheStatedSerial(@TempDir Path folder) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
      new Run(seed, folder, false).run();
    }
  }

  @Test
  void soAreItsProofsAsTheZoneIsSignedInOneWayAfterAnother(@TempDir Path folder)
      throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      new Run(seed, folder, true).run();
    }
  }

  /** Verdicts are declined all the time here, and no digest may then call for a repair. */
  @Test
  void soAreTheyOnIslandsWithLittleRoom(@TempDir Path folder) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
      Run run = new Run(seed, folder, seed % 2 == 0);
      for (Island asker : run.askers) {
        asker.partials.offerRoom(Room.ORIGIN_BYTES + 4904 + 100L * seed);
      }
      run.run();
    }
  }

  private static final class Run {
    private final int seed;
    private final Path folder;
    private final Random random;
    private final Island.World world = new Island.World();
    private final Island earth = new Island(world, "earth");
    private final List<Island> askers =
        List.of(new Island(world, "mars"), new Island(world, "luna"));
    private final Map<Integer, Zone> versions = new HashMap<>();
    private final Map<Island, Integer> shown = new HashMap<>();
    private final List<Rr> records = new ArrayList<>();
    private final boolean signs;
    private MockSigner signer = MockSigner.UNSIGNED;
    private Set<Rr> signed = Set.of();

    Run(int seed, Path folder, boolean signs) {
      this.signs = signs;
      this.seed = seed;
      this.folder = folder;
      random = new Random(seed);
      world.network.bulkDelayMs = seed % 4 * 400L;
    }

    void run() throws IOException {
      earth.create(APEX);
      versions.put(1, earth.zone(APEX));
      for (int step = 0; step < 400; step++) {
        Island asker = askers.get(random.nextInt(2));
        int choice = random.nextInt(100);
        if (choice < 40) {
          edit();
        } else if (choice < 55) {
          Name name = Name.of(name(4));
          if (asker.lookUp(name.toString()).status() == Answer.Status.MISS) {
            asker.replica.entry(() -> asker.partials.want(name, Type.A, false, Turn.of(9999, 0)));
          }
        } else if (choice < 58 && !signed.isEmpty()) {
          ask(asker, List.copyOf(signed).get(random.nextInt(signed.size())).owner().toString());
        } else if (choice < 75) {
          ask(asker, name(4));
        } else if (choice < 80) {
          world.link(random.nextInt(3) > 0);
        } else if (choice < 81) {
          (random.nextBoolean() ? asker : earth)
              .replica.restart(Files.createTempDirectory(folder, "c"));
        } else if (choice < 83) {
          world.skippedMs += 20 * Holdings.DAY_MS;
        }
        world.scheduler.runFor(random.nextInt(150));
        askers.forEach(this::check);
      }
      world.link(true);
      world.scheduler.runFor(10_000);
      assertThat(world.network.sent)
          .as("no replica needed repair, seed %d", seed)
          .filteredOn(message -> message.channel() == Transport.Channel.REQUEST)
          .filteredOn(message -> (message.bytes()[0] & 0x80) == 0)
          .flatMap(message -> NameRequest.Message.read(message.bytes()).requests())
          .noneMatch(request -> request.kind() == NameRequest.Kind.RESEND);
      for (Island asker : askers) {
        check(asker);
        assertThat(asker.partials.names()).as("seed %d", seed).isEqualTo(asker.zone(APEX).size());
        assertThat(asker.tickets.open()).as("open tickets, seed %d", seed).isZero();
        if (asker.zone(APEX).size() > 0) {
          assertThat(asker.zone(APEX).soa()).as("seed %d", seed).isEqualTo(earth.zone(APEX).soa());
        }
      }
    }

    private static void ask(Island asker, String name) {
      try {
        asker.ask(name);
      } catch (Refusal refusal) {
        assertThat(asker.partials.room().asksBelow(Room.Mark.SPARE)).isNotPositive();
      }
    }

    private void check(Island asker) {
      assertThat(asker.zones.snapshot().partialBytes() / 3 * 2)
          .isLessThanOrEqualTo(asker.partials.room().bytes());
      Zone held = asker.zone(APEX);
      if (held == null) {
        return;
      }
      int serial = Serials.of(held.soa());
      assertThat(serial).isGreaterThanOrEqualTo(shown.getOrDefault(asker, 0));
      shown.put(asker, serial);
      for (Name name : held.names()) {
        Verdict expected = ProvedVerdicts.of(versions.get(serial), name);
        if (!expected.equals(held.verdict(name))) {
          assertThat(held.verdict(name))
              .as("%s at %d, seed %d", name, serial, seed)
              .isEqualTo(expected);
        }
      }
    }

    private void edit() {
      List<Rr> deletes = new ArrayList<>();
      List<Rr> adds = new ArrayList<>();
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        if (random.nextInt(12) < records.size()) {
          deletes.add(records.get(random.nextInt(records.size())));
        } else {
          adds.add(record());
        }
      }
      if (signs && random.nextInt(15) == 0) {
        List<MockSigner> all = List.of(MockSigner.values());
        signer = all.get(random.nextInt(all.size()));
      }
      List<Rr> after = new ArrayList<>(records);
      after.removeAll(deletes);
      after.addAll(adds);
      Set<Rr> resigned = signer.sign(Name.of(APEX), after, versions.size());
      signed.stream().filter(record -> !resigned.contains(record)).forEach(deletes::add);
      resigned.stream().filter(record -> !signed.contains(record)).forEach(adds::add);
      try {
        earth.edit(APEX, deletes, adds);
      } catch (Refusal breaksARule) {
        return;
      }
      records.clear();
      records.addAll(after);
      signed = resigned;
      versions.put(Serials.of(earth.zone(APEX).soa()), earth.zone(APEX));
    }

    private Rr record() {
      String data =
          switch (random.nextInt(10)) {
            case 0 -> "CNAME " + name(3);
            case 1 -> "DNAME " + name(2);
            case 2, 3 -> "NS " + name(2);
            case 4 -> "DS 1 8 1 " + "ab".repeat(20);
            default -> "A 192.0.2." + random.nextInt(4);
          };
      Rr record = RecordText.parse(name(3) + " 60 IN " + data);
      return record.type() == Type.DNAME && record.owner().labels() == 1 ? record() : record;
    }

    private String name(int maxDepth) {
      StringBuilder name = new StringBuilder();
      int depth = random.nextInt(20) == 0 ? 0 : 1 + random.nextInt(maxDepth);
      for (int i = 0; i < depth; i++) {
        name.append(LABELS.get(random.nextInt(LABELS.size()))).append('.');
      }
      return name + APEX;
    }
  }
}
