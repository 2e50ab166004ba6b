package interisland.external.xfr;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.RandomRecords;
import interisland.dns.Rr;
import interisland.external.xfr.StockServer.Make;
import interisland.tools.lab.RunningLab;
import interisland.zone.Admission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** BIND, Knot and NSD transfer whatever an origin admits, damaged data of every type included. */
class SecondariesTakeAllIT {
  private final RandomRecords records = new RandomRecords(new Random(Long.getLong("seed", 1)));

  @Test
  void recordsOfEachType() throws IOException {
    Path folder = RunningLab.folder("admitted");
    Path files = Files.createDirectories(folder.resolve("zones"));
    // Few enough that none waits for a gateway's limit on transfers.
    List<String> zones = List.of("even.earth.", "odd.earth.");
    for (String zone : zones) {
      Files.writeString(
          files.resolve(zone + "zone"),
          zone + " 60 SOA ns.example. admin 1 86400 86400 1209600 60\n@ NS ns.example.\n");
    }
    for (int type : RandomRecords.TYPES) {
      if (type != Type.SOA) {
        String zone = zones.get(type % 2);
        Files.writeString(
            files.resolve(zone + "zone"), text(Name.of(zone), type), StandardOpenOption.APPEND);
      }
    }
    String scenario =
        "[islands.earth]\nnodes = 1\nsuffixes = [\"earth.\"]\nzones = [\"%s\"]\n".formatted(files);
    try (RunningLab lab = RunningLab.up("admitting", scenario)) {
      int port = lab.endpoints().node("earth-1").dnsAddress().getPort();
      List<String> soas = zones.stream().flatMap(zone -> List.of(zone, "SOA").stream()).toList();
      for (Make make : Make.values()) {
        try (StockServer secondary = new StockServer(folder.resolve(make.name()))) {
          secondary.start(make, lab.endpoints().tsig(), zones, true, List.of(port));
          eventually(
              () -> {
                String served = secondary.dig(soas.toArray(String[]::new));
                assertThat(zones)
                    .filteredOn(zone -> !served.contains("admin." + zone))
                    .as("the zones that %s lacks; see %s", make, secondary.folder)
                    .isEmpty();
              });
        }
      }
    }
  }

  private String text(Name apex, int type) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 1000; i++) {
      boolean atApex =
          RandomRecords.ORDINARY_TYPES.contains(type)
              ? i % 50 == 0
              : type == Type.NSEC3PARAM && i == 0;
      Rr sound =
          records.next(atApex ? apex : Name.of("%016d%016d.%s".formatted(type, i, apex)), type, 60);
      Rr record = i < 100 ? sound : records.damaged(sound);
      try {
        Admission.check(apex, record);
        text.append(record).append('\n');
      } catch (Refusal refused) {
        assertThat(record).isNotEqualTo(sound);
      }
    }
    return text.toString();
  }
}
