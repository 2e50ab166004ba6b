package interisland.zone.journal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.MemoryStore;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.ZoneFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PackedPartTest {
  private static final Name APEX = Name.of("earth.");

  private final Random random = new Random(1);
  private final ZoneTables tables = new ZoneTables();
  private final Ledger ledger = new StoredLedger(new MemoryStore(), tables);
  private final List<Rr> old = signatures();

  PackedPartTest() {
    ledger.create(
        ZoneFiles.parse("earth. 60 SOA a. b. 1 1 1 1 1\nearth. 60 NS a.", "test"),
        new ZoneInfo("earth", 1, 0),
        1);
    add(old);
  }

  @Test
  void heldDeletionsTakeAlmostNoRoom() {
    Pieces.Part part = new Pieces.Part(old, signatures());
    byte[] packed = pack(part, zone());
    assertThat(unpack(packed)).isEqualTo(part);
    assertThat(unpack(pack(part, null))).isEqualTo(part);
    assertThat(packed.length).isLessThan(pack(part, null).length * 6 / 10);
  }

  @Test
  void aDeletionThatIsNotHeldComesBackAsItWas() {
    Rr held = old.getFirst();
    Rr otherTtl = new Rr(held.owner(), held.type(), 61, held.data());
    Rr outside = new Rr(Name.of("mars."), held.type(), 60, held.data());
    Pieces.Part part =
        new Pieces.Part(
            List.of(held, otherTtl, outside, old.get(1), signatures().getLast()), List.of());
    assertThat(unpack(pack(part, zone()))).isEqualTo(part);
  }

  @Test
  void placesAreNotReadInAnotherVersion() {
    byte[] packed = pack(new Pieces.Part(old, List.of()), zone());
    add(signatures());
    assertThatThrownBy(() -> unpack(packed)).hasMessageContaining("was updated after");
  }

  private List<Rr> signatures() {
    List<Rr> records = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      byte[] data = new byte[64];
      random.nextBytes(data);
      records.add(new Rr(Name.of("h" + i / 2 + ".earth."), 65_300, 60, data));
    }
    return records;
  }

  private void add(List<Rr> records) {
    Draft draft = ledger.draft(APEX);
    draft.apply(
        new Delta(Serials.with(draft.soa(), Serials.of(draft.soa()) + 1), List.of(), records));
    ledger.commit(draft);
  }

  private Zone zone() {
    return requireNonNull(tables.snapshot().get(APEX));
  }

  private static byte[] pack(Pieces.Part part, @Nullable Zone base) {
    ByteWriter out = new ByteWriter();
    PackedPart.write(out, part, base);
    return out.finish();
  }

  private Pieces.Part unpack(byte[] packed) {
    return PackedPart.read(new ByteReader(packed), ledger.draft(APEX));
  }
}
