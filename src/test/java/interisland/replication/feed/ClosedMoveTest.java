package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Delta;
import interisland.dns.Serials;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed suffix only delays the changes of a zone that has moved there. */
class ClosedMoveTest extends AbsentSubscriber {
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void changesAtAnIslandThatWasOnceRestoredLeaveWhenItIsOpened(
      boolean papersLate, boolean inReach) {
    startAndCutMarsOff();
    edit(earth, 2);
    restoreLuna();
    if (inReach) {
      reconnect();
    }
    if (papersLate) {
      addBeforeThePapers(luna, earth);
    } else {
      move(earth, luna);
    }
    edit(luna, 3);
    sea.couriers.release("luna");
    edit(luna, 1);
    luna.restart();
    assertThat(luna.suffixes.closed()).containsExactly(APEX);
    assertThat(Serials.of(mars.zone(FARM).soa())).isLessThanOrEqualTo(3);

    open(luna);
    assertMarsGetsEverySerial(luna);
    passAnHour();
    assertNothingIsKept();
  }

  @Test
  void soDoThoseBeforeThePapersIfAnOperatorOpensIt() {
    startAndCutMarsOff();
    edit(earth, 2);
    addBeforeThePapers(luna, earth);
    edit(luna, 3);
    open(luna);
    assertMarsGetsEverySerial(luna);
  }

  @ParameterizedTest
  @ValueSource(strings = {"titan", "earth"})
  void soDoThoseOfAnIslandThatPassedItOnClosed(String name) {
    Island last = changeAndPassOnClosed(name);
    assertMarsIsSentNoTail("luna");

    open(last);
    assertMarsGetsEverySerial(last);
  }

  @Test
  void aZoneThatIsHiddenMeanwhileLeavesWithoutThem() {
    Island titan = changeAndPassOnClosed("titan");
    titan.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    open(titan);
    titan.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));

    assertMarsIsSentNoTail();
    sea.awaitEqual(FARM, titan, mars);
    assertThat(mars.ledger.oldestSequence(APEX)).isEqualTo(titan.zone(FARM).head().sequence());
  }

  private Island changeAndPassOnClosed(String name) {
    startWithTitan();
    edit(earth, 2);
    restoreLuna();
    move(earth, luna);
    edit(luna, 3);
    Island last = sea.islands.get(name);
    move(luna, last);
    edit(last, 2);
    assertThat(last.suffixes.closed()).containsExactly(APEX);
    return last;
  }

  @Test
  void aChangeInTheEntryThatAddsTheZoneIsNotSkipped() {
    startAndCutMarsOff();
    offer("luna");
    Zone export = earth.zone(FARM);
    luna.replica.entry(
        () -> {
          luna.install(export);
          Draft draft = luna.ledger.draft(APEX);
          draft.apply(
              new Delta(
                  Serials.with(draft.soa(), 2),
                  List.of(),
                  List.of(RecordText.parse("a.farm.earth. 60 IN TXT a"))));
          luna.ledger.commit(draft);
        });
    assertMarsGetsEverySerial(luna);
  }

  @Test
  void anEarlierGiversTailIsSentThoughTheSuffixIsOpenedAheadOfItsPapers() {
    startWithTitan();
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 2);
    Island titan = sea.islands.get("titan");
    addBeforeThePapers(titan, luna);
    edit(titan, 2);
    open(titan);
    passAnHour();

    assertMarsGetsEverySerial(titan);
  }
}
