package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.log.ReplicatedLog;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.trust.CheapCurves;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A zone's new island makes the copy of its first version from the history, if it has to. */
class FirstCopyTest extends AbsentSubscriber {
  @Test
  void aRestartBeforeThePapersSkipsNothing() {
    updateAtLunaBeforeThePapers();
    luna.restart();
    sea.couriers.release("luna");
    sea.run(70_000);

    assertMarsGetsEverySerial(luna);
    assertNothingIsKept();
  }

  @Test
  void norDoesALeadThatIsLostAndWonAgainMeanwhile() {
    updateAtLunaBeforeThePapers();
    luna.edit(FARM, 40, 400, 250);
    sea.couriers.release("luna");
    Random random = new Random(1);
    sea.scheduler.runUntil(
        () -> {
          luna.replica.role =
              random.nextBoolean() ? ReplicatedLog.Role.LEADER : ReplicatedLog.Role.FOLLOWER;
          return false;
        },
        20_000);
    luna.replica.role = ReplicatedLog.Role.LEADER;

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void norDoesAKeyThatIsRetired() {
    startAndCutMarsOff();
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 3);

    retireLunasKey();

    assertMarsGetsEverySerial(luna);
    assertNothingIsKept();
  }

  @Test
  void everyKindOfChangeIsUndone() {
    startAndCutMarsOff();
    String old = "a.farm.earth. 60 IN A 192.0.2.1";
    String longer = "a.farm.earth. 90 IN A 192.0.2.1";
    String gone = "x.b.farm.earth. 60 IN TXT gone";
    String back = "c.farm.earth. 60 IN TXT back";
    String brief = "d.farm.earth. 60 IN TXT brief";
    earth.change(FARM, List.of(), old, gone, back);
    move(earth, luna);
    luna.change(FARM, List.of(old, back), longer, brief);
    luna.edit(FARM, 1, 30_000, 200);
    luna.change(FARM, List.of(gone, brief), back);
    luna.edit(FARM, 200, 20, 250);
    assertThat(luna.ledger.history(APEX, 2, 1).getFirst().pieces()).isPositive();

    retireLunasKey();

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void soAreMoreEditsThanOnePassHasRoomFor() {
    startAndCutMarsOff();
    String[] old =
        IntStream.range(0, 50)
            .mapToObj(i -> "a" + i + ".farm.earth. 60 IN TXT old")
            .toArray(String[]::new);
    earth.change(FARM, List.of(), old);
    move(earth, luna);
    luna.change(FARM, List.of(old));
    for (int i = 0; i < 30; i++) {
      luna.edit(FARM, 1, 10_000, 1);
    }

    retireLunasKey();

    assertMarsGetsEverySerial(luna);
  }

  /** Mars hears of the new key, but of no zone. */
  private void retireLunasKey() {
    sea.couriers.release("mars");
    luna.order(new DirectoryCommand.Rotate(CheapCurves.key("luna's next").privateText()));
    sea.run(70_000);
    luna.order(new DirectoryCommand.Retire(false));
    sea.run(70_000);
  }
}
