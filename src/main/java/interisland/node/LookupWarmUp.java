package interisland.node;

import interisland.base.heap.HeapBudget;
import interisland.base.udp.DatagramBatch;
import interisland.base.udp.UdpSocket;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers made-up lookups while a gateway starts. Interpreted code takes so long over the first
 * real ones that their clients ask again, and that storm would last for a second. It touches
 * nothing of the gateway's. See journal/cold-start.md.
 */
final class LookupWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LookupWarmUp.class);
  private static final Name APEX = Name.of("warm-up.invalid.");
  private static final Name ON_DEMAND = Name.of("on-demand.invalid.");
  private static final int HOSTS = 40;
  private static final int BATCH = 8;

  /** The quick compiler takes on a method after 200 calls. */
  private static final int BATCHES = 400;

  private static final int MAX_BYTES = 1232;

  private static final List<String> DATA =
      List.of("A 192.0.2.1", "AAAA 2001:db8::1", "TXT text", "MX 1 h0.", "CNAME h0." + APEX);

  private LookupWarmUp() {}

  static void start() {
    // A small site is never busy, and needs the memory that the code would take.
    if (HeapBudget.PROCESS.heapBytes() >= HeapTrim.SMALL_SITE_BYTES) {
      Thread.ofPlatform().name("warm-up").daemon().start(LookupWarmUp::tryToRun);
    }
  }

  private static void tryToRun() {
    try {
      CipherWarmUp.run();
      run(new MockLookups(new SplittableRandom(0)));
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      LOG.warn("could not warm up for lookups, which costs only speed: {}", e.toString());
    }
  }

  /** The queries pass through a socket on loopback, since reading a batch is slow code too. */
  static void run(MockLookups lookups) throws IOException {
    List<Name> names = new ArrayList<>(List.of(APEX, ON_DEMAND, Name.of("absent." + APEX)));
    Zones zones = zones(names);
    SplittableRandom random = new SplittableRandom(0);
    DatagramBatch batch = new DatagramBatch(BATCH, MAX_BYTES);
    UdpSocket socket =
        UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), false);
    try {
      for (int i = 0; i < BATCHES; i++) {
        for (int sent = 0; sent < BATCH; sent++) {
          socket.send(socket.address(), lookups.query(names.get(random.nextInt(names.size()))));
        }
        socket.receive(batch);
        lookups.answer(zones, batch, i % 2 * 2000L);
        batch.clear();
      }
    } finally {
      socket.closeAfter(List.of());
    }
  }

  /** Adds the names that it makes up to the list. */
  private static Zones zones(List<Name> names) {
    ZoneBuilder builder = new ZoneBuilder(APEX);
    builder.add(RecordText.parse(APEX + " 60 SOA . . 1 1 1 1 1"));
    builder.add(RecordText.parse(APEX + " 60 NS h0." + APEX));
    for (int host = 0; host < HOSTS; host++) {
      Rr record = RecordText.parse("h" + host + "." + APEX + " 60 " + DATA.get(host % DATA.size()));
      builder.add(record);
      names.add(record.owner());
    }
    Zone zone = builder.finish();
    ZoneInfo info = new ZoneInfo("warm-up", 1000, 0);
    ZoneTables tables = new ZoneTables();
    tables.setClaims(List.of(new Claim(APEX, info.origin(), true)));
    tables.install(zone, info, zone.head());
    tables.installPartial(ON_DEMAND, info, zone.head());
    return tables.snapshot();
  }
}
