package interisland.replication.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** What is hidden stays hidden, whatever comes late. Restores are in the simulation's tests. */
class HidingTest {
  private static final List<ZonePattern> MEDICAL = Archipelago.patterns("medical.earth.");
  private static final List<ZonePattern> VAULT = Archipelago.patterns("vault.earth.");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");

  @Test
  void aReplyThatTheListHasOvertakenDoesNotBringAHiddenZoneBack() {
    Island mars = sea.found("mars", "earth.");
    var _ = earth.addPartials();
    Partials partials = mars.addPartials();
    earth.add("medical.earth", 3);
    sea.run(5000);
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost = sent -> sent.channel() == Transport.Channel.REPLY && slow.add(sent);
    mars.replica.entry(() -> partials.want(Name.of("host1.medical.earth"), Type.A, false));
    sea.run(5000);
    int before = slow.size();
    earth.order(new FeedCommand.Hide(MEDICAL));
    sea.run(5000);
    assertThat(mars.zone("medical.earth")).isNull();

    slow.subList(0, before).forEach(mars.post::receive);
    sea.run(1000);
    assertThat(mars.zone("medical.earth")).isNull();

    List<StreamMessage> rest = List.copyOf(slow.subList(before, slow.size()));
    sea.network.lost = _ -> false;
    rest.forEach(mars.post::receive);
    earth.order(new FeedCommand.Publish(MEDICAL));
    sea.run(5000);
    mars.replica.entry(() -> partials.want(Name.of("host1.medical.earth"), Type.A, false));
    sea.run(70_000);
    assertThat(mars.zone("medical.earth").verdict(Name.of("host1.medical.earth"))).isNotNull();
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void anOlderNoteHidesNothingThatWasPublishedSince() {
    earth.order(new FeedCommand.Hide(MEDICAL));
    byte[] note = earth.feeds.hidingNote();
    earth.order(new FeedCommand.Publish(MEDICAL));
    earth.restart();

    assertThat(earth.order(new FeedCommand.Recall(note))).isFalse();
    assertThat(earth.feeds.status().hidden()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderNoteHidesNothingThatARecalledNoteHadPublished(boolean lostAgain) {
    earth.order(new FeedCommand.Hide(MEDICAL));
    byte[] older = earth.feeds.hidingNote();
    earth.order(new FeedCommand.Publish(MEDICAL));
    byte[] later = earth.feeds.hidingNote();
    sea.run(5000);

    Island rebuilt = sea.found("earth");
    rebuilt.order(new FeedCommand.Hide(VAULT));
    rebuilt.order(new FeedCommand.Recall(later));
    rebuilt.restart();
    if (lostAgain) {
      byte[] latest = rebuilt.feeds.hidingNote();
      rebuilt = sea.found("earth");
      rebuilt.order(new FeedCommand.Recall(latest));
    }

    assertThat(rebuilt.order(new FeedCommand.Recall(older))).isFalse();
    assertThat(rebuilt.feeds.status().hidden()).isEqualTo(VAULT);
  }

  @Test
  void aLaterNoteThatNeverKnewOfAnOrderDoesNotOutrankIt() {
    earth.order(new FeedCommand.Hide(MEDICAL));
    byte[] older = earth.feeds.hidingNote();
    sea.run(5000);
    Island second = sea.found("earth");
    second.order(new FeedCommand.Hide(VAULT));
    byte[] later = second.feeds.hidingNote();

    Island third = sea.found("earth");
    third.order(new FeedCommand.Recall(later));
    third.order(new FeedCommand.Recall(older));

    assertThat(third.feeds.status().hidden()).containsAll(MEDICAL).containsAll(VAULT);
  }

  @Test
  void onlyItsOwnIslandCanReadOrMakeANote() {
    Island mars = sea.found("mars");
    earth.order(new FeedCommand.Hide(MEDICAL));
    byte[] note = earth.feeds.hidingNote().clone();
    assertThat(new String(note, ISO_8859_1)).doesNotContain("medical");
    assertThat(mars.order(new FeedCommand.Recall(note))).isFalse();

    Island rebuilt = sea.found("earth");
    note[note.length / 2] ^= 1;
    assertThat(rebuilt.order(new FeedCommand.Recall(note))).isFalse();
    assertThat(rebuilt.order(new FeedCommand.Recall(new byte[3]))).isFalse();
    note[note.length / 2] ^= 1;
    assertThat(rebuilt.order(new FeedCommand.Recall(note))).isTrue();
    assertThat(rebuilt.feeds.status().hidden()).isEqualTo(MEDICAL);
  }

  @Test
  void noNoteIsMadeOrSentBeforeFormat4() {
    Island old = sea.found("earth", 3);
    Island mars = sea.found("mars", 3, "earth.");
    old.order(new FeedCommand.Hide(MEDICAL));
    sea.awaitEqual("earth", old, mars);
    assertThat(old.feeds.hidingNote()).isEmpty();

    old.upgrade();
    sea.run(5000);
    assertThat(notesSent()).isZero();

    mars.upgrade();
    sea.run(70_000);
    assertThat(notesSent()).isOne();
  }

  @Test
  void aSeededSubscriberIsSentTheNoteBeforeItHasEverWritten() {
    Island seeded = sea.new Island("earth");
    seeded.replica.entry(() -> seeded.feeds.seed(Map.of("mars", MEDICAL), List.of()));
    sea.network.formats.put("mars", 1);

    seeded.order(new FeedCommand.Hide(MEDICAL));

    assertThat(notesSent()).isOne();
  }

  private long notesSent() {
    return sea.network.sent.stream()
        .filter(sent -> sent.channel() == Transport.Channel.CONTROL)
        .filter(sent -> Control.decode(sent.bytes()).body() instanceof Control.Note)
        .count();
  }
}
