package interisland.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.store.MemoryDisk;
import interisland.base.store.MemoryStore;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.base.time.Scheduler;
import interisland.cluster.log.Member;
import interisland.cluster.peer.PeerNetwork;
import interisland.cluster.state.LocalReplica;
import interisland.cluster.state.Views;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.MemoryTransport;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.ZoneLists;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.journal.StoredLedger;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/** A one-node island with partial replicas and tickets, whose zone lists a test keeps by hand. */
public final class Island implements ZoneLists {
  public static final long STALE_AFTER_MS = 600_000;

  /** Islands that share a scheduler, a clock and a post. */
  public static final class World {
    public final Scheduler scheduler = new Scheduler();
    public final MemoryTransport.Network network = new MemoryTransport.Network();
    public final MissionClock clock =
        () -> 1_800_000_000_000L + this.skippedMs + scheduler.millis();
    public long skippedMs;

    public void settle() {
      scheduler.runFor(2000);
    }

    public void link(boolean open) {
      network.open = (from, to) -> open;
    }

    public long messages(Transport.Channel channel) {
      return network.sent.stream()
          .filter(streamMessage -> streamMessage.channel() == channel)
          .count();
    }
  }

  public final LocalReplica replica;
  public final MemoryDisk disk = new MemoryDisk();
  public final ZoneTables zones = new ZoneTables();
  public final StoredLedger ledger;
  public final MemoryTransport transport;
  public final Partials partials;
  public final Tickets tickets;
  public final TicketIssuer desk;
  public final TicketReader counter;
  public final Set<Name> hidden = new TreeSet<>();
  public final Set<Name> hiddenByName = new TreeSet<>();
  public final Set<String> followed = new TreeSet<>();
  public final Set<Name> forked = new TreeSet<>();
  public final Set<Name> listed = new TreeSet<>();

  /** The own zones that other islands are believed to hold whole. */
  public final Set<Name> heldWhole = new TreeSet<>();

  public long adoptedEpoch = LocalReplica.EPOCH;
  public long clockErrorMs;
  private final String name;

  public Island(World world, String name) {
    this(world, name, new MemoryStore());
  }

  Island(World world, String name, Store store) {
    this.name = name;
    replica =
        new LocalReplica(
            name, store, zones, world.scheduler, () -> world.clock.now() + clockErrorMs);
    ledger = new StoredLedger(replica.state.store(), zones);
    transport = world.network.join(replica);
    partials = replica.state.add(new Partials(replica.state, ledger, transport, this));
    tickets = replica.state.add(new Tickets(replica.state, ledger, partials));
    tickets.found(name.getBytes(UTF_8), Tickets.DEFAULT_LIMIT_PER_ADDRESS);
    partials.start();
    desk = desk(tickets, replica, replica.state.loop(), disk);
    counter = new TicketReader(tickets, replica);
    replica.entry(
        () -> {
          zones.setConfirmedAt(name, Zones.ALWAYS);
          zones.setClaims(
              Stream.of("earth", "luna", "mars")
                  .map(island -> new Claim(Name.of(island), island, island.equals(name)))
                  .toList());
        });
  }

  /** The desk of a {@link LocalReplica}, or of any island with one node. */
  public static TicketIssuer desk(Tickets tickets, Views views, Loop loop) {
    return desk(tickets, views, loop, new MemoryDisk());
  }

  private static TicketIssuer desk(Tickets tickets, Views views, Loop loop, MemoryDisk disk) {
    PeerNetwork alone =
        new PeerNetwork() {
          @Override
          public void listen(Consumer<byte[]> receiver) {}

          @Override
          public void send(String address, byte[] message) {
            throw new IllegalStateException("there is no peer");
          }
        };
    Member self = new Member("only", "127.0.0.1:1");
    Journal journal =
        new Journal(
            tickets, views::latest, new Journal.Ports(self, loop, disk, alone, Member::address, 1));
    journal.start();
    return new BatchingIssuer(tickets, journal, views);
  }

