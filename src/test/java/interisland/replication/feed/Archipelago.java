package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Jimfs;
import interisland.base.codec.ByteWriter;
import interisland.base.time.Scheduler;
import interisland.cluster.state.Command;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.Directory;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.Keyring;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.model.Discards;
import interisland.replication.partial.Partials;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One-node islands with real ledgers and zone tables, joined by a post in memory. */
public final class Archipelago {
  static final long START = 1_800_000_000_000L;
  static final long BOUND_MS = 172_800_000;
  private static final long YEAR_MS = 365L * 24 * 3600 * 1000;

  final Scheduler scheduler = new Scheduler();
  final MemoryTransport.Network network = new MemoryTransport.Network();
  final SortedMap<String, Island> islands = new TreeMap<>();
  final Couriers couriers = new Couriers(scheduler);
  long skippedMs;

  /** Unless this is set, an island whose couriers are held up gets no papers by asking either. */
  boolean asksPastCouriers;

  Federation federation;

  /** Each link is two names and a dash. Each island has the suffix of its name. */
  public Archipelago(String... links) {
    federation = federation(links);
  }

  static Federation federation(String... links) {
    SortedSet<String> names = new TreeSet<>();
    List<Contact> contacts = new ArrayList<>();
    for (String link : links) {
      String[] ends = link.split("-", -1);
      names.addAll(List.of(ends));
      contacts.add(new Contact(ends[0], ends[1], START, START + YEAR_MS, 0, 2_000_000, 50, 50));
      contacts.add(new Contact(ends[1], ends[0], START, START + YEAR_MS, 0, 2_000_000, 50, 50));
    }
    List<Party> parties = new ArrayList<>();
    for (String name : names) {
      parties.add(
          new Party(
              name,
              parties.size() + 1,
              Party.Kind.ISLAND,
              List.of(Name.of(name)),
              List.of(CheapCurves.key(name).publicKey().text())));
    }
    return new Federation(parties, contacts);
  }

  long now() {
    return START + skippedMs + scheduler.millis();
  }

  public Island found(String name, String... patterns) {
    Island island = new Island(name);
    island.replica.entry(
        () -> {
          island.create(name, 3, 1);
          island.feeds.found(patterns(patterns));
        });
    return island;
  }

  /** The federation, with this suffix given to that party, or else to none. */
  Federation giving(String suffix, String taker) {
    return new Federation(giving(federation, suffix, taker), federation.contacts());
  }

  static List<Party> giving(Federation federation, String suffix, String taker) {
    List<Party> parties = new ArrayList<>();
    for (Party old : federation.parties()) {
      List<Name> suffixes = new ArrayList<>(old.suffixes());
      suffixes.remove(Name.of(suffix));
      if (old.name().equals(taker)) {
        suffixes.add(Name.of(suffix));
      }
      parties.add(
          new Party(old.name(), old.number(), old.kind(), suffixes, old.keys(), old.authority()));
    }
    return parties;
  }

  /** Takes an island that subscribes to nothing back to its founding, in the same epoch. */
  Island rollBack(String name) {
    LocalReplica old = islands.remove(name).replica;
    old.kill();
    return found(name);
  }

  /** The first island, which is the authority, offers a suffix to that party, or else to none. */
  void offer(String suffix, String taker) {
    Island authority = islands.get(federation.parties().getFirst().name());
    List<Party> parties = giving(authority.directory.federation(), suffix, taker);
    authority.order(
        new DirectoryCommand.Introduce(new Federation(parties, List.of()), false, false));
  }

  void replan(Federation next) {
    federation = next;
    islands.values().forEach(island -> island.order(new DirectoryCommand.Replace(next)));
  }

  Keyring keyring(String island) {
    return new Keyring(
        island, List.of(CheapCurves.key(island)), Map.of(island, federation.party(island).keys()));
  }

  void run(long millis) {
    scheduler.runFor(millis);
  }

  void awaitEqual(String apex, Island origin, Island... replicas) {
    BooleanSupplier equal =
        () ->
            Stream.of(replicas).allMatch(replica -> replica.shows(apex, origin.zone(apex).head()));
    assertThat(scheduler.runUntil(equal, 120_000))
        .as("%s converges: %s", apex, replicas[0].alarms())
        .isTrue();
    for (Island replica : replicas) {
      assertThat(records(replica.zone(apex))).isEqualTo(records(origin.zone(apex)));
    }
  }

