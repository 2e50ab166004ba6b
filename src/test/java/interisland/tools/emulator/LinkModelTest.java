package interisland.tools.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.plan.Contact;
import interisland.node.config.Blackout;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.tools.emulator.LinkModel.Fate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkModelTest {
  private static final long SECOND = 1_000_000;

  /** From 10 s to 110 s of every 1,000; a datagram of 1,000 bytes takes a millisecond. */
  private static final Contact CONTACT =
      new Contact("a", "b", 10_000, 110_000, 1_000_000, 8_000_000, 5000, 5000);

  private final List<Long> arrivals = new ArrayList<>();

  private static LinkModel model(Contact contact, Noise noise, Blackout... unannounced) {
    return new LinkModel(
        List.of(new NoisyContact(contact, noise)), List.of(), List.of(unannounced), new Random(1));
  }

  private Fate offer(LinkModel model, long now) {
    return model.offer(now, 1000, 0, arrivals::add);
  }

  private List<Fate> atFullRate(LinkModel model) {
    return LongStream.range(0, 100_000)
        .mapToObj(i -> offer(model, 10 * SECOND + i * 1000))
        .toList();
  }

  @Test
  void carriesOnlyWhatFitsInAWindow() {
    LinkModel model = model(CONTACT, Noise.NONE);
    assertThat(offer(model, 10 * SECOND - 1)).isEqualTo(Fate.NO_CONTACT);
    assertThat(offer(model, 10 * SECOND)).isEqualTo(Fate.CARRIED);
    assertThat(offer(model, 110 * SECOND - 999)).isEqualTo(Fate.NO_CONTACT);
    assertThat(offer(model, 1010 * SECOND)).isEqualTo(Fate.CARRIED);
    assertThat(arrivals).containsExactly(15 * SECOND + 1000, 1015 * SECOND + 1000);
  }

  @Test
  void windowsThatMeetLoseNothingAtTheJoin() {
    LinkModel model = model(new Contact("a", "b", 0, 1000, 1000, 8_000_000, 0, 0), Noise.NONE);
    assertThat(offer(model, SECOND - 1)).isEqualTo(Fate.CARRIED);
  }

  @Test
  void aSenderAtTheRateLosesNothing() {
    assertThat(atFullRate(model(CONTACT, Noise.NONE))).containsOnly(Fate.CARRIED);
  }

  @Test
  void aSenderAtTwiceTheRateGetsOnlyTheRate() {
    LinkModel model = model(CONTACT, Noise.NONE);
    LongStream.range(0, 2000).forEach(i -> offer(model, 10 * SECOND + i * 500));
    assertThat(arrivals).hasSizeBetween(1000, 1005).isSorted();
  }

  @Test
  void theDelayChangesEvenlyThroughAWindow() {
    offer(
        model(new Contact("a", "b", 0, 100_000, 0, 8_000_000, 1000, 3000), Noise.NONE),
        50 * SECOND);
    assertThat(arrivals).containsExactly(52 * SECOND + 1000);
  }

  @Test
  void burstsKeepTheShareLost() {
    List<Fate> fates = atFullRate(model(CONTACT, new Noise(0.2, 10, 0, 0)));
    assertThat(Collections.frequency(fates, Fate.LOST)).isBetween(19_000, 21_000);
    int run = 0;
    for (Fate fate : fates) {
      assertThat(fate == Fate.LOST || run % 10 == 0).isTrue();
      run = fate == Fate.LOST ? run + 1 : 0;
    }
  }

  @Test
  void fadesTakeTheirShareOfTimeInWholeLengths() {
    List<Fate> fates = atFullRate(model(CONTACT, Noise.NONE.with(new Fades(0.2, 20))));
    assertThat(Collections.frequency(fates, Fate.LOST)).isBetween(18_000, 22_000);
    int run = 0;
    for (Fate fate : fates.subList(fates.indexOf(Fate.CARRIED), fates.size())) {
      assertThat(fate == Fate.LOST || run % 20 == 0).isTrue();
      run = fate == Fate.LOST ? run + 1 : 0;
    }
  }

  @Test
  void aFadeEndsThoughNothingIsSent() {
    LinkModel model = model(CONTACT, Noise.NONE.with(new Fades(0.2, 20)));
    List<Fate> fates =
        LongStream.range(0, 4000).mapToObj(i -> offer(model, 10 * SECOND + i * 25_000)).toList();
    long lostTwice =
        IntStream.range(1, fates.size())
            .filter(i -> fates.get(i - 1) == Fate.LOST && fates.get(i) == Fate.LOST)
            .count();
    assertThat(lostTwice).as("a fifth of a fifth").isBetween(120L, 200L);
  }

  @Test
  void duplicatesAddArrivals() {
    atFullRate(model(CONTACT, new Noise(0, 1, 0.1, 0)));
    assertThat(arrivals).hasSizeBetween(109_000, 111_000);
  }

  @Test
  void reorderingLetsLaterDatagramsPass() {
    atFullRate(model(CONTACT, new Noise(0, 1, 0, 0.01)));
    assertThat(arrivals).hasSize(100_000);
    assertThat(
            IntStream.range(1, 100_000).filter(i -> arrivals.get(i) < arrivals.get(i - 1)).count())
        .isBetween(900L, 1100L);
  }

  @Test
  void outagesDropWhileThePlanShowsAContact() {
    LinkModel model = model(CONTACT, Noise.NONE, new Blackout("a", "b", 20_000, 30_000));
    assertThat(offer(model, 25 * SECOND)).isEqualTo(Fate.OUTAGE);
    assertThat(offer(model, 30 * SECOND)).isEqualTo(Fate.CARRIED);
    model.setDown(true);
    assertThat(offer(model, 40 * SECOND)).isEqualTo(Fate.OUTAGE);
    assertThat(model.isOpen(40 * SECOND)).isTrue();
  }
}
