package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class WholeZoneReadingTest {
  private static final Name APEX = Name.of("earth.");
  private static final Zone SIGNED =
      ZoneFiles.parse(
          """
          $ORIGIN earth.
          $TTL 60
          @ SOA ns a 1 1 1 1 60
          @ NS ns.moon.
          @ RRSIG SOA 13 1 60 20300101000000 20260101000000 1 earth. AAAA
          $GENERATE 1-20000 h$.empty A 10.0.0.1
          $GENERATE 1-20000 h$.empty TXT text-of-$
          """,
          "test");

  private final ZoneTables tables = new ZoneTables();

  @Test
  void aZoneAtAnotherSerialHasTheDigestOfOneThatWasBuiltSo() {
    Ledger.Copy renewed = Ledger.Copy.of(install(SIGNED)).withSerial(9);
    Zone installed = install(renewed.built());
    assertThat(Serials.of(installed.soa())).isEqualTo(9);
    assertThat(installed.size()).isEqualTo(SIGNED.size());
    assertThat(firstExpiry(installed)).isEqualTo(firstExpiry(SIGNED));
    assertThat(renewed.digest())
        .isEqualTo(Ledger.Copy.of(installed).digest())
        .isNotEqualTo(Ledger.Copy.of(SIGNED).digest());
  }

  @Test
  void bothEncodingsGiveTheZoneBack() {
    for (Iterator<byte[]> parts :
        List.of(CopyCodec.encode(SIGNED), CopyCodec.encodeQuickly(SIGNED))) {
      ZoneBuilder builder = new ZoneBuilder(APEX);
      parts.forEachRemaining(part -> CopyCodec.decode(part, builder::add));
      assertThat(Ledger.Copy.of(builder.finish()).digest())
          .isEqualTo(Ledger.Copy.of(SIGNED).digest());
    }
  }

  @Test
  void everyRecordOfOneVersionComesOnce() {
    Zone before = install(SIGNED);
    Name added = Name.of("new.earth.");
    tables.put(APEX, Name.of("h7.empty.earth."), List.of());
    tables.put(APEX, added, List.of(new Rr(added, Type.A, 60, new byte[4])));
    for (Zone version : List.of(before, tables.snapshot().get(APEX))) {
      List<Rr> expected = new ArrayList<>();
      version.names().forEach(name -> expected.addAll(version.at(name)));
      List<Rr> found = new ArrayList<>();
      version.recordsInAnyOrder().forEach(batch -> found.addAll(batch.toList()));
      assertThat(version.recordsInAnyOrder()).hasSizeGreaterThan(1);
      assertThat(found.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
    }
  }

  @Test
  void aZoneThatWasBuiltForReadingGetsItsIndexIfItIsInstalled() {
    ZoneBuilder builder = new ZoneBuilder(APEX);
    builder.add(SIGNED.soa());
    SIGNED.recordsInAnyOrder().forEach(records -> records.toList().forEach(builder::add));
    Zone copy = builder.finishForReading();
    assertThat(copy.signing()).isNull();
    assertThat(copy.size()).isEqualTo(SIGNED.size());
    assertThat(firstExpiry(install(copy))).isEqualTo(firstExpiry(SIGNED));
  }

  @Test
  void largeNamesComeInSmallBatches() {
    List<Rr> expected = new ArrayList<>();
    // The longest records, names on both sides of a batch's size, and a great many short records.
    int[][] shapes = {{64_000, 30}, {1016, 255}, {1016, 256}, {1016, 257}, {4, 100_000}, {4, 1}};
    for (int[] shape : shapes) {
      Name owner = Name.of("n" + shape[0] + "-" + shape[1] + ".earth.");
      for (int i = 0; i < shape[1]; i++) {
        expected.add(new Rr(owner, 731, 60, ByteBuffer.allocate(shape[0]).putInt(i).array()));
      }
    }
    ZoneBuilder builder = new ZoneBuilder(APEX);
    builder.add(SIGNED.soa());
    expected.add(SIGNED.at(APEX).stream().filter(rr -> rr.type() == Type.NS).findAny().get());
    expected.forEach(builder::add);
    Zone zone = install(builder.finish());
    expected.sort(null);

    List<Rr> found = new ArrayList<>();
    for (RecordBatch batch : zone.recordsInAnyOrder()) {
      assertThat(batch.bytes().length).isLessThanOrEqualTo(256 << 10);
      found.addAll(batch.toList());
    }
    assertThat(found.stream().sorted().toList()).isEqualTo(expected);
    for (Name owner : zone.names()) {
      List<Rr> joined = new ArrayList<>();
      for (Iterator<List<Rr>> parts = zone.inParts(owner); parts.hasNext(); ) {
        List<Rr> part = parts.next();
        assertThat(part.stream().mapToInt(rr -> rr.data().length).sum()).isLessThan(256 << 10);
        joined.addAll(part);
      }
      assertThat(joined).isEqualTo(zone.at(owner));
    }
    for (Iterator<byte[]> parts : List.of(CopyCodec.encode(zone), CopyCodec.encodeQuickly(zone))) {
      List<Rr> decoded = new ArrayList<>();
      parts.forEachRemaining(part -> CopyCodec.decode(part, decoded::add));
      assertThat(decoded.stream().filter(rr -> rr.type() != Type.SOA).sorted().toList())
          .isEqualTo(expected);
    }
  }

  private static FirstExpiries.Expiry firstExpiry(Zone zone) {
    assertThat(zone.signing()).isNotNull();
    return new FirstExpiries().of(List.of(zone)).get(APEX);
  }

  private Zone install(Zone zone) {
    tables.install(zone, new ZoneInfo("earth", 1, 0), new Head(1, 0, new byte[0], new byte[0]));
    return tables.snapshot().get(APEX);
  }
}