  long bytes(String from, String to) {
    return network.sent.stream()
        .filter(message -> message.from().equals(from) && message.to().equals(to))
        .mapToLong(message -> message.bytes().length)
        .sum();
  }

  static List<ZonePattern> patterns(String... patterns) {
    return Stream.of(patterns).map(ZonePattern::of).toList();
  }

  static Zone zone(String apexText, int names, int serial) {
    Name apex = Name.of(apexText);
    ZoneBuilder builder = new ZoneBuilder(apex);
    byte[] server = Name.of("ns.example").wire();
    byte[] soa =
        new ByteWriter()
            .raw(server)
            .raw(server)
            .u32(serial)
            .u32(3600)
            .u32(600)
            .u32(86400)
            .u32(60)
            .toBytes();
    builder.add(new Rr(apex, 6, 3600, soa));
    builder.add(new Rr(apex, 2, 3600, server));
    Random random = new Random(names);
    for (int i = 0; i < names; i++) {
      builder.add(
          new Rr(
              Name.of("host" + i + "." + apex),
              1,
              300,
              new ByteWriter().u32(random.nextInt()).toBytes()));
    }
    return builder.finish();
  }

  static Set<Rr> records(Zone zone) {
    Set<Rr> records = new HashSet<>(Set.of(zone.soa()));
    zone.names().forEach(name -> records.addAll(zone.at(name)));
    return records;
  }

  public final class Island {
    final String name;
    public final LocalReplica replica;
    public final Ledger ledger;
    public final MemoryTransport transport;
    public final OwnSuffixes suffixes;
    final Feeds feeds;
    public final Directory directory;
    long clockErrorMs;
    private final Random random;

    Island(String name) {
      this.name = name;
      Island old = islands.put(name, this);
      if (old != null) {
        old.replica.kill();
      }
      random = new Random(name.hashCode() + scheduler.millis());
      replica = new LocalReplica(name, new ZoneTables(), scheduler, () -> now() + clockErrorMs);
      replica.lost =
          command ->
              !asksPastCouriers
                  && couriers.isHeldUp(name)
                  && new String(command, StandardCharsets.ISO_8859_1).contains("AskPapers");
      if (old != null) {
        replica.state.found(old.replica.state.epoch() + 1, now());
      }
      directory = replica.state.add(new Directory(replica.state, CheapCurves.INSTANCE));
      directory.connect(couriers.at(name, replica));
      directory.found(federation, List.of(CheapCurves.key(name)));
      StoredLedger stored = new StoredLedger(replica.state.store(), replica.state.zones());
      replica.state.keep(() -> {}, stored::reload);
      ledger = stored;
      transport = network.join(replica);
      suffixes =
          replica.state.add(
              new OwnSuffixes(
                  replica.state, ledger, directory::federation, directory::awaitsJoins));
      feeds = replica.state.add(new Feeds(replica.state, ledger, transport, directory, suffixes));
      replica.state.add(
          new SerialGuard(
              replica.state, ledger, suffixes, suffixes.local()::everHad, feeds::released));
    }

    Partials addPartials() {
      return replica.state.add(new Partials(replica.state, ledger, transport, feeds));
    }

    Zones zones() {
      return replica.latest().zones();
    }

    Zone zone(String apex) {
      return zones().get(Name.of(apex));
    }

    boolean shows(String apex, Head head) {
      Zone zone = zone(apex);
      return zone != null && zone.whole() && !zone.info().withheld() && zone.head().equals(head);
    }

    /** Runs within each command that changes a whole zone here, as soon as it has. */
    void watch(Consumer<Zones> watcher) {
      ledger.listen(
          new Ledger.Listener() {
            @Override
            public void committed(Name apex, Head before, Ledger.Owners owners) {
              watcher.accept(replica.state.zones().snapshot());
            }

            @Override
            public void replaced(Name apex) {
              watcher.accept(replica.state.zones().snapshot());
            }
          });
    }

