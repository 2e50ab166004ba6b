package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The largest signed zone that the sizing guide gives a site of 512 MiB. */
class SmallSiteResigningIT {
  private final Random random = new Random(1);

  @Test
  void signingAZoneAgainFitsTheSitesMemory() throws Exception {
    String scenario =
        Drill.pair(1, 1).replace("replicate = [\"earth.\"]", "replicate = [\"s.earth.\"]");
    try (Drill drill = new Drill(RunningLab.up("small-resigning", scenario))) {
      SmallMachineIT.restart(drill, "tharsis", "512m");
      for (int serial = 1; serial <= 4; serial++) {
        drill
            .lab()
            .command(
                "zone", serial == 1 ? "add" : "load", signed(drill, serial), "--island", "earth")
            .ok();
        int expected = serial;
        RunningLab.eventually(
            () ->
                assertThat(drill.status("tharsis-1").path("zones"))
                    .anyMatch(
                        zone ->
                            zone.toString().contains("\"s.earth.\"")
                                && zone.path("serial").asInt(0) == expected));
      }
      long pid = drill.lab().lab().pids().get("tharsis-1").orElseThrow();
      String status = Files.readString(Path.of("/proc/" + pid + "/status"));
      long peakKib = Long.parseLong(status.replaceFirst("(?s).*VmHWM:\\s*(\\d+).*", "$1"));
      assertThat(peakKib >> 10).isLessThan(512);
    }
  }

  /** Gateways verify nothing, so the signatures and hashes are random. */
  private Path signed(Drill drill, int serial) throws IOException {
    Path file = drill.file("s.earth.zone");
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file))) {
      out.printf("$ORIGIN s.earth.%n$TTL 300%n@ SOA ns ops %d 1 1 1 1%n@ NS ns.earth.%n", serial);
      out.printf("@ NSEC3PARAM 1 0 0 -%n");
      for (String type : new String[] {"SOA", "NS", "NSEC3PARAM"}) {
        out.printf("@ %s%n", signature(type, serial));
      }
      for (int i = 0; i < 200_000; i++) {
        String hash = "%016x%016x".formatted(i * 0x9E3779B97F4A7C15L, i);
        out.printf("h%d A 10.0.0.1%nh%d %s%n", i, i, signature("A", serial));
        out.printf(
            "%s NSEC3 1 0 0 - %s A RRSIG%n%s %s%n", hash, hash, hash, signature("NSEC3", serial));
      }
    }
    return file;
  }

  private String signature(String covered, int serial) {
    byte[] bytes = new byte[64];
    random.nextBytes(bytes);
    return "RRSIG %s 13 3 300 2037010%d000000 20260101000000 1234 s.earth. %s"
        .formatted(covered, serial, Base64.getEncoder().encodeToString(bytes));
  }
}
