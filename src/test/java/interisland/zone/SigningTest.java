package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A signed zone's index follows its records, however a version came about. */
class SigningTest {
  private static final Name APEX = Name.of("earth.");
  private static final Head HEAD = new Head(1, 1, new byte[0], new byte[0]);
  private static final byte[] ODD = {0, 1, 2, '*', 'a', 'b', (byte) 0xff};
  private static final String SIGNED = "earth. 60 RRSIG SOA 13 1 60 9000 1 1 earth. AQNR";

  private final Random random = new Random(2);
  private final ZoneTables tables = new ZoneTables();

  SigningTest() {
    Zone zone = ZoneFiles.parse("$ORIGIN earth.\n@ 60 SOA ns a 1 1 1 1 60\n@ 60 NS ns\n", "test");
    tables.install(zone, new ZoneInfo("earth", 1, 1), HEAD);
  }

  @Test
  void editsDraftsRedoingAndLoadingAllKeepTheCanonicalOrder(@TempDir Path folder) {
    ZoneTables follower = new ZoneTables();
    TreeSet<Name> chain = new TreeSet<>();
    for (int round = 0; round < 30; round++) {
      Zone earlier = zone(tables);
      TreeSet<Name> earlierChain = new TreeSet<>(chain);
      for (int i = 0; i < 100; i++) {
        Name name = name();
        boolean linked = random.nextInt(3) > 0;
        tables.put(APEX, name, linked ? nsec(name) : List.of());
        var _ = linked ? chain.add(name) : chain.remove(name);
      }
      boolean signed = round % 10 > 1;
      atApex(signed ? List.of(SIGNED) : List.of());
      Name drafted = name();
      byte[] records = Records.pack(chain.contains(drafted) ? List.of() : nsec(drafted));
      Revision draft = tables.revise(APEX);
      draft.seek(drafted.wire(), 0, drafted.length(), drafted.hash());
      draft.put(drafted.wire(), 0, drafted.length(), drafted.hash(), records, records.length);
      if (round % 2 == 0) {
        tables.commit(draft, draft.soa(), HEAD);
        var _ = chain.remove(drafted) || chain.add(drafted);
      }
      follower.redo(tables.takeChanges());
      tables.save(folder.resolve("zones" + round)).run();
      ZoneTables loaded = new ZoneTables();
      loaded.load(folder.resolve("zones" + round));
      for (ZoneTables each : List.of(tables, follower, loaded)) {
        assertThat(zone(each).signing() != null).isEqualTo(signed);
        assertOrder(zone(each), chain, drafted);
      }
      assertOrder(earlier, earlierChain, drafted);
    }
  }

  @Test
  void theChainInUseIsTheOneThatTheApexNames() {
    Name old = link("1", "aa");
    Name fresh = link("2", "bb");
    Name asked = Name.of("3".repeat(32) + ".earth.");
    atApex(List.of(SIGNED, "earth. 0 NSEC3PARAM 1 0 0 aa"));
    assertThat(atOrBefore(zone(tables), asked)).isEqualTo(old);
    atApex(List.of(SIGNED, "earth. 0 NSEC3PARAM 1 1 0 aa", "earth. 0 NSEC3PARAM 1 0 0 bb"));
    assertThat(atOrBefore(zone(tables), asked)).isEqualTo(fresh);
    atApex(List.of(SIGNED, "earth. 0 NSEC3PARAM 1 0 1 bb"));
    assertThat(atOrBefore(zone(tables), asked)).isNull();
    atApex(List.of(SIGNED, "earth. 0 NSEC3PARAM 1 0 2501 bb"));
    assertThat(zone(tables).signing().hashing()).isNull();
  }

  @Test
  void theFirstExpiryMovesAsSignaturesAreReplaced() {
    Name www = Name.of("www.earth.");
    atApex(List.of(SIGNED));
    FirstExpiries expiries = new FirstExpiries();
    for (int expiry : new int[] {500, 700, 9001}) {
      String text = "www.earth. 60 RRSIG A 13 2 60 %d 1 1 earth. AQNR".formatted(expiry);
      tables.put(APEX, www, List.of(RecordText.parse(text)));
      assertThat(expiries.of(List.of(zone(tables))).get(APEX))
          .isEqualTo(
              new FirstExpiries.Expiry(expiry < 9000 ? www : APEX, 1000L * Math.min(expiry, 9000)));
    }
  }