    /** The records of all the discarded replicas of a zone. */
    List<Rr> discarded(String apex) {
      Discards discards = new Discards(replica.state);
      return discards.all().stream()
          .filter(each -> each.zone().equals(Name.of(apex)))
          .flatMap(
              each ->
                  IntStream.range(0, each.parts())
                      .mapToObj(index -> discards.part(each.id(), index)))
          .flatMap(List::stream)
          .toList();
    }

    long ageMs(String apex) {
      return zones().ageMs(zone(apex), now() + clockErrorMs);
    }

    List<String> alarms() {
      return replica.state.alarms().active().stream()
          .map(alarm -> alarm.kind() + " " + alarm.subject() + ": " + alarm.cause())
          .toList();
    }

    <R> R order(Command<R> command) {
      return replica.await(replica.state.propose(command));
    }

    /** Only within an entry. */
    void create(String apex, int names, int serial) {
      install(Archipelago.zone(apex, names, serial));
    }

    /** Only within an entry. */
    void install(Zone built) {
      remove(built.apex());
      new OwnSerials(replica.state, ledger)
          .begin(Ledger.Copy.of(built), new ZoneInfo(name, BOUND_MS, ZoneInfo.WITH_ORIGIN));
    }

    /** Only within an entry. */
    void remove(Name apex) {
      Zone zone = replica.state.zones().snapshot().get(apex);
      if (zone != null && zone.info().origin().equals(name)) {
        new OwnSerials(replica.state, ledger).end(zone);
      }
    }

    void add(String apex, int names) {
      replica.entry(() -> create(apex, names, 1));
    }

    /** Commits transactions that each add names with random text of this length. */
    void edit(String apex, int transactions, int names, int textBytes) {
      replica.entry(
          () -> {
            Draft draft = ledger.draft(Name.of(apex));
            for (int i = 0; i < transactions; i++) {
              List<Rr> adds = new ArrayList<>();
              for (int j = 0; j < names; j++) {
                byte[] text = new byte[textBytes];
                random.nextBytes(text);
                adds.add(
                    new Rr(
                        Name.of("n" + Long.toHexString(random.nextLong()) + "." + apex),
                        16,
                        60,
                        new ByteWriter().u8(textBytes).raw(text).toBytes()));
              }
              draft.apply(
                  new Delta(
                      Serials.with(draft.soa(), Serials.of(draft.soa()) + 1), List.of(), adds));
            }
            ledger.commit(draft);
          });
    }

    /** Commits one transaction of records in text form. */
    void change(String apex, List<String> deletes, String... adds) {
      replica.entry(
          () -> {
            Draft draft = ledger.draft(Name.of(apex));
            Rr soa = draft.soa();
            draft.apply(
                new Delta(
                    Serials.with(soa, Serials.of(soa) + 1),
                    deletes.stream().map(RecordText::parse).toList(),
                    Stream.of(adds).map(RecordText::parse).toList()));
            ledger.commit(draft);
          });
    }

    void edit(String apex) {
      edit(apex, 1, 1, 4);
    }

    /** Saves a checkpoint and loads it, losing whatever is only in memory. */
    void restart() {
      try (FileSystem files = Jimfs.newFileSystem()) {
        replica.restart(files.getPath(""));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Copies the disk, and returns what starts the island on that copy, under a new leader. */
    Runnable copyDisk(Path emptyFolder) {
      Runnable back = copyMemory(emptyFolder);
      return () -> {
        back.run();
        replica.state.interrupted();
      };
    }

    /** The same for a running machine, which then goes on as if nothing had happened. */
    Runnable copyMemory(Path emptyFolder) {
      return replica.copyMemory(emptyFolder);
    }

    /** Becomes what a restore from a backup of this moment would be, and publishes at once. */
    void restore() {
      restoreClosed();
      order(new Resume(List.of(), List.of(), true));
    }

    void restoreClosed() {
      restoreClosed(replica.state.epoch() + 1);
    }

    void restoreClosed(long epoch) {
      replica.state.found(epoch, now());
      replica.entry(
          () -> {
            feeds.restoring();
            suffixes.pause();
            for (Zone zone : replica.state.zones().snapshot().all()) {
              if (zone.info().origin().equals(name)) {
                create(zone.apex().toString(), 5, Serials.of(zone.soa()) + 1000);
              }
            }
            feeds.restored();
          });
    }
  }
}
