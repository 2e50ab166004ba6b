package interisland.dtn.link;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.MemoryStore;
import interisland.base.time.Scheduler;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.bundle.Endpoint;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Routes;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.Keyring;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A bundle under a key that a gateway has yet to read in its log. */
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
  void aLaterVersionsFrameIsNamedAsSuchWhateverItsTag() {
    byte[] payload = new byte[20];
    payload[0] = 2 << 4;
    Bundle bundle = Bundle.of(Endpoint.ipn(1, 1), Endpoint.ipn(2, 1), NOW, 0, 1000, payload);
    assertThat(link.receive(bundle.encode())).isEmpty();
    replayed.complete(null);
    scheduler.runFor(100);

    assertThat(alarms.active())
        .extracting(alarm -> alarm.kind() + " " + alarm.subject())
        .containsExactly("neighbour-switched earth");
  }

  private void receiveUnder(String key) {
    Topology earth = topology("earth", key);
    var framing = new BundleFraming(new Alarms(), new SplittableRandom(1), _ -> {}, _ -> {});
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
  public boolean isFull() {
    return false;
  }

  @Override
  public void progressed(Progress progress) {}

  @Override
  public void send(String to, byte[] datagram) {}

  @Override
  public void silent(String to) {}
}