  @Test
  void theFirstExpiryIsRightInEveryVersionOfAZoneOfManyShards() {
    atApex(List.of(SIGNED));
    FirstExpiries expiries = new FirstExpiries();
    Random dice = new Random(1);
    NavigableMap<Name, Integer> times = new TreeMap<>(Map.of(APEX, 9000));
    Map<Zone, FirstExpiries.Expiry> versions = new LinkedHashMap<>();
    for (int round = 0; round < 60; round++) {
      Name earliest = Collections.min(times.entrySet(), Map.Entry.comparingByValue()).getKey();
      for (int left = round % 10 == 0 ? 2000 : dice.nextInt(3); left > 0; left--) {
        Name name = left == 1 ? earliest : Name.of("h" + dice.nextInt(5000) + ".earth.");
        int time = 100 + dice.nextInt(8000);
        if (time % 5 == 0 && !name.equals(APEX)) {
          tables.put(APEX, name, List.of());
          times.remove(name);
        } else if (!name.equals(APEX)) {
          String text = "%s 60 RRSIG A 13 2 60 %d 1 1 earth. ".formatted(name, time);
          tables.put(APEX, name, List.of(RecordText.parse(text + "AQNR".repeat(100))));
          times.put(name, time);
        }
      }
      var first = Collections.min(times.entrySet(), Map.Entry.comparingByValue());
      var expected = new FirstExpiries.Expiry(first.getKey(), 1000L * first.getValue());
      versions.put(zone(tables), expected);
      assertThat(expiries.of(List.of(zone(tables)))).isEqualTo(Map.of(APEX, expected));
    }
    assertThat(((TableZone) zone(tables)).table().layout().shards()).hasSizeGreaterThan(4);
    for (Zone earlier : List.copyOf(versions.keySet()).reversed()) {
      assertThat(expiries.of(List.of(earlier)).get(APEX)).isEqualTo(versions.get(earlier));
    }
  }

  private void assertOrder(Zone zone, NavigableSet<Name> chain, Name first) {
    for (int i = 0; i < 200 && zone.signing() != null; i++) {
      Name name = i == 0 ? first : name();
      assertThat(atOrBefore(zone, name))
          .isEqualTo(chain.floor(name) == null ? chain.last() : chain.floor(name));
    }
  }

  private static Name atOrBefore(Zone zone, Name name) {
    byte[] owner = new byte[Name.MAX_BYTES];
    ChainSearch search = new ChainSearch();
    search.start(zone.signing(), name.wire(), 0, name.length());
    int length = search.finish(owner);
    return length == 0 ? null : Name.fromWire(owner);
  }

  private Name link(String digit, String salt) {
    Rr record =
        RecordText.parse("%s.earth. 60 NSEC3 1 0 0 %s %1$s A".formatted(digit.repeat(32), salt));
    tables.put(APEX, record.owner(), List.of(record));
    return record.owner();
  }

  private void atApex(List<String> more) {
    Stream<String> texts = Stream.concat(Stream.of("earth. 60 NS ns.earth."), more.stream());
    tables.put(APEX, APEX, texts.map(RecordText::parse).sorted().toList());
  }

  private static List<Rr> nsec(Name name) {
    return List.of(RecordText.parse(name + " 60 NSEC earth. NSEC"));
  }

  private static Zone zone(ZoneTables of) {
    return of.snapshot().get(APEX);
  }

  private Name name() {
    ByteWriter wire = new ByteWriter();
    for (int labels = 1 + random.nextInt(3); labels > 0; labels--) {
      int length = 1 + random.nextInt(2);
      wire.u8(length);
      random.ints(length, 0, ODD.length).forEach(i -> wire.u8(ODD[i] & 0xff));
    }
    return Name.fromWire(wire.raw(APEX.wire()).toBytes());
  }
}
