package interisland.node.convert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.federation.trust.Curves;
import interisland.node.gateway.Offline;
import interisland.zone.Zone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What must hold of the converter, whatever its steps are. */
class ConverterTest {
  private static final String ISLANDS = "interisland.node.convert.RichSample#ISLANDS";

  @TempDir Path folder;

  @Test
  void theSampleNeverChanges() {
    assertThat(RichSample.ARCHIVE)
        .hasDigest("SHA-256", "cbb56f03cb61a69e59c56a40acff948ecc64bd7a677ea2c446304fa10109d77d");
  }

  @ParameterizedTest
  @FieldSource(ISLANDS)
  void theEpochTheLogsPlaceAndEveryZonesVersionGoOn(String name) throws IOException {
    try (Converted made = Converted.of(name, folder)) {
      assertThat(made.output().manifest().mark()).isEqualTo(made.input().manifest().mark());
      assertThat(made.output().manifest().cluster()).isEqualTo(made.input().manifest().cluster());
      assertThat(made.island().state().epoch()).isEqualTo(made.old().epoch());
      assertThat(made.old().zones().all()).isNotEmpty();
      for (Zone before : made.old().zones().all()) {
        Zone after = made.zones().get(before.apex());
        assertThat(after).as("%s", before.apex()).isNotNull();
        assertThat(requireNonNull(after).soa()).isEqualTo(before.soa());
        assertThat(after.head()).isEqualTo(before.head());
        assertThat(after.names()).containsExactlyInAnyOrderElementsOf(before.names());
      }
      assertThat(made.island().state().beginSelfCheck().getAsBoolean()).isTrue();
      assertThat(List.of(made.input(), made.output())).allMatch(each -> each.isSound(made.disk()));
    }
  }

  @ParameterizedTest
  @FieldSource(ISLANDS)
  void membersThatConvertApartEndEqual(String name) throws IOException {
    try (Converted one = Converted.of(name, folder);
        Converted other = Converted.of(name, folder)) {
      assertThat(rows(one.store())).isEqualTo(rows(other.store()));
      assertThat(one.island().state().beginDigest(0).getAsLong())
          .isEqualTo(other.island().state().beginDigest(0).getAsLong());
    }
  }

  @Test
  void ticketsStayAndTheOldLogsSessionsGo() throws IOException {
    try (Converted made = Converted.of("tharsis", folder)) {
      assertThat(made.island().tickets().open()).isEqualTo(2);
      assertThat(made.island().tickets().issued()).isEqualTo(8);
      assertThat(rows(made.old().store(), Keyspace.CONSENSUS)).isNotEmpty();
      assertThat(rows(made.store(), Keyspace.CONSENSUS)).isEmpty();
    }
  }

  @Test
  void onlyTheConverterTakesFormat4AndItTakesNothingElse() throws IOException {
    try (Converted made = Converted.of("luna", folder)) {
      Path out = folder.resolve("again");
      assertThatThrownBy(() -> Converter.island("luna", made.output().folder(), out))
          .hasMessageContaining("is in format 6");
      assertThatThrownBy(() -> Converter.island("earth", made.input().folder(), out))
          .hasMessageContaining("belongs to island luna");
      assertThat(Folders.list(folder)).hasSize(1);
      assertThatThrownBy(
              () ->
                  Offline.island("luna", made.old().store(), Curves.REAL, 0)
                      .state()
                      .restore(made.input().folder(), 0, List.of()))
          .hasMessageContaining("is in format 4");
    }
  }

  @Test
  void aRelayKeepsItsDirectoryAndDropsItsCustody() throws IOException {
    Path in = RichSample.unpack("orbiter/data/parcels", folder.resolve("in"));
    Converter.relay(in, folder.resolve("out"));
    try (RocksDisk disk = new RocksDisk(folder.resolve("disk"));
        Store old = disk.open(in);
        Store next = disk.open(folder.resolve("out"))) {
      assertThat(rows(old, Keyspace.POST)).isNotEmpty();
      assertThat(rows(next, Keyspace.POST)).isEmpty();
      assertThat(rows(next, Keyspace.DIRECTORY)).isNotEmpty();
    }
    assertThatThrownBy(() -> Converter.relay(folder.resolve("out"), folder.resolve("again")))
        .hasMessageContaining("not the store of a relay of version 0.4");
  }

  private static Map<String, String> rows(Store store) {
    Map<String, String> all = new TreeMap<>();
    for (Keyspace keyspace : Keyspace.values()) {
      all.putAll(rows(store, keyspace));
    }
    return all;
  }

  private static Map<String, String> rows(Store store, Keyspace keyspace) {
    Map<String, String> all = new TreeMap<>();
    HexFormat hex = HexFormat.of();
    store.scanPrefix(
        new byte[] {(byte) keyspace.code()},
        (key, value) -> all.put(hex.formatHex(key), hex.formatHex(value)) == null);
    return all;
  }
}
