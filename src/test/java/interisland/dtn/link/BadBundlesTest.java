package interisland.dtn.link;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.DiskRoom;
import interisland.base.store.MemoryStore;
import interisland.base.time.Scheduler;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.bundle.Endpoint;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Challenge;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Routes;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.Keyring;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Bundles that a link does not take, and the alarms that they raise. */
class BadBundlesTest implements Link.Keeper, ConvergenceLayer {
  private static final long NOW = 1_800_000_000_000L;

  private final Scheduler scheduler = new Scheduler();
  private final Alarms alarms = new Alarms();
  private final CompletableFuture<Void> replayed = new CompletableFuture<>();
  private final Link link =
      new Link(
          topology("mars", "old"),
          new Custody(new MemoryStore(), 10),
          this,
          new Link.Surroundings(
              scheduler.newHost(), () -> NOW, new SplittableRandom(1), alarms, this));

  @Test
  void raisesNoAlarmIfTheLogHasTheKey() {
    receiveUnder("new");
    link.use(topology("mars", "new"));
    replayed.complete(null);
    scheduler.runFor(100);

    assertThat(alarms.active()).isEmpty();
  }

  @Test
  void raisesOneIfItHasNot() {
    receiveUnder("forged");
    link.use(topology("mars", "new"));
    replayed.complete(null);
    scheduler.runFor(100);

    assertThat(alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("bad-bundles");
  }

  @Test
  void bundlesThatCannotBeReadRaiseOneWithTheReason() {
    byte[] damaged = probe(NOW);
    damaged[damaged.length - 2] ^= 1;
    for (byte[] datagram : List.of(damaged, damaged, new byte[4], new byte[0])) {
      assertThat(link.receive(datagram)).isEmpty();
    }
    assertThat(alarms.active()).isEmpty();

    assertThat(link.receive(damaged)).isEmpty();
    assertThat(alarms.active()).singleElement().asString().contains("3 bundles", "damaged");
  }

  @Test
  void oneBundleWithADamagedKeyIdRaisesNone() {
    replayed.complete(null);
    byte[] damaged = probe(NOW);
    damaged[damaged.length - 1 - Keyring.MAC_BYTES] ^= 1;

    assertThat(link.receive(probe(NOW))).isPresent();
    assertThat(link.receive(damaged)).isEmpty();
    assertThat(link.receive(probe(NOW))).isPresent();
    scheduler.runFor(100);

    assertThat(alarms.active()).isEmpty();
  }

  @Test
  void aChallengeCrossesUnderItsTag() {
    Topology earth = topology("earth", "old");
    Challenge sent = new Challenge(-7, true);
    byte[] bundle =
        new BundleFraming(alarms, new SplittableRandom(1), _ -> {})
            .wrap(earth, earth.keyring(), "mars", new Frame.Check(sent), NOW);
    assertThat(link.receive(bundle)).contains("earth");
    assertThat(Challenge.in(bundle)).contains(sent);
    assertThat(Challenge.in(probe(NOW))).isEmpty();
  }

  @Test
  void everyBitOfAPayloadIsChecked() {
    byte[] sound = probe(NOW);
    int end = sound.length - 1;
    for (int bit = 8 * (end - Bundle.decode(sound).payload().length); bit < 8 * end; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(link.receive(damaged)).isEmpty();
    }
    assertThat(link.receive(sound)).isPresent();
  }

  @Test
  void aBundleForAnotherNodeIsNotDelivered() {
    byte[] payload = Bundle.decode(probe(NOW)).payload();
    LongFunction<byte[]> to =
        node -> Bundle.of(Endpoint.ipn(1, 1), Endpoint.ipn(node, 1), NOW, 0, 9, payload).encode();
    assertThat(link.receive(to.apply(77))).isEmpty();
    assertThat(link.receive(to.apply(2))).contains("earth");
  }

  @Test
  void anExpiredBundleIsDeletedButAWrongClockCutsNoLink() {
    Topology mars = topology("mars", "old");
    var framing = new BundleFraming(alarms, new SplittableRandom(1), _ -> {});
    byte[] old = probe(NOW - Duration.ofDays(46).toMillis());
    long later = NOW + Lifetimes.WRONG_CLOCK_AFTER_MS;
    assertThat(framing.open(mars, old, "", NOW)).isEmpty();
    assertThat(framing.open(mars, old, "", later)).isPresent();
    assertThat(framing.open(mars, probe(NOW), "", later)).isPresent();
    assertThat(framing.open(mars, old, "", later)).isEmpty();
  }

  private static byte[] probe(long createdAt) {
    Topology earth = topology("earth", "old");
    return new BundleFraming(new Alarms(), new SplittableRandom(1), _ -> {})
        .wrap(earth, earth.keyring(), "mars", new Frame.Probe(false), createdAt);
  }

  private void receiveUnder(String key) {
    Topology earth = topology("earth", key);
    var framing = new BundleFraming(new Alarms(), new SplittableRandom(1), _ -> {});
    assertThat(
            link.receive(framing.wrap(earth, earth.keyring(), "mars", new Frame.Probe(false), NOW)))
        .isEmpty();
  }

  private static Topology topology(String self, String earthsKey) {
    List<String> earth = List.of(CheapCurves.key(earthsKey).publicKey().text());
    List<String> mars = List.of(CheapCurves.key("mars").publicKey().text());
    return new Topology(
        new Federation(
            List.of(
                new Party("earth", 1, Party.Kind.ISLAND, List.of(), earth),
                new Party("mars", 2, Party.Kind.ISLAND, List.of(), mars)),
            List.of()),
        new Routes(List.of()),
        new Keyring(
            self,
            List.of(CheapCurves.key(self.equals("earth") ? earthsKey : self)),
            Map.of("earth", earth, "mars", mars)));
  }

  @Override
  public CompletableFuture<?> caughtUp() {
    return replayed;
  }

  @Override
  public boolean arrived(Arrival arrival) {
    return false;
  }

  @Override
  public DiskRoom room() {
    return DiskRoom.AMPLE;
  }

  @Override
  public void progressed(Progress progress) {}

  @Override
  public void send(String to, byte[] datagram) {}

  @Override
  public void silent(String to) {}
}
