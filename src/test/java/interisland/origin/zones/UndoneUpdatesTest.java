package interisland.origin.zones;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.MemoryStore;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.journal.StoredLedger;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class UndoneUpdatesTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Rr HOST = RecordText.parse("host.earth. 60 IN A 10.0.0.1");
  private static final Rr OTHER = RecordText.parse("other.earth. 60 IN A 10.0.0.2");

  private final ZoneTables tables = new ZoneTables();
  private final StoredLedger ledger = new StoredLedger(new MemoryStore(), tables);

  UndoneUpdatesTest() {
    ZoneEditor.Builder builder = tables.newBuilder(EARTH);
    List.of(soa(1, 60), RecordText.parse("earth. 60 IN NS ns.test."), OTHER).forEach(builder::add);
    ledger.create(builder.finish(), new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN, false), 1);
  }

  @Test
  void onlyWhatAnUpdateChangedIsGuarded() {
    update(new Delta(soa(2, 60), List.of(), List.of(HOST)));
    assertThatCode(() -> load(new Delta(soa(9, 30), List.of(OTHER), List.of()), true))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> load(new Delta(soa(9, 60), List.of(HOST, OTHER), List.of()), true))
        .hasMessageContaining("undo 1 change")
        .hasMessageEndingWith("- " + HOST);
  }

  @Test
  void soIsAFieldOfTheSoa() {
    update(new Delta(soa(2, 30), List.of(), List.of()));
    assertThatThrownBy(() -> load(new Delta(soa(9, 60), List.of(), List.of()), true))
        .hasMessageEndingWith("- " + soa(2, 30));
  }

  @Test
  void withoutTheWholeHistoryAnyChangeMayUndoOne() {
    assertThatThrownBy(() -> load(new Delta(soa(9, 60), List.of(OTHER), List.of()), false))
        .hasMessageContaining("may undo updates");
  }

  @Test
  void aDeletedRecordDoesNotReturnUnderAnotherTtl() {
    update(new Delta(soa(2, 60), List.of(OTHER), List.of()));
    Rr back = RecordText.parse("other.earth. 300 IN A 10.0.0.2");
    assertThatThrownBy(() -> load(new Delta(soa(9, 60), List.of(), List.of(back)), true))
        .hasMessageEndingWith("+ " + back);
  }

  @Test
  void anAddedRecordIsGuardedAfterALoadHasChangedItsTtl() {
    update(new Delta(soa(2, 60), List.of(), List.of(HOST)));
    Rr held = RecordText.parse("host.earth. 30 IN A 10.0.0.1");
    assertThatThrownBy(() -> load(new Delta(soa(9, 60), List.of(held), List.of()), true))
        .hasMessageEndingWith("- " + held);
    Rr longer = RecordText.parse("host.earth. 90 IN A 10.0.0.1");
    assertThatCode(() -> load(new Delta(soa(9, 60), List.of(held), List.of(longer)), true))
        .doesNotThrowAnyException();
  }

  private void update(Delta delta) {
    Draft draft = ledger.draft(EARTH);
    draft.apply(delta);
    ledger.commit(draft);
  }

  private void load(Delta delta, boolean seenAll) {
    Zone held = Objects.requireNonNull(tables.snapshot().get(EARTH));
    UndoneUpdates undone = new UndoneUpdates(held, delta);
    ledger.history(EARTH, 0, Integer.MAX_VALUE).forEach(undone::compare);
    undone.requireNone(seenAll, Serials.of(delta.soa()));
  }

  private static Rr soa(int serial, int minimum) {
    return RecordText.parse(
        "earth. 60 IN SOA ns.test. ops.test. %d 600 60 3600 %d".formatted(serial, minimum));
  }
}