  @Override
  public void follow(String origin) {
    followed.add(origin);
  }

  @Override
  public boolean accepts(String origin, long epoch) {
    return epoch == adoptedEpoch;
  }

  @Override
  public void forked(Name apex) {
    forked.add(apex);
  }

  @Override
  public boolean isForked(Name apex) {
    return forked.contains(apex);
  }

  @Override
  public boolean isHeldWhole(Name apex, String island) {
    return heldWhole.contains(apex);
  }

  @Override
  public boolean isHidden(Name apex) {
    return hidden.contains(apex);
  }

  @Override
  public boolean isHiddenByName(Name apex) {
    return hiddenByName.contains(apex);
  }

  @Override
  public boolean isListed(Name apex) {
    return listed.contains(apex);
  }

  public static Zone build(String apex, int serial, String... records) {
    ZoneBuilder builder = new ZoneBuilder(Name.of(apex));
    builder.add(
        RecordText.parse(
            apex
                + " 60 IN SOA ns.test. a.test. "
                + Integer.toUnsignedString(serial)
                + " 1 1 1 60"));
    builder.add(RecordText.parse(apex + " 60 IN NS ns.test."));
    Stream.of(records).map(RecordText::parse).forEach(builder::add);
    return builder.finish();
  }

  /** Adds or replaces an own zone, at serial 1. */
  public void create(String apex, String... records) {
    ZoneInfo info = new ZoneInfo(name, STALE_AFTER_MS, ZoneInfo.WITH_ORIGIN);
    replica.entry(() -> ledger.create(build(apex, 1, records), info, replica.state.epoch()));
  }

  /** Takes a whole copy of another island's zone as it is now. */
  public void copy(Island origin, String apex) {
    Zone zone = origin.zone(apex);
    ZoneBuilder builder = new ZoneBuilder(zone.apex());
    builder.add(zone.soa());
    zone.names().forEach(owner -> zone.at(owner).forEach(builder::add));
    replica.entry(() -> ledger.install(builder.finish(), zone.info(), zone.head()));
  }

  /** Commits one transaction, of records that each start with + or -. */
  public void edit(String apex, String... edits) {
    Function<String, List<Rr>> signed =
        sign ->
            Stream.of(edits)
                .filter(edit -> edit.startsWith(sign))
                .map(edit -> RecordText.parse(edit.substring(1)))
                .toList();
    edit(apex, signed.apply("-"), signed.apply("+"));
  }

  public void edit(String apex, List<Rr> deletes, List<Rr> adds) {
    replica.entry(
        () -> {
          Draft draft = ledger.draft(Name.of(apex));
          Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
          draft.apply(new Delta(soa, deletes, adds));
          ledger.commit(draft);
        });
  }

  public Zone zone(String apex) {
    return zones.snapshot().get(Name.of(apex));
  }

  public Answer lookUp(String question) {
    return Lookup.answer(zones.snapshot(), Name.of(question), Type.A, replica.state.clock().now());
  }

  public List<String> records(String question) {
    return lookUp(question).records().stream().map(Rr::toString).toList();
  }

  public static Requester host(int number) {
    return new Requester(
        InetAddress.ofLiteral(
            "10." + (number >> 16) + "." + (number >> 8 & 255) + "." + (number & 255)),
        null);
  }

  public String ask(String question) {
    return ask(host(1), question, false);
  }

  /** Returns once the ticket is in the log, unless that is stalled. */
  public String ask(Requester requester, String question, boolean confirm) {
    String id = replica.await(desk.issue(requester, Name.of(question), Type.A, confirm)).id();
    if (!replica.stalled) {
      replica.await(tickets.catchUp());
    }
    return id;
  }

  public TicketReader.Slip slip(String id) {
    return replica.await(counter.ticket(id)).slips().getFirst();
  }

  public boolean isAnswered(String id) {
    return slip(id).seq() != 0;
  }

  public List<TicketReader.Slip> inbox(Requester requester) {
    return replica.await(counter.inbox(requester, 0, 0)).slips();
  }
}
